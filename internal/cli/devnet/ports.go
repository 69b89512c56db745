package devnet

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"
)

// Ports are below the system's ephemeral range, so no outgoing
// connection takes the port of a node that is down. They are divided into
// blocks. A devnet owns a block while it listens on the block's first port,
// which works across users and ends with the process.
const (
	firstPort     = 12_288
	portsPerBlock = 64
	// maxBlockCount ends below the default ephemeral range of Linux and macOS.
	maxBlockCount = (32_768 - firstPort) / portsPerBlock
	// minBlockCount is kept even if the ephemeral range overlaps it.
	minBlockCount = 32
	// portReleaseTimeout covers nodes of a killed devnet that are still exiting.
	portReleaseTimeout = 3 * time.Second
)

var blockCount = countBlocks("/proc/sys/net/ipv4/ip_local_port_range")

// countBlocks returns how many blocks end below the ephemeral range in rangeFile, which only Linux has.
func countBlocks(rangeFile string) int {
	text, _ := os.ReadFile(rangeFile) // A missing file scans as empty.
	var firstEphemeralPort int
	if _, err := fmt.Sscan(string(text), &firstEphemeralPort); err != nil {
		return maxBlockCount
	}
	return min(max((firstEphemeralPort-firstPort)/portsPerBlock, minBlockCount), maxBlockCount)
}

// portReservation holds the blocks of one devnet.
type portReservation struct {
	locks map[int]net.Listener // By the block's first port.
	// next is the next port to try. At the first port of a block, a block has to be locked.
	next int
}

func formatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func (r *portReservation) lockBlock(first int) error {
	listener, err := net.Listen("tcp", formatAddress(first))
	if err != nil {
		return err
	}
	if r.locks == nil {
		r.locks = map[int]net.Listener{}
	}
	r.locks[first] = listener
	return nil
}

// lockUnusedBlock reports whether it has locked the block. A block with a busy port belongs to a stopped devnet that may resume.
func (r *portReservation) lockUnusedBlock(first int) bool {
	if r.lockBlock(first) != nil {
		return false
	}
	for port := first + 1; port < first+portsPerBlock; port++ {
		if checkFree(formatAddress(port)) != nil {
			r.locks[first].Close()
			delete(r.locks, first)
			return false
		}
	}
	return true
}

// allocateAddress returns a free loopback address in a block that the devnet owns.
func (r *portReservation) allocateAddress() (string, error) {
	if r.next == 0 {
		r.next = firstPort + rand.N(blockCount)*portsPerBlock
	}
	for range blockCount * portsPerBlock {
		port := firstPort + (r.next-firstPort)%(blockCount*portsPerBlock)
		r.next = port + 1
		if port%portsPerBlock == 0 {
			if !r.lockUnusedBlock(port) {
				r.next = port + portsPerBlock
			}
		} else if checkFree(formatAddress(port)) == nil {
			return formatAddress(port), nil
		}
	}
	return "", fmt.Errorf("no free loopback port from %d to %d", firstPort, firstPort+blockCount*portsPerBlock-1)
}

// reclaimAddress locks the block of a configured address and waits until the address is free.
func (r *portReservation) reclaimAddress(address string) error {
	if parsed, err := netip.ParseAddrPort(address); err == nil {
		first := int(parsed.Port()) / portsPerBlock * portsPerBlock
		if r.locks[first] == nil && first >= firstPort && first < firstPort+maxBlockCount*portsPerBlock {
			if err := retryUntilFree(func() error { return r.lockBlock(first) }); err != nil {
				return fmt.Errorf("address %s belongs to another running devnet: %w", address, err)
			}
		}
	}
	if err := retryUntilFree(func() error { return checkFree(address) }); err != nil {
		return fmt.Errorf("%w (is a node that was started by hand still running?)", err)
	}
	return nil
}

func (r *portReservation) release() {
	for _, listener := range r.locks {
		listener.Close()
	}
	*r = portReservation{}
}

func checkFree(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).SyscallConn()
	if err != nil {
		return err
	}
	// A child that another goroutine has forked shares the socket until its exec, so Close alone
	// can leave the port in use. On Linux shutdown frees it at once; other systems return ENOTCONN.
	return socket.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RDWR) })
}

func retryUntilFree(try func() error) error {
	for deadline := time.Now().Add(portReleaseTimeout); ; time.Sleep(pollInterval) {
		if err := try(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}
