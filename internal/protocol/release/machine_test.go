package release_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release/releasetest"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const halfSecond = 500 * time.Millisecond

// newCluster returns keyperCount keypers, followed by one observer, with a period of 1 s.
func newCluster(t *testing.T, keyperCount, threshold int, seed uint64) *releasetest.Cluster {
	return releasetest.NewCluster(t, releasetest.Options{
		NodeCount: keyperCount + 1, EpochRounds: 50, Period: time.Second, Seed: seed,
		GetCommittee: func(network.Epoch) (uint64, int, int, int) { return 0, 0, keyperCount, threshold },
	})
}

func stopNodes(nodes []*releasetest.Node, noticed bool) {
	for _, node := range nodes {
		node.Stop(noticed)
	}
}

func startNodes(nodes []*releasetest.Node) {
	for _, node := range nodes {
		node.Start()
	}
}

func sumOver(nodes []*releasetest.Node, read func(*releasetest.Node) int) (sum int) {
	for _, node := range nodes {
		sum += read(node)
	}
	return sum
}

func countRequests(node *releasetest.Node) int {
	return node.FetchCount + int(node.Machine.GetStatus().ShareRequests)
}

// requireLatency checks virtual time, which does not depend on the test machine.
func requireLatency(t *testing.T, cluster *releasetest.Cluster, nodes []*releasetest.Node, first, last network.Round, limit time.Duration) {
	t.Helper()
	for _, node := range nodes {
		for round := first; round <= last; round++ {
			if latency := cluster.GetLatency(node, round); latency > limit {
				t.Fatalf("node %d released round %d after %v, limit %v", node.Index, round, latency, limit)
			}
		}
	}
}

func TestHealthyNetworkSendsNoRequestAndChecksNoShare(t *testing.T) {
	t.Parallel()
	for _, size := range [][2]int{{1, 1}, {4, 3}, {64, 43}, {256, 171}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			cluster := newCluster(t, size[0], size[1], 1)
			cluster.Run(2*time.Second + halfSecond)
			cluster.RequireReleased(cluster.Nodes, 2)
			requireLatency(t, cluster, cluster.Nodes, 1, 2, 20*time.Millisecond)
			for _, node := range cluster.Nodes {
				if counts := node.Model.Counts; countRequests(node)+counts.VerifyShare+counts.ComputeKeyShare+len(node.LoggedShares) > 0 {
					t.Fatalf("node %d: %d requests, %d logged shares, operations %+v", node.Index, countRequests(node), len(node.LoggedShares), counts)
				}
				if spareCount := node.Machine.GetStatus().CountSpareKeypers(); spareCount != size[0]-size[1] {
					t.Fatalf("node %d counts %d spare keypers", node.Index, spareCount)
				}
			}
		})
	}
}

func TestOutageAcrossKeyChangesIsReleasedInOrder(t *testing.T) {
	t.Parallel()
	for _, outageRounds := range []int{600, 2500} {
		t.Run(fmt.Sprint(outageRounds), func(t *testing.T) {
			cluster := newCluster(t, 7, 5, 2)
			cluster.Run(3*time.Second + halfSecond)
			stopNodes(cluster.Nodes[:3], false)
			survivors := cluster.Nodes[3:]
			cluster.Run(10 * time.Second)
			requestCount := sumOver(survivors, countRequests)
			cluster.Run(time.Duration(outageRounds) * time.Second)
			if count := sumOver(survivors, countRequests); count != requestCount {
				t.Fatalf("requests grew from %d to %d below the threshold", requestCount, count)
			}
			for _, node := range survivors {
				if status := node.Machine.GetStatus(); node.Disk.GetHighest() != 3 || status.CountSpareKeypers() != -1 || status.TrackedRounds > 1100 {
					t.Fatalf("node %d holds %v with status %+v", node.Index, node.Disk, status)
				}
			}
			last := cluster.Trigger
			cluster.Nodes[2].Start()
			for range outageRounds / 2 {
				cluster.Run(10 * time.Millisecond)
				for _, node := range cluster.Nodes[2:] {
					cluster.RequireReleased([]*releasetest.Node{node}, node.Machine.GetReleasedThrough())
				}
			}
			cluster.RequireReleased(cluster.Nodes[2:], last)
		})
	}
}

