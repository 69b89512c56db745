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
	return startLongMarketBacklog(t, returningCount, 0)
}

// startLongMarketBacklog puts the gateway into a named market if namedCount is 1.
func startLongMarketBacklog(t *testing.T, returningCount, namedCount int) (cluster *releasetest.Cluster, gateway *releasetest.Node) {
	cluster = releasetest.NewCluster(t, releasetest.Options{
		NodeCount: 17, GatewayCount: 1 - namedCount, MarketGatewayCount: namedCount, WorkerCount: 1, EpochRounds: 36000, Period: time.Second, Seed: 1,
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
		"sends only heartbeats":      withholdValues,
		"withholds releases": func(message *release.Message) *release.Message {
			message.Values = slices.DeleteFunc(message.Values, func(value release.Value) bool { return value.Stage == release.StageSignature })
			return message
		},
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

func TestKeyperDatesABacklogSoonAfterItIsServedAndNeverBefore(t *testing.T) {
	t.Parallel()
	cluster, gateway := startLongBacklog(t, 2)
	keyper, liar, last := cluster.Nodes[1], cluster.Nodes[0], cluster.Trigger
	dates := recordDates(cluster, keyper)
	// firstServedAt has the time at which any other node served each round.
	var firstServedAt []time.Time
	for _, node := range cluster.Nodes {
		if node != keyper {
			node.OnOutput = func(*release.Output) {
				for len(firstServedAt) <= int(node.Machine.GetReleasedThrough()) {
					firstServedAt = append(firstServedAt, cluster.GetNow())
				}
			}
		}
	}
	// The liar adds a false release to each key that it has combined, long before the true one exists.
	liar.EditMessage = func(message *release.Message) *release.Message {
		for _, value := range slices.Clone(message.Values[:min(len(message.Values), 100)]) {
			message.Values = append(message.Values, release.Value{Round: value.Round, Stage: release.StageSignature, Key: value.Key})
		}
		return message
	}
	runUntilReleased(t, cluster, gateway)
	runUntilReleased(t, cluster, keyper)

	for round := last - longBacklogRounds + 1; round <= last; round++ {
		isServedByKeyper := !dates[round].Before(keyper.ReleasedAt[round])
		require.True(t, isServedByKeyper || !dates[round].Before(firstServedAt[round]), "round %d is dated before any node served it", round)
		require.Less(t, dates[round].Sub(firstServedAt[round]), 500*time.Millisecond, "round %d", round)
	}
}

func TestKeyperDatesABacklogSoonAfterAGatewayOfANamedMarketServesIt(t *testing.T) {
	t.Parallel()
	cluster, gateway := startLongMarketBacklog(t, 2, 1)
	keyper, last := cluster.Nodes[1], cluster.Trigger
	dates := recordDates(cluster, keyper)
	var servedAt []time.Time
	gateway.OnOutput = func(*release.Output) {
		for len(servedAt) <= int(gateway.Machine.GetReleasedThrough()) {
			servedAt = append(servedAt, cluster.GetNow())
		}
	}
	runUntilReleased(t, cluster, gateway)
	runUntilReleased(t, cluster, keyper)

	var maxDelay time.Duration
	for round := last - longBacklogRounds + 1; round <= last; round++ {
		maxDelay = max(maxDelay, dates[round].Sub(servedAt[round]))
	}
	require.Less(t, maxDelay, time.Second)
}

// The keypers hear the returning one at different times, and meanwhile triggers evict the rounds that they have not confirmed.
func TestRequestsThatPrecedeTheConfirmationOfALongBacklogNeedNoRepeat(t *testing.T) {
	t.Parallel()
	cluster := releasetest.NewCluster(t, releasetest.Options{
		NodeCount: 5, GatewayCount: 1, EpochRounds: 36000, Period: 100 * time.Millisecond, Seed: 1,
		GetCommittee: func(network.Epoch) (uint64, int, int, int) { return 0, 0, 4, 3 },
	})
	early, late, returning := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	stopNodes(cluster.Nodes[2:4], true)
	cluster.Run(150 * time.Second)
	heardAt := cluster.GetNow().Add(400 * time.Millisecond)
	cluster.GetDelay = func(from, to *releasetest.Node) time.Duration {
		if from == returning && to == late {
			return max(heardAt.Sub(cluster.GetNow()), time.Millisecond)
		}
		return time.Millisecond
	}
	requested, repeatCount := map[release.ShareRequest]bool{}, 0
	early.OnOutput = func(output *release.Output) {
		for _, envelope := range output.Messages {
			for _, request := range envelope.Message.Requests {
				if envelope.To == late.Identity && request.Stage == release.StageSignature && request.Round > 1100 {
					if requested[request] {
						repeatCount++
					}
					requested[request] = true
				}
			}
		}
	}
	returning.Start()
	runUntilReleased(t, cluster, cluster.Nodes[4])
	require.NotEmpty(t, requested)
	require.Zero(t, repeatCount)
}

func TestReturningKeyperSignsTheFirstRoundsBeforeItComputesTheLastKeyShares(t *testing.T) {
	t.Parallel()
	cluster, gateway := startLongBacklog(t, 1)
	for first := cluster.Trigger - longBacklogRounds + 1; gateway.Machine.GetReleasedThrough() < first; {
		cluster.Run(10 * time.Millisecond)
		require.Less(t, cluster.Nodes[10].Model.Counts.ComputeKeyShare, longBacklogRounds*9/10)
	}
}
