package replication

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/core"
)

// getMessageType returns MsgHup for anything but a Raft message.
func getMessageType(kind transport.Kind, payload []byte) raftpb.MessageType {
	message := &raftpb.Message{}
	if kind != transport.KindRaftMessage || proto.Unmarshal(payload, message) != nil {
		return raftpb.MsgHup
	}
	return message.GetType()
}

// runWithAndWithoutRecovery runs a scenario that reports whether it broke
// safety. Plain Raft must, or the scenario would prove nothing.
func runWithAndWithoutRecovery(t *testing.T, voterCount int, scenario func(c *cluster) (isViolated bool)) {
	for name, isTrusted := range map[string]bool{"recovery": false, "plain Raft": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, voterCount, func(c *cluster) {
				c.beforeRun = func(_ int, group *Group) { group.store.SetTrusted(group.store.IsTrusted() || isTrusted) }
				if isViolated := scenario(c); isViolated != isTrusted {
					c.t.Fatalf("safety violated: %t, expected %t%s", isViolated, isTrusted, c.describe())
				}
				if !isTrusted {
					c.network.heal()
					c.start(slices.DeleteFunc(c.listDesired(), func(index int) bool { return c.getGroup(index) != nil })...)
					c.checkConverged()
				}
			})
		})
	}
}

// isLossVisible reports whether the nodes elect a leader that lacks an
// acknowledged command.
func (c *cluster) isLossVisible(among ...int) bool {
	return pollCondition(5*time.Second, func() bool {
		leader := c.findLeader(among...)
		if leader < 0 {
			return false
		}
		list, err := c.readLinearizable(leader)
		return err == nil && c.countMissing(list) > 0
	})
}

// rollBackHolder commits entries on a bare majority and rolls back one of its
// followers. It returns that stopped node and the nodes that never saw them.
func (c *cluster) rollBackHolder() (remaining []int) {
	leader := c.waitHealthy()
	followers := c.listOthers(leader)
	faulty, unaware := followers[0], followers[len(followers)/2:]
	backup := c.backUp(faulty)
	c.network.isolate(dropMessage, unaware...)
	c.propose(leader, 3)
	c.restore(faulty, backup)
	return append([]int{faulty}, unaware...)
}

func TestRolledBackReplicaDoesNotVoteWhileOtherHoldersArePaused(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		runWithAndWithoutRecovery(t, voterCount, func(c *cluster) bool {
			remaining := c.rollBackHolder()
			c.network.isolate(dropMessage, remaining...)
			c.start(remaining[0])
			return c.isLossVisible(remaining...)
		})
	}
}

// The leader is down. The other holder reports its log, but cannot campaign.
func TestRolledBackReplicaDoesNotVoteForShorterLog(t *testing.T) {
	runWithAndWithoutRecovery(t, 5, func(c *cluster) bool {
		remaining := c.rollBackHolder()
		c.kill(c.findLeader(c.listDesired()...))
		c.network.setFilter(func(from, to int, kind transport.Kind, _ []byte) verdict {
			if kind == transport.KindReplicaStatus || slices.Contains(remaining, from) == slices.Contains(remaining, to) {
				return deliverMessage
			}
			return dropMessage
		})
		c.start(remaining[0])
		// Drive the campaigns, which would otherwise defer to the holder.
		for range 10 {
			<-time.After(500 * time.Millisecond)
			r := c.getGroup(remaining[1]).getReplica()
			if err := r.runInLoop(c.t.Context(), func() { r.core.Campaign() }); err != nil {
				c.t.Fatal(err)
			}
		}
		return c.isLossVisible(remaining...)
	})
}

// A delayed acknowledgement makes the leader's heartbeat commit beyond the log.
func TestRolledBackReplicaSurvivesCommitBeyondItsLog(t *testing.T) {
	runCluster(t, 5, func(c *cluster) {
		leader := c.waitHealthy()
		faulty := c.listOthers(leader)[0]
		backup, previousID := c.backUp(faulty), c.getRaftID(faulty)
		route := func(appendVerdict, responseVerdict verdict) {
			c.network.setFilter(func(from, to int, kind transport.Kind, payload []byte) verdict {
				switch messageType := getMessageType(kind, payload); {
				case to == faulty && messageType == raftpb.MsgApp:
					return appendVerdict
				case from == faulty && messageType == raftpb.MsgAppResp:
					return responseVerdict
				}
				return deliverMessage
			})
		}
		route(deliverMessage, holdMessage)
		c.propose(leader, 5)
		route(dropMessage, holdMessage)
		c.restore(faulty, backup)
		c.start(faulty)
		c.WaitUntil("the faulty node's admission", func() bool { return c.getStatus(faulty).Leader == getTestIdentity(leader) })
		route(dropMessage, deliverMessage)
		<-time.After(2 * core.StatusInterval)
		c.network.heal()
		c.checkConverged()
		if c.getRaftID(faulty) == previousID {
			c.t.Fatal("the replica kept its Raft ID")
		}
	})
}

