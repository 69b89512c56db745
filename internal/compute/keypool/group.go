package keypool

import (
	"context"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/batchcheck"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

// A group takes no further round once it has maxGroupValues or maxGroupRounds. The fixed cost of
// its check is then a small part, and its first round waits for the others only for a few tens of milliseconds.
const (
	maxGroupValues = 1 << 14
	maxGroupRounds = 32
	// groupDelay after a group's start, its members stop waiting for more.
	groupDelay = 25 * time.Millisecond
)

// CheckGroups lets the rounds of a backlog share checks. Its zero value is ready for use.
//
// A round joins with all its values at hand, so none waits for another's workers. After groupDelay, a group
// stays open only while a member is still deriving keys, so groups are largest if the client's threads are the bottleneck.
type CheckGroups struct {
	mutex sync.Mutex
	open  *checkGroup
	// lastValueCount is that of the latest closed group.
	lastValueCount int
}

type checkGroup struct {
	owner     *CheckGroups
	check     *batchcheck.Check
	startedAt time.Time
	// closed is closed once no round can join.
	closed chan struct{}
	// These are guarded by the mutex of owner. isAbandoned is set if a member has left with tasks that may still run.
	members                 []*Verifier
	valueCount, activeCount int
	isAbandoned             bool
	// hasPassed may be read once decided is closed.
	hasPassed bool
	decided   chan struct{}
}

// JoinGroup takes the place of StartPairings, and precedes DeriveKeys. The caller must hold a value for
// every position. The other members wait until it calls Verify, or until ctx ends. Unless mayWait is set, it does not wait for more members.
func (v *Verifier) JoinGroup(ctx context.Context, groups *CheckGroups, opener *bid.Opener, mayWait bool) {
	v.key, v.mayWait = opener.GetPairing(), mayWait
	groups.mutex.Lock()
	defer groups.mutex.Unlock()
	valueCount := v.positions.getCount()
	if groups.open == nil {
		groups.open = &checkGroup{
			owner: groups, check: batchcheck.NewGroup(max(groups.lastValueCount, valueCount)),
			startedAt: time.Now(), closed: make(chan struct{}), decided: make(chan struct{}),
		}
	}
	g := groups.open
	g.members, g.valueCount, g.activeCount = append(g.members, v), g.valueCount+valueCount, g.activeCount+1
	if g.valueCount >= maxGroupValues || len(g.members) == maxGroupRounds {
		g.stopJoining()
	}
	v.group, v.stopAbandoning = g, context.AfterFunc(ctx, func() {
		if isLast, _ := g.finishMember(true); isLast {
			close(g.decided)
		}
	})
}

// stopJoining requires the mutex.
func (g *checkGroup) stopJoining() {
	if g.owner.open == g {
		g.owner.open, g.owner.lastValueCount = nil, g.valueCount
		close(g.closed)
	}
}

func (g *checkGroup) finishMember(isAbandoning bool) (isLast, isAbandoned bool) {
	g.owner.mutex.Lock()
	defer g.owner.mutex.Unlock()
	g.activeCount, g.isAbandoned = g.activeCount-1, g.isAbandoned || isAbandoning
	if g.activeCount == 0 || g.isAbandoned {
		g.stopJoining()
	}
	return g.activeCount == 0, g.isAbandoned
}

// waitForGroup returns the group's verdict, which its last member computes. A failure may be that of another member.
func (v *Verifier) waitForGroup(ctx context.Context, priority Priority) (hasPassed bool, err error) {
	g := v.group
	if v.mayWait {
		wakeup.Wait(ctx, g.closed, groupDelay-time.Since(g.startedAt))
	}
	if v.stopAbandoning() {
		if isLast, isAbandoned := g.finishMember(false); isLast {
			g.hasPassed = !isAbandoned && v.runGroupTests(ctx, priority)
			close(g.decided)
		}
	}
	select {
	case <-g.decided:
		return g.hasPassed, context.Cause(ctx)
	case <-ctx.Done():
		return false, context.Cause(ctx)
	}
}

func (v *Verifier) runGroupTests(ctx context.Context, priority Priority) bool {
	g := v.group
	members := make([]batchcheck.Member, len(g.members))
	pairings := v.pool.StartJob(ctx, priority, len(members), func(index int) {
		members[index] = g.members[index].check.ComputeMember(g.members[index].key)
	})
	tests := v.pool.StartJob(ctx, priority, g.check.Start(0), g.check.RunTest)
	if pairings.Wait() != nil {
		return false
	}
	g.check.SetMembers(members)
	return tests.Wait() == nil && g.check.HasPassed()
}
