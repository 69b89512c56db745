package replication

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// The durations in this file are in synctest's fake time.

// startStarvation lets the event loop of each selected node run only every 43 ms, which is too short a silence for any timeout.
func (c *cluster) startStarvation(isStarved func(index int) bool) (stopStarvation func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var loops sync.WaitGroup
	for _, index := range c.listDesired() {
		loops.Go(func() {
			for ; ctx.Err() == nil; <-time.After(time.Millisecond) {
				if group := c.getGroup(index); group != nil && isStarved(index) {
					isRunning := make(chan struct{})
					if group.getReplica().runInLoop(ctx, func() { <-time.After(42 * time.Millisecond); close(isRunning) }) == nil {
						<-isRunning
					}
				} else {
					<-time.After(42 * time.Millisecond)
				}
			}
		})
	}
	return func() { cancel(); loops.Wait() }
}

func TestLeaderThatLacksCPUTimeIsReplaced(t *testing.T) {
	runSlowCluster(t, func(c *slowCluster) {
		// The second leader has been fast for some seconds, so its role does not explain its delay.
		for range 2 {
			leader := c.waitHealthy()
			stopStarvation := c.startStarvation(func(index int) bool { return index == leader })
			defer stopStarvation()
			c.requireReplacement(3*time.Second, c.listOthers(leader)...)
			stopStarvation()
			<-time.After(8 * time.Second)
		}
	})
}

func TestVoterThatLacksCPUTimeIsNotElected(t *testing.T) {
	runCluster(t, 5, func(c *cluster) {
		leader := c.waitHealthy()
		// Among equal logs, the highest Raft ID campaigns first.
		starved := slices.MaxFunc(c.listOthers(leader), func(a, b int) int { return cmp.Compare(c.getRaftID(a), c.getRaftID(b)) })
		defer c.startStarvation(func(index int) bool { return index == starved })()
		c.network.update(func() { c.network.delay = 40 * time.Millisecond })
		<-time.After(5 * time.Second)
		c.kill(leader)
		require.NotEqual(c.t, starved, c.waitLeader(c.listOthers(leader)...))
	})
}

func TestSinglePauseOfTheLeaderCausesNoElection(t *testing.T) {
	runSlowCluster(t, func(c *slowCluster) {
		term := c.getStatus(c.leader).Term
		require.NoError(c.t, c.getGroup(c.leader).getReplica().runInLoop(c.t.Context(), func() { <-time.After(150 * time.Millisecond) }))
		c.requireNever("a new term", func() bool { return c.getStatus(c.leader).Term != term })
	})
}

func TestCPUTimeThatEverybodyLacksCausesNoElection(t *testing.T) {
	for name, areFollowersOld := range map[string]bool{"one version": false, "followers that report no wake-up delay": true} {
		t.Run(name, func(t *testing.T) {
			runSlowCluster(t, func(c *slowCluster) {
				if areFollowersOld {
					c.removeWakeupDelays(c.leader)
				}
				term := c.getStatus(c.leader).Term
				defer c.startStarvation(func(int) bool { return true })()
				<-time.After(10 * time.Second)
				require.Equal(c.t, term, c.getStatus(c.leader).Term)
			})
		})
	}
}

// removeWakeupDelays makes the statuses that reach receiver look like those of the fifth version.
func (c *cluster) removeWakeupDelays(receiver int) {
	inbox := c.getGroup(receiver).inbox
	c.network.setFilter(func(from, to int, kind transport.Kind, payload []byte) verdict {
		status := &peerpb.ReplicationStatus{}
		if to != receiver || kind != transport.KindReplicaStatus || proto.Unmarshal(payload, status) != nil {
			return deliverMessage
		}
		status.WakeupDelay = nil
		inbox.handleStatus(getTestIdentity(from), peerpb.MustMarshal(status))
		return dropMessage
	})
}

func TestLoadThatSaturatesEveryLeaderCausesOneElection(t *testing.T) {
	runSlowCluster(t, func(c *slowCluster) {
		term := c.getStatus(c.leader).Term
		defer c.startStarvation(func(index int) bool { return c.getStatus(index).IsLeader })()
		<-time.After(20 * time.Second)
		require.Equal(c.t, term+1, c.getStatus(c.waitHealthy()).Term)
	})
}

func TestLeadershipDoesNotReturnToAVoterThatHasSteppedDown(t *testing.T) {
	runStoppedCluster(t, 5, 1, func(c *cluster) {
		c.network.delay = 40 * time.Millisecond
		c.start(c.listDesired()...)
		busy := c.waitHealthy()
		stopStarvation := c.startStarvation(func(index int) bool { return index == busy })
		defer stopStarvation()
		successor := c.waitLeader(c.listOthers(busy)...)
		stopStarvation()
		c.proposeSteadily(6*time.Second, busy)
		require.Equal(c.t, successor, c.waitHealthy())
	})
}
