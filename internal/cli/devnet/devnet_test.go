package devnet

import (
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConcurrentReservationsAreDisjoint(t *testing.T) {
	var owners sync.Map
	var allocators sync.WaitGroup
	for range 4 {
		// Starting in the same block forces the collision that a random start makes rare.
		reservation := &portReservation{next: firstPort + (blockCount-2)*portsPerBlock}
		t.Cleanup(reservation.release)
		allocators.Go(func() {
			for range 2 * portsPerBlock {
				address, err := reservation.allocateAddress()
				if err != nil {
					t.Error(err)
					return
				}
				if _, taken := owners.LoadOrStore(address, true); taken {
					t.Errorf("%s was allocated twice", address)
				}
				if port := netip.MustParseAddrPort(address).Port(); port < firstPort || port >= 32_768 {
					t.Errorf("%s is outside the reserved range", address)
				}
			}
		})
	}
	allocators.Wait()
}

func TestBlockWithABusyPortIsNotAllocated(t *testing.T) {
	var stopped portReservation
	address, err := stopped.allocateAddress()
	require.NoError(t, err)
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	defer listener.Close()
	stopped.release()

	block := int(netip.MustParseAddrPort(address).Port()) / portsPerBlock
	next := portReservation{next: block * portsPerBlock}
	defer next.release()
	address, err = next.allocateAddress()
	require.NoError(t, err)
	require.NotEqual(t, block, int(netip.MustParseAddrPort(address).Port())/portsPerBlock)
}

func TestBlocksEndBelowTheEphemeralRange(t *testing.T) {
	for text, expectedEnd := range map[string]int{"32768\t60999\n": 32_768, "49152\t65535\n": 32_768, "16384\t32767\n": 16_384, "16010\t65535\n": 16_000, "1024\t65535\n": 14_336, "": 32_768} {
		path := filepath.Join(t.TempDir(), "range")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if end := firstPort + countBlocks(path)*portsPerBlock; end != expectedEnd {
			t.Errorf("range %q: ports end at %d, expected %d", text, end, expectedEnd)
		}
	}
}

func TestResumeNamesABusyPort(t *testing.T) {
	options := Options{Directory: t.TempDir(), KeyperCount: 1, RegistryCount: 1, GatewayCount: 1}
	cluster, err := Open(options)
	if err != nil {
		t.Fatal(err)
	}
	node := cluster.GetNodes()[1]
	listener, err := net.Listen("tcp", node.Config.PeerListen)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if err := cluster.Stop(); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(options); err == nil || !strings.Contains(err.Error(), node.Name) || !strings.Contains(err.Error(), node.Config.PeerListen) {
		t.Fatalf("error is %v, expected it to name %s and %s", err, node.Name, node.Config.PeerListen)
	}
}

func TestStartReportsANodeThatExits(t *testing.T) {
	options := Options{Directory: t.TempDir(), KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, Command: []string{"sh", "-c", "echo cannot start; exit 7"}}
	if _, err := Start(t.Context(), options); err == nil || !strings.Contains(err.Error(), "exit status 7") || !strings.Contains(err.Error(), "cannot start") {
		t.Fatalf("error is %v, expected the exit status and the log", err)
	}
}