func TestInterruptedRecoveryWithDifferentBacklogs(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		cluster := newCluster(t, 7, 5, seed)
		cluster.Run(halfSecond)
		for _, node := range cluster.Nodes[:7] {
			cluster.Run(20 * time.Second)
			node.Stop(true)
		}
		for range 3 {
			startNodes(cluster.Nodes[:5])
			cluster.Run(time.Duration(cluster.Random.IntN(80)) * time.Millisecond)
			stopNodes(cluster.Nodes[:5], true)
		}
		startNodes(cluster.Nodes[2:7])
		last := cluster.Trigger
		cluster.Run(3 * time.Second)
		cluster.RequireReleased(cluster.Nodes[2:], last)
	}
}

func TestReturningKeypersJoinLiveRoundsAndComputeNoOldKeyShare(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 16, 11, 3)
	cluster.Run(2*time.Second + halfSecond)
	returning := cluster.Nodes[:5]
	stopNodes(returning, true)
	cluster.Run(600 * time.Second)
	returning[0].Wipe()
	startNodes(returning)
	stopNodes(cluster.Nodes[5:10], true)
	first := cluster.Trigger + 1
	cluster.Run(3 * time.Second)
	cluster.RequireReleased(returning, cluster.Trigger)
	requireLatency(t, cluster, cluster.Nodes[10:], first, cluster.Trigger, 30*time.Millisecond)
	fetchCount := sumOver(returning, countRequests)
	cluster.Run(20 * time.Second)
	for _, node := range returning {
		if node.Model.Counts.ComputeKeyShare > 0 || node.FetchCount > 25 {
			t.Fatalf("node %d computed %d key shares and sent %d range requests", node.Index, node.Model.Counts.ComputeKeyShare, node.FetchCount)
		}
	}
	if count := sumOver(returning, countRequests); count != fetchCount {
		t.Fatalf("requests grew from %d to %d at the head", fetchCount, count)
	}
}

func TestNewKeyperServesLiveRoundsDuringAYearOfBackfill(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 4, 3, 4)
	stopNodes(cluster.Nodes, true)
	cluster.SkipRounds(31_500_000)
	for _, node := range cluster.Nodes[1:] {
		node.Disk = roundset.New(1, cluster.Trigger)
	}
	startNodes(cluster.Nodes)
	first := cluster.Trigger + 1
	cluster.Run(3*time.Second + halfSecond)
	requireLatency(t, cluster, cluster.Nodes, first, cluster.Trigger, 20*time.Millisecond)
	if node := cluster.Nodes[0]; node.Machine.GetReleasedThrough() != cluster.Trigger || node.Disk.Count() < 3000 {
		t.Fatalf("new keyper holds %v and has released through %d", node.Disk, node.Machine.GetReleasedThrough())
	}
}

func TestMostlyNewCommitteeHasNoLateRound(t *testing.T) {
	t.Parallel()
	cluster := releasetest.NewCluster(t, releasetest.Options{
		NodeCount: 14, EpochRounds: 5, Period: time.Second, Seed: 5,
		GetCommittee: func(epoch network.Epoch) (uint64, int, int, int) {
			if epoch < 3 {
				return 0, 0, 4, 3
			}
			return 1, 3, 10, 7
		},
	})
	cluster.Run(12*time.Second + halfSecond)
	stopNodes(cluster.Nodes[:3], true)
	cluster.Run(10 * time.Second)
	requireLatency(t, cluster, cluster.Nodes[3:], 1, 22, 20*time.Millisecond)
}

func TestLiarsAreCheckedOnceAndThenTriedLast(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 64, 43, 6)
	for _, liar := range cluster.Nodes[:21] {
		liar.EditMessage = releasetest.Lie
	}
	honest := cluster.Nodes[21:]
	countChecks := func(node *releasetest.Node) int { return node.Model.Counts.VerifyShare }
	cluster.Run(20*time.Second + halfSecond)
	requireLatency(t, cluster, honest, 1, 20, 150*time.Millisecond)
	if checkCount := sumOver(honest, countChecks); checkCount == 0 || checkCount > len(honest)*4*43 {
		t.Fatalf("%d single shares were checked in 20 rounds", checkCount)
	}
	// A former liar is not excluded.
	cluster.Nodes[0].EditMessage = nil
	honest[0].Stop(true)
	cluster.Run(time.Second)
	cluster.RequireReleased(honest[1:], 21)
}

