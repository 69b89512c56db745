package release_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release/releasetest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const longBacklogRounds = 2500

// startLongBacklog returns 16 keypers with a threshold of 11 and a gateway. Ten keypers have
// their key shares of an outage, and the next returningCount start without theirs.
func startLongBacklog(t *testing.T, returningCount int) (cluster *releasetest.Cluster, gateway *releasetest.Node) {
	cluster = releasetest.NewCluster(t, releasetest.Options{
		NodeCount: 17, GatewayCount: 1, WorkerCount: 1, EpochRounds: 36000, Period: time.Second, Seed: 1,
		GetCommittee: func(network.Epoch) (uint64, int, int, int) { return 0, 0, 16, 11 },
	})
	startBacklog(cluster, 10+returningCount, longBacklogRounds)
	for _, waiting := range cluster.Nodes[:10] {
		for round := range cluster.Trigger + 1 {
			waiting.Model.SavedKeyShares[round] = true
		}
	}
	return cluster, cluster.Nodes[16]
}

// runUntilReleased returns the virtual time after which node serves the rounds that are due now.
func runUntilReleased(t *testing.T, cluster *releasetest.Cluster, node *releasetest.Node) time.Duration {
	start, last := cluster.GetNow(), cluster.Trigger
	for node.Machine.GetReleasedThrough() < last {
		require.Less(t, cluster.GetNow().Sub(start), time.Minute)
		cluster.Run(10 * time.Millisecond)
	}
	return cluster.GetNow().Sub(start)
}

func TestSpareKeypersDivideALongBacklog(t *testing.T) {
	t.Parallel()
	cluster, gateway := startLongBacklog(t, 6)
	last := cluster.Trigger
	runUntilReleased(t, cluster, gateway)
	keypers := cluster.Nodes[:16]
	require.Less(t, sumOver(keypers, func(node *releasetest.Node) int { return node.Model.Counts.ComputeKeyShare }), 3*longBacklogRounds)
	require.Less(t, sumOver(keypers, func(node *releasetest.Node) int { return node.Model.Counts.Sign }), 14*longBacklogRounds)
	cluster.Run(5 * time.Second)
	cluster.RequireReleased(cluster.Nodes, last)
}

// With two returning keypers, every round needs the other eleven.
func TestBadKeyperDelaysALongBacklogLittleMoreThanAnAbsentOne(t *testing.T) {
	t.Parallel()
	cluster, gateway := startLongBacklog(t, 1)
	limit := runUntilReleased(t, cluster, gateway) * 6 / 5
	for name, edit := range map[string]func(*release.Message) *release.Message{
		"lies":                       releasetest.Lie,
		"withholds shares":           func(message *release.Message) *release.Message { message.Shares = nil; return message },
		"withholds signature shares": withholdSignatureShares,
		"withholds values":           withholdValues,
		"claims false releases": func(message *release.Message) *release.Message {
			for _, value := range slices.Clone(message.Values[:min(len(message.Values), 100)]) {
				message.Values = append(message.Values, release.Value{Round: value.Round + 8, Stage: release.StageSignature, Key: value.Key})
			}
			return message
		},
	} {
		cluster, gateway := startLongBacklog(t, 2)
		cluster.Nodes[0].EditMessage = edit
		require.Less(t, runUntilReleased(t, cluster, gateway), limit, "a keyper %s", name)
	}
}

// recordDates returns the time that the driver of node would attest for each round.
func recordDates(cluster *releasetest.Cluster, node *releasetest.Node) map[network.Round]time.Time {
	dates := map[network.Round]time.Time{}
	node.OnOutput = func(output *release.Output) {
		for round := network.Round(len(dates) + 1); round <= node.Machine.GetReleasedThrough(); round++ {
			dates[round] = cluster.GetNow()
		}
		for _, arrival := range output.Arrivals {
			for round := arrival.Rounds.First; round <= arrival.Rounds.Last; round++ {
				dates[round] = arrival.Time
			}
		}
	}
	return dates
}

func TestKeyperDatesABacklogByTheArrivalOfItsValidReleases(t *testing.T) {
	t.Parallel()
	cluster, gateway := startLongBacklog(t, 2)
	keyper, liar, last := cluster.Nodes[1], cluster.Nodes[0], cluster.Trigger
	dates := recordDates(cluster, keyper)
	// The liar adds a false release to each key that it has combined, long before the true one exists.
	liar.EditMessage = func(message *release.Message) *release.Message {
		for _, value := range slices.Clone(message.Values[:min(len(message.Values), 100)]) {
			message.Values = append(message.Values, release.Value{Round: value.Round, Stage: release.StageSignature, Key: value.Key})
		}
		return message
	}
	runUntilReleased(t, cluster, gateway)
	runUntilReleased(t, cluster, keyper)

	// existedAt and servedAt are the times at which any node had round and all before it, and at which the gateway had them.
	var existedAt, servedAt time.Time
	for round := last - longBacklogRounds + 1; round <= last; round++ {
		combinedAt := gateway.ReleasedAt[round]
		for _, node := range cluster.Nodes {
			if releasedAt, found := node.ReleasedAt[round]; found && releasedAt.Before(combinedAt) {
				combinedAt = releasedAt
			}
		}
		existedAt = slices.MaxFunc([]time.Time{existedAt, combinedAt}, time.Time.Compare)
		servedAt = slices.MaxFunc([]time.Time{servedAt, gateway.ReleasedAt[round]}, time.Time.Compare)
		require.False(t, dates[round].Before(existedAt), "round %d is dated before its release", round)
		require.Less(t, dates[round].Sub(servedAt), 500*time.Millisecond, "round %d", round)
	}
}