// The faulty node has forgotten a newer term, and meets the leader of the older one.
func TestRolledBackReplicaDoesNotServeDeposedLeader(t *testing.T) {
	runWithAndWithoutRecovery(t, 3, func(c *cluster) bool {
		oldLeader := c.waitHealthy()
		followers := c.listOthers(oldLeader)
		backups := map[int]func(){}
		for _, index := range followers {
			backup := c.backUp(index)
			backups[index] = func() { c.restore(index, backup) }
		}
		c.network.isolate(dropMessage, oldLeader)
		newLeader := c.waitLeader(followers...)
		c.propose(newLeader, 3)
		faulty := c.listOthers(oldLeader, newLeader)[0]
		backups[faulty]()
		c.network.isolate(dropMessage, newLeader)
		c.start(faulty)
		return c.isLossVisible(oldLeader, faulty)
	})
}

// The faulty node's forgotten acknowledgement waits at the leader. After the faulty node has
// seen three logs without the entry, a delayed append could still commit it.
func TestForgottenAcknowledgementCannotCompleteCommit(t *testing.T) {
	runWithAndWithoutRecovery(t, 5, func(c *cluster) bool {
		leader := c.waitHealthy()
		followers := c.listOthers(leader)
		faulty, late := followers[0], followers[1]
		backup := c.backUp(faulty)
		// Only statuses pass between the followers, so they cannot elect anyone.
		connectLeader := func(open, held int) {
			c.network.setFilter(func(from, to int, kind transport.Kind, _ []byte) verdict {
				switch {
				case from == leader && to == open, from == open && to == leader, from != leader && to != leader && kind == transport.KindReplicaStatus:
					return deliverMessage
				case from == leader && to == held:
					return holdMessage
				}
				return dropMessage
			})
		}
		connectLeader(faulty, late)
		var isAnswered atomic.Bool
		go func() {
			_, _, _ = c.tryPropose(leader)
			isAnswered.Store(true)
		}()
		<-time.After(10 * time.Millisecond)
		connectLeader(-1, late)
		c.restore(faulty, backup)
		c.start(faulty)
		<-time.After(700 * time.Millisecond)
		connectLeader(late, -1)
		<-time.After(50 * time.Millisecond)
		c.network.isolate(dropMessage, leader, late)
		c.WaitUntil("an answer", isAnswered.Load)
		return c.isLossVisible(faulty, followers[2], followers[3])
	})
}

// The faulty node's forgotten vote waits at a candidate. After the faulty node has joined
// the old leader again, a delayed vote request could still elect that candidate.
func TestForgottenVoteCannotCompleteElection(t *testing.T) {
	runWithAndWithoutRecovery(t, 5, func(c *cluster) bool {
		leader := c.waitHealthy()
		followers := c.listOthers(leader)
		candidate, faulty, late, withLeader := followers[0], followers[1], followers[2], followers[3]
		backup := c.backUp(faulty)
		route := func(decide func(from, to int, messageType raftpb.MessageType) verdict) {
			c.network.setFilter(func(from, to int, kind transport.Kind, payload []byte) verdict {
				return decide(from, to, getMessageType(kind, payload))
			})
		}
		var hasVoted atomic.Bool
		route(func(from, to int, messageType raftpb.MessageType) verdict {
			switch {
			case (from == leader || from == withLeader) != (to == leader || to == withLeader), messageType == raftpb.MsgPreVote && from != candidate:
				return dropMessage
			case messageType == raftpb.MsgVote && to == late:
				return holdMessage
			case messageType == raftpb.MsgVoteResp && from == faulty:
				hasVoted.Store(true)
			}
			return deliverMessage
		})
		c.WaitUntil("the faulty node's vote", hasVoted.Load)
		c.restore(faulty, backup)
		// The candidate hears only statuses, which keep it from starting over.
		connectLate := func(isFollowing bool) {
			route(func(from, to int, messageType raftpb.MessageType) verdict {
				switch {
				case messageType == raftpb.MsgVote && from == candidate && to == late:
					return holdMessage
				case messageType == raftpb.MsgHup && from != candidate:
					return deliverMessage
				case from == candidate || to == candidate, to == late && (messageType == raftpb.MsgApp || !isFollowing):
					return dropMessage
				}
				return deliverMessage
			})
		}
		connectLate(true)
		term := c.getStatus(candidate).Term
		<-time.After(2 * tickInterval)
		c.start(faulty)
		c.WaitUntil("an acknowledgement", func() bool { _, _, err := c.tryPropose(leader); return err == nil })
		connectLate(false)
		c.WaitUntil("the late voter to forget its leader", func() bool { return c.getStatus(late).Leader == Status{}.Leader })
		c.network.isolate(dropMessage, candidate, late)
		return pollCondition(time.Second, func() bool {
			status := c.getStatus(candidate)
			return status.Term == term && status.Leader == getTestIdentity(candidate)
		})
	})
}

