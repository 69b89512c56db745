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

// startBacklog runs cluster with all but its first runningCount keypers stopped, and then makes roundCount rounds due.
func startBacklog(cluster *releasetest.Cluster, runningCount, roundCount int) {
	stopNodes(cluster.Nodes[runningCount:len(cluster.Nodes)-1], true)
	cluster.Run(2*time.Second + halfSecond)
	stopNodes(cluster.Nodes[:runningCount], true)
	cluster.SkipRounds(roundCount)
	startNodes(cluster.Nodes[:runningCount])
}

func TestBacklogBeyondTheWindowIsReleasedWithEvenLoad(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 16, 11, 1)
	startBacklog(cluster, 11, 9000)
	last := cluster.Trigger
	cluster.Run(15 * time.Second)
	cluster.RequireReleased(cluster.Nodes[:11], last)
	// Keyper 0 follows the absent ones in the committee's order.
	require.InEpsilon(t, cluster.Nodes[5].SentShareCount, cluster.Nodes[0].SentShareCount, 0.1)
}

func TestLiarsInABacklogCostFewSingleChecks(t *testing.T) {
	t.Parallel()
	const roundCount, liarCount = 1000, 5
	cluster := newCluster(t, 16, 11, 1)
	startBacklog(cluster, 16, roundCount)
	for _, liar := range cluster.Nodes[:liarCount] {
		liar.EditMessage = releasetest.Lie
	}
	last := cluster.Trigger
	cluster.Run(5 * time.Second)
	cluster.RequireReleased(cluster.Nodes[liarCount:], last)
	for _, node := range cluster.Nodes[liarCount:] {
		require.NotZero(t, node.Machine.GetStatus().InvalidItems)
		require.Less(t, node.Model.Counts.VerifyShare, roundCount/10)
	}
}

// newOneCoreCluster returns 16 keypers with a threshold of 11, followed by a gateway of a named market.
func newOneCoreCluster(t *testing.T) *releasetest.Cluster {
	return releasetest.NewCluster(t, releasetest.Options{
		NodeCount: 17, MarketGatewayCount: 1, WorkerCount: 1, EpochRounds: 3600, Period: time.Second, Seed: 1,
		GetCommittee: func(network.Epoch) (uint64, int, int, int) { return 0, 0, 16, 11 },
	})
}

func TestEachShareOfABacklogIsSentAboutOnce(t *testing.T) {
	t.Parallel()
	const roundCount = 600
	cluster := newOneCoreCluster(t)
	startBacklog(cluster, 11, roundCount)
	last, gateway := cluster.Trigger, cluster.Nodes[16]
	cluster.Run(3 * time.Second)
	cluster.RequireReleased(append(cluster.Nodes[:11:11], gateway), last)
	for _, keyper := range cluster.Nodes[:11] {
		require.InEpsilon(t, 2*roundCount, keyper.SentShareCount, 0.25)
	}
	require.Less(t, countRequests(gateway), roundCount/10)
}

func TestOneWorkerFinishesABacklogDespiteSilentCombiners(t *testing.T) {
	t.Parallel()
	cluster := newOneCoreCluster(t)
	startBacklog(cluster, 16, 600)
	for _, silent := range cluster.Nodes[:5] {
		silent.EditMessage = withholdValues
	}
	last := cluster.Trigger
	cluster.Run(3 * time.Second)
	cluster.RequireReleased(cluster.Nodes[5:], last)
}

func withholdSignatureShares(message *release.Message) *release.Message {
	message.Shares = slices.DeleteFunc(message.Shares, func(share release.RoundShare) bool {
		return share.Stage == release.StageSignature
	})
	return message
}

// Only a threshold runs, so every round needs the restarted keyper's signature share, and hence its copy of the key.
func TestBacklogIsReleasedWithinTheDeadlineOfARestartAtAnyStage(t *testing.T) {
	t.Parallel()
	for _, crashDelayMs := range []int{100, 250, 450, 700, 900} {
		cluster := newOneCoreCluster(t)
		startBacklog(cluster, 11, 600)
		restarting := cluster.Nodes[0]
		restarting.EditMessage = withholdSignatureShares
		cluster.Run(time.Duration(crashDelayMs) * time.Millisecond)
		restarting.Stop(true)
		restarting.EditMessage = nil
		restarting.Start()
		last := cluster.Trigger
		cluster.Run(3 * time.Second)
		cluster.RequireReleased(cluster.Nodes[:11], last)
	}
}

func TestKeyperThatRestartsInABacklogGetsItsKeysWithoutAStall(t *testing.T) {
	t.Parallel()
	cluster := newOneCoreCluster(t)
	startBacklog(cluster, 11, 600)
	restarting := cluster.Nodes[0]
	restarting.EditMessage = withholdSignatureShares
	cluster.Run(1200 * time.Millisecond)
	restarting.Stop(true)
	restarting.EditMessage = nil
	sentKeys := map[network.Round]bool{}
	for _, peer := range cluster.Nodes[1:11] {
		peer.OnOutput = func(output *release.Output) {
			for _, envelope := range output.Messages {
				for _, value := range envelope.Message.Values {
					if envelope.To == restarting.Identity {
						sentKeys[value.Round] = true
					}
				}
			}
		}
	}
	restarting.Start()
	last := cluster.Trigger
	cluster.Run(100 * time.Millisecond)
	// The keyper had finished the rounds that it combines itself.
	require.Len(t, sentKeys, int(uint64(last)-restarting.Disk.Count()))
	cluster.Run(2900 * time.Millisecond)
	cluster.RequireReleased(cluster.Nodes[:11], last)
}

// Liars combine several consecutive blocks by chance, which must not pass for a slow member.
func TestFullCommitteeFinishesATenMinuteBacklogDespiteLiars(t *testing.T) {
	t.Parallel()
	const liarCount = 21
	cluster := newCluster(t, 64, 43, 1)
	startBacklog(cluster, 64, 600)
	for _, liar := range cluster.Nodes[:liarCount] {
		liar.EditMessage = releasetest.Lie
	}
	last := cluster.Trigger
	// The promise allows 3 s. Waiting for a stall at the blocks of known liars takes 2.6 s or more.
	cluster.Run(2 * time.Second)
	cluster.RequireReleased(cluster.Nodes[liarCount:], last)
}

func TestFullCommitteeFinishesATenMinuteBacklogDespiteSelectiveLiars(t *testing.T) {
	t.Parallel()
	const liarCount, servedCount = 21, 5
	cluster := newCluster(t, 64, 43, 1)
	startBacklog(cluster, 64, 600)
	// IsLost sees each message right after EditMessage.
	hasValues := false
	for _, liar := range cluster.Nodes[:liarCount] {
		liar.EditMessage = func(message *release.Message) *release.Message {
			hasValues = len(message.Values) > 0
			return message
		}
	}
	cluster.IsLost = func(from, to *releasetest.Node) bool {
		return from.Index < liarCount && to.Index >= liarCount+servedCount && hasValues
	}
	last, honest := cluster.Trigger, cluster.Nodes[liarCount:]
	cluster.Run(3 * time.Second)
	cluster.RequireReleased(honest, last)
}
