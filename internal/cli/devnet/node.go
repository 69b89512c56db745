package devnet

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// stopTimeout is how long a node may take to stop before it is killed.
const stopTimeout = 10 * time.Second

// Node is one node of a devnet and its current process, if any.
type Node struct {
	descriptor.Descriptor
	// Config has absolute paths.
	Config         node.Config
	AdminURL       string
	DescriptorFile string
	LogFile        string
	// Command starts the node from any working directory.
	Command []string

	cluster *Cluster
	mutex   sync.Mutex // Serialises Start.
	process atomic.Pointer[process]
}

type process struct {
	handle   *os.Process
	expected atomic.Bool // Set before the devnet itself ends the process.
	exited   chan struct{}
	state    *os.ProcessState // Valid once exited is closed.
}

// Start starts the node's process and does not wait until it is ready.
func (n *Node) Start() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.IsRunning() {
		return fmt.Errorf("%s is already running", n.Name)
	}
	log, err := os.OpenFile(n.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(n.Command[0], n.Command[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, newProcessAttributes()
	// A later duplicate wins, so the user's own GOMAXPROCS applies.
	command.Env = append([]string{fmt.Sprintf("GOMAXPROCS=%d", n.getThreadLimit())}, os.Environ()...)
	started := make(chan error)
	go func() {
		// The parent-death signal is sent when the starting thread ends, so keep that thread.
		runtime.LockOSThread()
		if err := command.Start(); err != nil {
			started <- fmt.Errorf("start %s: %w", n.Name, err)
			return
		}
		running := &process{handle: command.Process, exited: make(chan struct{})}
		n.process.Store(running)
		started <- nil
		err := command.Wait()
		running.state = command.ProcessState
		close(running.exited)
		if onExit := n.cluster.options.OnExit; onExit != nil && !running.expected.Load() {
			onExit(n, err)
		}
	}()
	return <-started
}

// getThreadLimit keeps dozens of runtimes from each spinning on every core.
// Gateways share twice the machine, so that the survivors of a failure can fill it. A keyper
// has the two cores that the runbook gives it.
func (n *Node) getThreadLimit() int {
	cores := runtime.GOMAXPROCS(0)
	switch n.Role {
	case network.RoleGateway:
		return min(max(2*cores/len(n.cluster.Genesis.Roster.ListAllMembers(n.Role)), 2), cores)
	case RoleOpener:
		return max(cores/len(n.cluster.openers), 1)
	case network.RoleRegistry:
		return min(4, cores)
	}
	return min(2, cores)
}

// IsRunning reports whether the process that Start started last is alive or paused.
func (n *Node) IsRunning() bool {
	running := n.process.Load()
	if running == nil {
		return false
	}
	select {
	case <-running.exited:
		return false
	default:
		return true
	}
}

// GetPID returns the ID of the process that Start started last, or 0.
func (n *Node) GetPID() int {
	if running := n.process.Load(); running != nil {
		return running.handle.Pid
	}
	return 0
}

// Signal sends signal to the node's process.
func (n *Node) Signal(signal os.Signal) error {
	if !n.IsRunning() {
		return fmt.Errorf("%s is not running", n.Name)
	}
	return n.process.Load().handle.Signal(signal)
}

// Pause freezes the process. Its connections stay open and silent.
func (n *Node) Pause() error { return n.Signal(syscall.SIGSTOP) }

// Resume continues a paused process.
func (n *Node) Resume() error { return n.Signal(syscall.SIGCONT) }

// Kill ends the process with SIGKILL and waits for it. It does nothing to a stopped node.
func (n *Node) Kill() { n.terminate(syscall.SIGKILL) }

// Stop ends the process with SIGTERM, or with SIGKILL after a timeout, and waits for it.
func (n *Node) Stop() { n.terminate(syscall.SIGTERM, syscall.SIGCONT) }

func (n *Node) terminate(signals ...os.Signal) {
	running := n.process.Load()
	if running == nil {
		return
	}
	running.expected.Store(true)
	for _, signal := range signals {
		_ = running.handle.Signal(signal) // Fails only if the process has ended.
	}
	killer := time.AfterFunc(stopTimeout, func() { _ = running.handle.Kill() })
	defer killer.Stop()
	<-running.exited
}

// ReadLogTail returns the last lineCount lines of the node's log.
func (n *Node) ReadLogTail(lineCount int) string {
	data, err := os.ReadFile(n.LogFile)
	if err != nil {
		return err.Error()
	}
	lines := bytes.Split(bytes.TrimSpace(data), []byte("\n"))
	return string(bytes.Join(lines[max(len(lines)-lineCount, 0):], []byte("\n")))
}
