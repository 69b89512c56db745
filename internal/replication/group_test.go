package replication

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

func TestProposeAtEveryNodeAndResumeAfterPowerLoss(t *testing.T) {
	for _, voterCount := range []int{1, 2, 3, 5} {
		t.Run(fmt.Sprint(voterCount), func(t *testing.T) {
			runCluster(t, voterCount, func(c *cluster) {
				for range 3 {
					for _, index := range c.listDesired() {
						c.propose(index, 20)
					}
					c.kill(c.listDesired()...)
					c.start(c.listDesired()...)
					c.checkConverged()
				}
			})
		})
	}
}

func TestWipedNodeRejoinsUnderNewRaftID(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		runCluster(t, voterCount, func(c *cluster) {
			for _, index := range c.listDesired() {
				c.propose(index, 30)
				previousID := c.getRaftID(index)
				c.wipe(index)
				c.start(index)
				c.checkConverged()
				if c.getRaftID(index) == previousID {
					c.t.Fatalf("node %d kept its Raft ID", index)
				}
			}
		})
	}
}

func TestProposeRefusesInvalidSizes(t *testing.T) {
	runCluster(t, 1, func(c *cluster) {
		for _, size := range []int{0, MaxCommandSize + 1} {
			if _, err := c.getGroup(0).Propose(c.t.Context(), make([]byte, size)); err == nil || !strings.Contains(err.Error(), fmt.Sprint(size, " bytes")) {
				c.t.Errorf("size %d: got %v", size, err)
			}
		}
	})
}

func TestProposalQueueIsBounded(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		leader := c.waitHealthy()
		c.network.isolate(dropMessage, leader)
		const extraCount = 5
		results := make(chan error)
		for range maxRequestCount + extraCount {
			go func() {
				_, err := c.getGroup(leader).Propose(c.t.Context(), []byte{1})
				results <- err
			}()
		}
		for count := range maxRequestCount + extraCount {
			expected := ErrUnknownOutcome
			if count < extraCount {
				expected = ErrOverloaded
			}
			if err := <-results; !errors.Is(err, expected) {
				c.t.Errorf("result %d: got %v, expected %v", count, err, expected)
			}
		}
		if _, _, err := c.tryPropose(leader); !errors.Is(err, ErrNoLeader) {
			c.t.Errorf("isolated node: got %v, expected ErrNoLeader", err)
		}
		if count := c.getGroup(leader).router.requestCount.Load(); count != 0 {
			c.t.Errorf("%d requests are still counted", count)
		}
	})
}

func TestLogIsBoundedAndLaggingFollowerGetsSnapshot(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		leader := c.waitHealthy()
		follower := c.listOthers(leader)[0]
		c.kill(follower)
		c.propose(leader, 600)
		c.WaitUntil("a compacted log", func() bool {
			c.propose(leader, 1)
			return c.getGroup(leader).getReplica().raftLog.GetSize() < 2*testLimits.retainedBytes
		})
		c.start(follower)
		c.checkConverged()
		if getCount(c.getGroup(follower).metrics.snapshots) == 0 {
			c.t.Fatal("the follower installed no snapshot")
		}
		c.kill(c.listDesired()...)
		c.start(c.listDesired()...)
		c.checkConverged()
	})
}

func TestDeposedLeaderServesNoRead(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		leader := c.waitHealthy()
		c.network.isolate(dropMessage, leader)
		c.propose(c.waitLeader(c.listOthers(leader)...), 1)
		if !c.getStatus(leader).IsLeader {
			c.t.Fatal("the old leader has already stepped down")
		}
		if _, err := c.readLinearizable(leader); !errors.Is(err, ErrNoLeader) {
			c.t.Fatalf("got %v, expected ErrNoLeader", err)
		}
	})
}