func TestFalseAdvertisementsBlockNeitherSyncNorBacklog(t *testing.T) {
	t.Parallel()
	responses := map[string]func([]network.Release) []network.Release{
		"timeout": func([]network.Release) []network.Release { return nil },
		"empty":   func([]network.Release) []network.Release { return []network.Release{} },
		"forged": func(releases []network.Release) []network.Release {
			for index := range releases {
				releases[index].Signature[30]++
			}
			return releases
		},
	}
	for name, editResponse := range responses {
		t.Run(name, func(t *testing.T) {
			cluster := newCluster(t, 16, 11, 7)
			cluster.Run(200*time.Second + halfSecond)
			for _, liar := range cluster.Nodes[:5] {
				liar.EditResponse = editResponse
				liar.EditMessage = func(*release.Message) *release.Message {
					return &release.Message{Held: roundset.New(1, roundset.MaxRound)}
				}
			}
			returning := cluster.Nodes[5]
			returning.Stop(true)
			returning.Wipe()
			cluster.Run(100 * time.Second)
			returning.Start()
			last := cluster.Trigger
			cluster.Run(3 * time.Second)
			cluster.RequireReleased(cluster.Nodes[5:], last)
		})
	}
}

func TestEarlySharesAreKeptAndNotAnswered(t *testing.T) {
	t.Parallel()
	cluster, late := newClusterWithLateTriggers(t)
	cluster.Run(time.Second + 50*time.Millisecond)
	late.After(0, func() {
		request := &release.Message{Requests: []release.ShareRequest{{Round: 1}, {Round: 2}, {Round: 1, Stage: release.StageSignature}}}
		late.Machine.HandleMessage(cluster.GetNow(), cluster.Nodes[1].Identity, request)
	})
	cluster.Run(40 * time.Millisecond)
	if late.SentShareCount > 0 || len(late.Disk) > 0 {
		t.Fatalf("before its trigger the node sent %d shares and holds %v", late.SentShareCount, late.Disk)
	}
	cluster.IsLost = func(_, _ *releasetest.Node) bool { return true }
	cluster.Run(50 * time.Millisecond)
	cluster.RequireReleased(cluster.Nodes, 1)
}

func TestFloodAndReplayCostNoCurveOperation(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 4, 3, 9)
	cluster.Run(5*time.Second + halfSecond)
	target, outsider := cluster.Nodes[0], cluster.Nodes[4]
	before := target.Model.Counts
	for index := range network.Round(5000) {
		target.After(0, func() {
			far := &release.Message{Shares: []release.RoundShare{{Round: 1 + index*index, Share: &release.Share{}}}, Requests: []release.ShareRequest{{Round: 1 + index}}}
			target.Machine.HandleMessage(cluster.GetNow(), cluster.Nodes[1].Identity, far)
			foreign := &release.Message{Shares: []release.RoundShare{{Round: 6, Share: &release.Share{}}}, Values: []release.Value{{Round: 6}}}
			target.Machine.HandleMessage(cluster.GetNow(), outsider.Identity, foreign)
			target.Machine.HandleTrigger(1+index%5, cluster.GetNow())
		})
	}
	cluster.Run(100 * time.Millisecond)
	if status := target.Machine.GetStatus(); target.Model.Counts != before || status.TrackedRounds > 32 || status.ThrottledMessages == 0 {
		t.Fatalf("operations went from %+v to %+v with status %+v", before, target.Model.Counts, status)
	}
	cluster.Run(time.Second)
	cluster.RequireReleased(cluster.Nodes, 6)
	if count := target.Machine.GetStatus().InvalidItems; count > 0 {
		t.Fatalf("%d items of a non-member were verified", count)
	}
}