func TestRolledBackReplicaRejoinsUnderNewRaftID(t *testing.T) {
	runCluster(t, 5, func(c *cluster) {
		leader := c.waitHealthy()
		faulty := c.listOthers(leader)[0]
		backup, previousID := c.backUp(faulty), c.getRaftID(faulty)
		for range 2 { // The second time, the restored Raft ID has been removed.
			c.propose(leader, 10)
			c.restore(faulty, backup.LosePowerKeeping(100))
			c.start(faulty)
			c.checkConverged()
			if c.getRaftID(faulty) == previousID {
				c.t.Fatal("the replica kept its Raft ID")
			}
		}
	})
}

// The restored log is longer than the leader's commit index, but of an older term.
func TestRolledBackReplicaDoesNotCommitDivergentTail(t *testing.T) {
	runCluster(t, 5, func(c *cluster) {
		faulty := c.waitHealthy()
		c.network.isolate(dropMessage, faulty)
		for range 20 {
			go func() { _, _, _ = c.tryPropose(faulty) }()
		}
		leader := c.waitLeader(c.listOthers(faulty)...)
		backup := c.backUp(faulty)
		c.kill(faulty)
		c.network.heal()
		c.start(faulty)
		c.propose(leader, 3)
		c.checkConverged()
		c.restore(faulty, backup)
		c.start(faulty)
		c.checkConverged()
	})
}

func TestRestartNeedsFourOfFive(t *testing.T) {
	runCluster(t, 5, func(c *cluster) {
		c.propose(0, 5)
		c.kill(0, 1, 2, 3, 4)
		c.start(0, 1, 2)
		c.requireNever("a leader with 3 of 5 logs", func() bool { return c.findLeader(0, 1, 2) >= 0 })
		c.start(3)
		c.propose(c.waitLeader(0, 1, 2, 3), 1)
		c.start(4)
		c.checkConverged()
	})
}

func TestRestartWithWipedMinority(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		runCluster(t, voterCount, func(c *cluster) {
			c.propose(0, 5)
			c.kill(c.listDesired()...)
			for index := range voterCount / 2 {
				c.wipe(index)
			}
			c.start(c.listDesired()...)
			c.checkConverged()
		})
	}
}

func TestDeclareLost(t *testing.T) {
	runCluster(t, 5, func(c *cluster) {
		c.propose(0, 5)
		c.kill(0, 1, 2, 3, 4)
		c.start(0, 1, 2)
		c.requireNever("a leader with 3 of 5 logs", func() bool { return c.findLeader(0, 1, 2) >= 0 })
		for index, isAccepted := range []bool{false, false, false, true, true, false} {
			if err := c.getGroup(0).DeclareLost(c.t.Context(), getTestIdentity(index)); (err == nil) != isAccepted {
				c.t.Fatalf("declare node %d lost: %v", index, err)
			}
		}
		leader := c.waitLeader(0, 1, 2)
		c.WaitUntil("four voters", func() bool { return getCount(c.getGroup(leader).metrics.voters) == 4 })
		c.requireNever("a quorum of two", func() bool { return getCount(c.getGroup(leader).metrics.voters) != 4 })
		c.propose(leader, 5)
		c.wipe(4)
		c.start(3, 4)
		c.checkConverged()
	})
}

func TestDiskLossAtEveryStepOfElection(t *testing.T) {
	for step := range 24 {
		runStoppedCluster(t, 5, uint64(step), func(c *cluster) {
			c.network.delay = 5 * time.Millisecond
			c.start(0, 1, 2, 3, 4)
			leader := c.waitHealthy()
			// Equal logs: the highest Raft ID campaigns. It, or a voter, is the faulty node.
			followers := c.listOthers(leader)
			slices.SortFunc(followers, func(a, b int) int { return int(c.getRaftID(b)>>2) - int(c.getRaftID(a)>>2) })
			faulty := followers[step%2]
			backup := c.backUp(faulty)
			c.propose(leader, 5)
			c.kill(leader)
			c.WaitUntil("a suspected leader", func() bool { return c.getStatus(faulty).Leader != getTestIdentity(leader) })
			<-time.After(time.Duration(step/4) * c.network.delay)
			if step%4 < 2 {
				c.wipe(faulty)
			} else {
				c.restore(faulty, backup)
			}
			c.start(faulty, leader)
			c.checkConverged()
		})
	}
}

// Obeying another replica's fence can raise a term above the own fence.
func TestRemovedReplicaWithHigherTermRejoins(t *testing.T) {
	runCluster(t, 5, func(c *cluster) {
		faulty := c.listOthers(c.waitHealthy())[0]
		backup := c.backUp(faulty)
		c.wipe(faulty)
		c.start(faulty)
		leader := c.waitHealthy()
		c.restore(faulty, backup)
		c.network.setFilter(func(from, to int, _ transport.Kind, _ []byte) verdict {
			if from == leader && to == faulty || from == faulty && to == leader {
				return dropMessage
			}
			return deliverMessage
		})
		c.start(faulty)
		<-time.After(core.StatusInterval)
		r := c.getGroup(faulty).getReplica()
		if err := r.runInLoop(c.t.Context(), func() { r.core.AdvanceTerm(100) }); err != nil {
			c.t.Fatal(err)
		}
		c.network.heal()
		c.checkConverged()
	})
}
