package replication

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/core"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
)

// The durations in this file are in synctest's fake time, so they measure the
// protocol and not the machine.

func isLogFile(path string) bool { return strings.HasPrefix(path, "/data/replication/current/log/") }

// delayLogSyncs makes each fsync of a node's Raft log take delay.
func (c *cluster) delayLogSyncs(index int, delay time.Duration) {
	c.nodes[index].disk.SetHook(func(operation errorfs.Op) error {
		if faultfs.IsSync(operation) && isLogFile(operation.Path) {
			<-time.After(delay)
		}
		return nil
	})
}

func TestFailoverTime(t *testing.T) {
	kill := func(c *cluster, leader int) { c.kill(leader) }
	pause := func(c *cluster, leader int) { c.network.isolate(holdMessage, leader) }
	shutDown := func(c *cluster, leader int) {
		if err := c.shutDown(leader); err != nil {
			c.t.Fatal(err)
		}
	}
	for _, test := range []struct {
		name             string
		fault            func(*cluster, int)
		roundTrip, limit time.Duration
	}{
		{"shutdown", shutDown, 500 * time.Microsecond, 15 * time.Millisecond},
		{"kill", kill, 500 * time.Microsecond, 15 * time.Millisecond},
		{"pause", pause, 500 * time.Microsecond, 260 * time.Millisecond},
		{"kill", kill, 80 * time.Millisecond, 600 * time.Millisecond},
		{"pause", pause, 80 * time.Millisecond, 700 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(test.name, "-", test.roundTrip), func(t *testing.T) {
			var longest time.Duration
			for seed := range uint64(5) {
				runStoppedCluster(t, 5, seed, func(c *cluster) {
					c.network.delay = test.roundTrip / 2
					c.start(0, 1, 2, 3, 4)
					leader := c.waitHealthy()
					follower := c.listOthers(leader)[seed%4]
					changes := c.getGroup(follower).Subscribe()
					<-time.After(time.Second + time.Duration(seed)*tickInterval/5)
					start := time.Now()
					test.fault(c, leader)
					_, _, err := c.tryPropose(follower)
					if errors.Is(err, ErrUnknownOutcome) {
						_, _, err = c.tryPropose(follower)
					}
					if err != nil || len(changes) != 1 {
						c.t.Fatalf("error %v, %d signals", err, len(changes))
					}
					longest = max(longest, time.Since(start))
				})
			}
			if t.Logf("fault to next commit: %v", longest); longest > test.limit {
				t.Errorf("expected at most %v", test.limit)
			}
		})
	}
}

func TestNoElectionWithoutLeaderFailure(t *testing.T) {
	for name, disturb := range map[string]func(c *cluster, followers []int){
		"slow fsync": func(c *cluster, _ []int) {
			for index := range 5 {
				c.delayLogSyncs(index, 50*time.Millisecond)
			}
		},
		"distance, jitter and loss": func(c *cluster, _ []int) {
			c.network.update(func() {
				c.network.delay, c.network.jitter, c.network.lossPercent = 40*time.Millisecond, 100*time.Millisecond, 5
			})
		},
		"isolated followers": func(c *cluster, followers []int) {
			c.network.isolate(dropMessage, followers[:2]...)
			<-time.After(3 * time.Second)
			c.network.heal()
		},
		"restarts of followers": func(c *cluster, followers []int) {
			for offset := range 3 {
				c.kill(followers[offset : offset+2]...)
				c.start(followers[offset : offset+2]...)
				c.waitHealthy()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 5, func(c *cluster) {
				leader := c.waitHealthy()
				term := c.getStatus(leader).Term
				disturb(c, c.listOthers(leader))
				c.requireNever("a new term", func() bool {
					c.propose(leader, 1)
					<-time.After(50 * time.Millisecond)
					return c.getStatus(leader).Term != term
				})
			})
		})
	}
}

func TestElectionWithSlowFsyncTakesOneTerm(t *testing.T) {
	runCluster(t, 5, func(c *cluster) {
		leader := c.waitHealthy()
		for index := range 5 {
			c.delayLogSyncs(index, 50*time.Millisecond)
		}
		c.propose(leader, 10)
		term := c.getStatus(leader).Term
		c.kill(leader)
		if next := c.getStatus(c.waitLeader(c.listOthers(leader)...)).Term; next != term+1 {
			c.t.Fatalf("term went from %d to %d", term, next)
		}
	})
}

func TestLeaderWithStalledDiskStepsDown(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		leader := c.waitHealthy()
		c.delayLogSyncs(leader, 20*time.Second)
		var isAnswered atomic.Bool
		go func() {
			_, _, _ = c.tryPropose(leader)
			isAnswered.Store(true)
		}()
		start := time.Now()
		c.propose(c.waitLeader(c.listOthers(leader)...), 1)
		if elapsed := time.Since(start); elapsed > core.DiskStallTimeout+time.Second {
			c.t.Errorf("failover took %v", elapsed)
		}
		c.nodes[leader].disk.SetHook(nil)
		c.WaitUntil("an answer", isAnswered.Load)
		c.checkConverged()
	})
}

// Heartbeats queue behind a command that takes three timeouts to transmit.
func TestSlowLinkCausesNoLastingElections(t *testing.T) {
	runCluster(t, 5, func(c *cluster) {
		c.network.update(func() { c.network.timePerByte = 6 * time.Microsecond })
		failureCount := 0
		for range 20 {
			leader := c.waitLeader(c.listDesired()...)
			if _, err := c.getGroup(leader).Propose(c.t.Context(), make([]byte, 100_000)); err != nil {
				failureCount++
			}
		}
		if failureCount > 4 {
			c.t.Fatalf("%d of 20 proposals failed", failureCount)
		}
		c.t.Logf("%d of 20 proposals failed", failureCount)
	})
}

func TestLeaderWithStalledRaftLanesIsReplaced(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		leader := c.waitHealthy()
		c.network.update(func() { c.network.stalledSenders = []int{leader} })
		c.propose(c.waitLeader(c.listOthers(leader)...), 1)
	})
}