func TestMembershipFollowsSetMembers(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		leader := c.waitHealthy()
		c.propose(leader, 100)
		c.start(3, 4)
		c.requireNever("a node that is no member has data", func() bool { return c.getStatus(3).AppliedIndex > 0 })

		kept := c.listOthers(leader)
		requireMembers := func(members []Member) {
			c.t.Helper()
			c.setMembers(members)
			c.WaitUntil("exactly the desired members", func() bool {
				var applied *peerpb.ReplicationAppliedState
				err := c.getGroup(kept[0]).View(func(state pebble.Reader) (err error) {
					applied, err = store.ReadAppliedState(state)
					return err
				})
				actual := applied.GetMembership().GetMembers()
				return err == nil && len(actual) == len(members) && !slices.ContainsFunc(actual, func(member *peerpb.ReplicationMember) bool {
					return !slices.Contains(members, Member{Identity: membership.GetIdentity(member), NonVoting: !member.GetIsVoter()})
				})
			})
			c.checkConverged()
		}
		// Replace the leader, and add a non-voting replica.
		requireMembers(append(listMembers(kept[0], kept[1], 3), Member{Identity: getTestIdentity(4), NonVoting: true}))
		c.kill(leader, 4)
		c.start(4)
		c.checkConverged()
		// Exchange the roles of two nodes, then remove the non-voting one.
		requireMembers(append(listMembers(kept[0], kept[1], 4), Member{Identity: getTestIdentity(3), NonVoting: true}))
		requireMembers(listMembers(kept[0], kept[1], 4))
		// Replace a voter that is down by the node that was removed first.
		c.kill(4)
		c.start(leader)
		requireMembers(listMembers(kept[0], kept[1], leader))
		requireMembers(listMembers(kept[0]))
		c.kill(0, 1, 2, 3)
		c.start(kept[0])
		c.checkConverged()
	})
}

func TestBootstrapNeedsFlagAndEveryMember(t *testing.T) {
	runStoppedCluster(t, 5, 1, func(c *cluster) {
		hasData := func() bool {
			return slices.ContainsFunc(c.listDesired(), func(index int) bool { return c.getStatus(index).AppliedIndex > 0 })
		}
		c.bootstrap = false
		c.start(0, 1, 2, 3, 4)
		c.requireNever("a bootstrap without the flag", hasData)
		c.kill(3, 4)
		c.bootstrap = true
		c.start(3)
		c.requireNever("a bootstrap without node 4", hasData)
		c.bootstrap = false
		c.start(4)
		c.checkConverged()
	})
}

func TestBootstrapFlagIsHarmlessAfterWipingAllButOne(t *testing.T) {
	runCluster(t, 5, func(c *cluster) {
		c.kill(4)
		for index := range 4 {
			c.wipe(index)
		}
		hasGroup := func() bool { return c.getStatus(0).AppliedIndex > 0 || c.findLeader(0, 1, 2, 3, 4) >= 0 }
		c.start(0, 1, 2, 3)
		c.requireNever("a second bootstrap while node 4 is down", hasGroup)
		c.start(4)
		c.requireNever("a second bootstrap while node 4 has data", hasGroup)
	})
}

func TestBootstrapSurvivesFaultAtEveryStep(t *testing.T) {
	faults := map[string]func(c *cluster){
		"power loss":        func(c *cluster) { c.kill(0, 1, 2); c.start(0, 1, 2) },
		"wiped coordinator": func(c *cluster) { c.wipe(0); c.start(0) },
		"wiped member":      func(c *cluster) { c.wipe(2); c.start(2) },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			for step := range 16 {
				runStoppedCluster(t, 3, uint64(step), func(c *cluster) {
					c.network.delay = 10 * time.Millisecond
					c.start(0, 1, 2)
					<-time.After(time.Duration(step)*c.network.delay + time.Millisecond)
					fault(c)
					c.checkConverged()
				})
			}
		})
	}
}

func getCount(counter prometheus.Collector) int { return int(testutil.ToFloat64(counter)) }

func TestLeaderWithStaleRosterKeepsNewerMembers(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.setMembers(listMembers(0, 1, 2, 3, 4))
		c.start(3, 4)
		c.checkConverged()
		for _, index := range c.listDesired() {
			c.getGroup(index).SetMembers(0, c.initial)
		}
		c.requireNever("the removal of a newer member", func() bool { return !c.getStatus(3).Voting || !c.getStatus(4).Voting })
	})
}

func TestAppendOnlyDurationRestartsAtATruncationAndAtAStart(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		deposed := c.waitHealthy()
		others, isolatedAt := c.listOthers(deposed), time.Now()
		c.network.isolate(dropMessage, deposed)
		if _, _, err := c.tryPropose(deposed); err == nil {
			c.t.Fatal("the isolated leader has committed a command")
		}
		c.propose(c.waitLeader(others...), 1)
		c.network.heal()
		c.waitHealthy()
		c.checkConverged()
		c.kill(others[0])
		c.start(others[0])
		c.waitHealthy()
		for index, expected := range map[int]bool{deposed: false, others[0]: false, others[1]: true} {
			if actual := c.getGroup(index).GetAppendOnlyDuration() >= time.Since(isolatedAt); actual != expected {
				c.t.Errorf("node %d has only appended since the partition: got %t, expected %t", index, actual, expected)
			}
		}
	})
}
