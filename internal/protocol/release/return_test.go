package release_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release/releasetest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestRequestsBeforeTheScheduleNeedNoRepeat(t *testing.T) {
	t.Parallel()
	for name, initialLastRound := range map[string]network.Round{"beyond the schedule": 1, "entries not fetched": 1000} {
		cluster := newCluster(t, 4, 3, 5)
		stopNodes(cluster.Nodes[2:4], true)
		cluster.Run(100*time.Second + 100*time.Millisecond)
		returning, hasEntries := cluster.Nodes[2], false
		returning.StartMachine(&returning.Model, func(round network.Round) *network.ScheduleEntry {
			if !hasEntries {
				return nil
			}
			return cluster.GetEntry(round)
		}, 1, initialLastRound)
		returning.SetTrigger(cluster.Trigger)
		requestCount, keyShareCount := countKeyShareRequests(cluster.Nodes[:2], returning), 0
		returning.EditMessage = func(message *release.Message) *release.Message {
			for _, share := range message.Shares {
				if share.Stage == release.StageKey {
					keyShareCount++
				}
			}
			return message
		}
		for _, peer := range cluster.Nodes[:2] {
			returning.After(0, func() { returning.Machine.HandleConnect(peer.Identity) })
			peer.After(0, func() { peer.Machine.HandleConnect(returning.Identity) })
		}
		returning.After(20*time.Millisecond, func() { hasEntries = true; returning.SetSchedule(1, 1000) })
		// The peers repeat a request after 250 ms at the earliest.
		cluster.Run(200 * time.Millisecond)
		require.Greater(t, *requestCount, 40, name)
		require.Equal(t, *requestCount, keyShareCount, name)
	}
}

// countKeyShareRequests counts the requests for key shares that senders address to recipient from now on.
func countKeyShareRequests(senders []*releasetest.Node, recipient *releasetest.Node) *int {
	count := new(0)
	for _, sender := range senders {
		sender.OnOutput = func(output *release.Output) {
			for _, envelope := range output.Messages {
				for _, request := range envelope.Message.Requests {
					if envelope.To == recipient.Identity && request.Stage == release.StageKey {
						*count++
					}
				}
			}
		}
	}
	return count
}

// countBackgroundJobs counts the background jobs that node starts while it lacks round.
func countBackgroundJobs(node *releasetest.Node, round network.Round) *int {
	count := new(0)
	node.OnOutput = func(output *release.Output) {
		for _, job := range output.Jobs {
			if job.IsBackground && !node.Disk.Contains(round) {
				*count++
			}
		}
	}
	return count
}

func TestRangeIsBackgroundWorkUnlessABacklogWaitsForIt(t *testing.T) {
	t.Parallel()
	for _, hasOutage := range []bool{false, true} {
		cluster := newCluster(t, 4, 3, 6)
		returning := cluster.Nodes[3]
		returning.Stop(true)
		cluster.Run(10*time.Second + halfSecond)
		if hasOutage {
			cluster.Nodes[2].Stop(true)
		}
		cluster.Run(100 * time.Second)
		count := countBackgroundJobs(returning, 10)
		returning.Start()
		cluster.Run(3 * time.Second)
		cluster.RequireReleased([]*releasetest.Node{returning}, 112)
		if (*count == 0) != hasOutage {
			t.Errorf("outage %t: %d background jobs ran before the keyper had the finished rounds", hasOutage, *count)
		}
	}
}

func TestOnlyAnOutageCountsAsAStalledNetwork(t *testing.T) {
	t.Parallel()
	for _, downCount := range []int{10, 11} {
		cluster := newCluster(t, 32, 22, 7)
		cluster.Run(2*time.Second + halfSecond)
		down := cluster.Nodes[:downCount]
		stopNodes(down, true)
		cluster.Run(10 * time.Second)
		sawStall := false
		down[0].OnOutput = func(*release.Output) { sawStall = sawStall || down[0].Machine.IsNetworkStalled() }
		startNodes(down)
		cluster.Run(3 * time.Second)
		if isOutage := downCount == 11; sawStall != isOutage || down[0].Machine.IsNetworkStalled() {
			t.Errorf("%d of 32 down: stalled %t on return and %t afterwards", downCount, sawStall, down[0].Machine.IsNetworkStalled())
		}
	}
}

func TestRangesWaitForTheFirstKeyShareOnlyBriefly(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 4, 3, 8)
	returning := cluster.Nodes[3]
	returning.Stop(true)
	cluster.Run(2000*time.Second + 900*time.Millisecond)
	returning.Model.HasSecret = func(network.Epoch) bool { return false }
	returning.Start()
	cluster.Run(300 * time.Millisecond)
	before := returning.Disk.Count()
	cluster.Run(1500 * time.Millisecond)
	if count := returning.Disk.Count() - before; count > 2 {
		t.Fatalf("the keyper verified %d releases while it lacked its secret share, expected only live rounds", count)
	}
	cluster.Run(5 * time.Second)
	cluster.RequireReleased(cluster.Nodes, 2006)
}
