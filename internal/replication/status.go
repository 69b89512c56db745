package replication

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/core"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

// statusPublisher passes the replica's latest conclusions to other goroutines. It is safe for concurrent use.
type statusPublisher struct {
	subscribers wakeup.Subscribers
	report      atomic.Pointer[core.TickReport]

	mutex  sync.Mutex
	status Status
	route  route
	// changed is closed and replaced on every change of status.
	changed chan struct{}
}

func newStatusPublisher() *statusPublisher {
	p := &statusPublisher{changed: make(chan struct{})}
	p.report.Store(&core.TickReport{})
	return p
}

func (p *statusPublisher) getStatus() (status Status, target route, changed <-chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.status, p.route, p.changed
}

func (p *statusPublisher) publishStatus(status Status, route route) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := p.status
	p.route = route
	if status == previous {
		return
	}
	p.status = status
	close(p.changed)
	p.changed = make(chan struct{})
	if previous.AppliedIndex = status.AppliedIndex; status == previous {
		return
	}
	p.subscribers.Notify()
}

// GetStatus returns the current status.
func (g *Group) GetStatus() Status {
	status, _, _ := g.publisher.getStatus()
	return status
}

// IsLeader returns Status.IsLeader. A paused or isolated leader may not know yet
// that it is deposed.
func (g *Group) IsLeader() bool { return g.GetStatus().IsLeader }

// GetActiveFormat returns Status.ActiveFormat.
func (g *Group) GetActiveFormat() uint32 { return g.GetStatus().ActiveFormat }

// Subscribe returns a channel of capacity 1 that is signalled when a field of
// Status other than AppliedIndex changes. A subscription lasts as long as g.
func (g *Group) Subscribe() <-chan struct{} { return g.publisher.subscribers.Subscribe() }

// GetFreeFileCount returns how many small files a majority of the voters is known to have space for.
func (g *Group) GetFreeFileCount() uint64 { return g.publisher.report.Load().FreeFileCount }

// GetCommitPath returns the path as of the last tick.
func (g *Group) GetCommitPath() CommitPath { return g.publisher.report.Load().CommitPath }

// IsReplayProblem reports whether a problem in a node's status ends with the Status.Waiting of a replay.
func IsReplayProblem(problem string) bool { return strings.HasSuffix(problem, core.WaitingForReplay) }

// CaughtUpGroup is a Group whose reads are monotonic. After damage a replica starts
// again from an older or empty state, in which committed commands would look absent.
type CaughtUpGroup struct{ *Group }

// View is Group.View, but fails while Status.CaughtUp is false.
func (c CaughtUpGroup) View(read func(state pebble.Reader) error) error {
	// The status is read before the snapshot is taken, so that it does not describe a newer state.
	// In between, the use of the state keeps a repair from closing it.
	return c.store.UseState(func(*store.State) error {
		if status := c.GetStatus(); !status.CaughtUp {
			return fmt.Errorf("this %s replica has not caught up: %s", c.config.Name, status.Waiting)
		}
		return c.Group.View(read)
	})
}