func TestDamagedRoundsAreFetchedAgain(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 4, 3, 10)
	cluster.Run(100*time.Second + halfSecond)
	node, damaged := cluster.Nodes[0], roundset.CollectRounds([]network.Round{1, 50, 51, 100})
	node.After(0, func() {
		node.Disk = node.Disk.Subtract(damaged)
		node.Machine.HandleDamage(damaged)
	})
	cluster.Run(2 * time.Second)
	cluster.RequireReleased(cluster.Nodes, 102)
}

func TestLoggedSharesOutliveTheirAuthors(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 4, 3, 11)
	stopNodes(cluster.Nodes[2:], true)
	cluster.Run(2*time.Second + halfSecond)
	stopNodes(cluster.Nodes[:2], true)
	survivor := cluster.Nodes[0]
	survivor.Start()
	third := cluster.Nodes[2]
	third.Model.SavedKeyShares[1] = true
	share := third.Model.LoadKeyShares([]*network.ScheduleEntry{cluster.GetEntry(1)}, 1, make([]release.Statement, 1), false)[0]
	survivor.After(10*time.Millisecond, func() {
		survivor.Machine.HandleMessage(cluster.GetNow(), third.Identity, &release.Message{Shares: []release.RoundShare{{Round: 1, Share: share}}})
	})
	cluster.Run(400 * time.Millisecond)
	if counts := survivor.Model.Counts; counts.Sign != 1 {
		t.Fatalf("expected the key of round 1 from two logged shares and a new one; operations %+v", counts)
	}
}

func TestLateSecretShareCompletesTheRounds(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 4, 3, 12)
	cluster.Nodes[0].Stop(true)
	cluster.Nodes[1].Model.HasSecret = func(network.Epoch) bool { return cluster.Trigger >= 5 }
	cluster.Run(5*time.Second + 900*time.Millisecond)
	cluster.RequireReleased(cluster.Nodes[1:], 5)
}

// runRandomFaults disturbs a cluster, heals only a threshold and demands every round within 3 s.
func runRandomFaults(t *testing.T, seed uint64) *releasetest.Cluster {
	keyperCount := 4 + int(seed%7)
	threshold := keyperCount*2/3 + 1
	cluster := newCluster(t, keyperCount, threshold, seed)
	random := cluster.Random
	order := random.Perm(keyperCount)
	for _, index := range order[threshold:] {
		if random.IntN(2) == 0 {
			cluster.Nodes[index].EditMessage = releasetest.Lie
		}
	}
	getNormalDelay := cluster.GetDelay
	cluster.GetDelay = func(_, _ *releasetest.Node) time.Duration { return time.Duration(random.IntN(300)) * time.Millisecond }
	for range 25 {
		lossPercent, deaf := random.IntN(60), random.IntN(keyperCount)
		cluster.IsLost = func(_, to *releasetest.Node) bool { return to.Index == deaf || random.IntN(100) < lossPercent }
		cluster.Stalled = random.IntN(8) == 0
		if node := cluster.Nodes[random.IntN(len(cluster.Nodes))]; node.Machine != nil {
			node.Stop(random.IntN(2) == 0)
		} else {
			if random.IntN(3) == 0 {
				node.Wipe()
			}
			node.Start()
		}
		cluster.Run(time.Duration(random.IntN(3000)) * time.Millisecond)
	}
	cluster.IsLost, cluster.GetDelay, cluster.Stalled = nil, getNormalDelay, false
	healed := []*releasetest.Node{cluster.Nodes[keyperCount]}
	for _, index := range order[:threshold] {
		healed = append(healed, cluster.Nodes[index])
	}
	for _, node := range healed {
		if node.Machine == nil {
			node.Start()
		}
	}
	last := cluster.Trigger
	cluster.Run(3 * time.Second)
	cluster.RequireReleased(healed, last)
	return cluster
}

func FuzzRandomFaults(f *testing.F) {
	for seed := range uint64(150) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) { runRandomFaults(t, seed) })
}

func TestSeedReproducesARun(t *testing.T) {
	t.Parallel()
	first, second := runRandomFaults(t, 3), runRandomFaults(t, 3)
	for index, node := range first.Nodes {
		if other := second.Nodes[index]; !maps.Equal(node.ReleasedAt, other.ReleasedAt) || node.Model.Counts != other.Model.Counts {
			t.Fatalf("node %d differs between two runs of one seed", index)
		}
	}
}
