package recoverytest

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/registry"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// longMargin closes a round 2 s before the registry countersigns it, so that a test can stop a gateway in between.
const longMargin = 3 * time.Second

// waitForClose returns a round whose close gateway has just applied.
func (r *run) waitForClose(gateway *devnet.Node) network.Round {
	round := r.Genesis.GetDueRound(time.Now().Add(longMargin)) + 1
	// The later closes also store the commit index of this one.
	wait.Until(r, func() error { return r.checkMetric(gateway, "tuvalo_gateway_closed_round", int(round)+2) })
	return round
}

func (r *run) openRound(gateway *devnet.Node, round network.Round) *client.OpenedRound {
	connection := r.connectTo(gateway)
	defer connection.Close()
	exchange, err := connection.NewExchange(r.ExchangeKey)
	require.NoError(r, err)
	opened, err := exchange.OpenRound(r.ctx, round)
	require.NoError(r, err)
	return opened
}

func (r *run) openAnchor(gateway *devnet.Node, round network.Round) (anchor *proof.Anchor, isMarked bool) {
	opened := r.openRound(gateway, round)
	return opened.Anchor, opened.Root.MayBeIncomplete
}

// restoreLostAnchor requires that the round of lost stays undecided until a client submits that anchor.
func (r *run) restoreLostAnchor(lost *proof.Anchor) {
	// Each gateway asks the registry several times meanwhile.
	r.openRound(r.gateways[0], r.Genesis.GetDueRound(time.Now().Add(3*time.Second)))
	for _, gateway := range r.gateways {
		require.Equal(r, proof.Undecided, r.openRound(gateway, lost.Round).AnchorStatus, gateway.Name)
	}
	require.NoError(r, r.client.SubmitAnchor(r.ctx, lost))
	for _, gateway := range r.gateways {
		wait.Until(r, wait.NewCheck("the submitted anchor", func() bool { return r.openRound(gateway, lost.Round).Anchor != nil }))
	}
}

// anchorRoundWithout kills the first stoppedCount gateways between a round's close and its anchor, and opens that round
// at the last gateway. It puts a follower last, because a leader appends the anchor to its own log.
func (r *run) anchorRoundWithout(stoppedCount int) (anchor *proof.Anchor) {
	require.NoError(r, r.exchange.SetCutoffMargin(r.ctx, longMargin))
	wait.Until(r, func() error {
		r.waitUntilCurrent(r.gateways)
		if r.checkMetric(r.gateways[len(r.gateways)-1], "tuvalo_replication_is_leader", 1) == nil {
			slices.Reverse(r.gateways)
		}
		stopped := r.gateways[:stoppedCount]
		round := r.waitForClose(stopped[0])
		for _, gateway := range stopped {
			gateway.Kill()
		}
		if anchor, _ = r.openAnchor(r.gateways[len(r.gateways)-1], round); anchor == nil {
			r.restartNodes(stopped, keepDisk)
			return fmt.Errorf("round %d is unanchored", round)
		}
		return nil
	})
	return anchor
}

func (r *run) deleteCountersignatures(node *devnet.Node) {
	require.NoError(r, os.RemoveAll(filepath.Join(node.Config.DataDirectory, registry.AnchorSubdirectory)))
}

func TestRecoveryKeepsAnAnchorOrLeavesItsRoundUndecided(t *testing.T) {
	t.Parallel()
	for name, isForgotten := range map[string]bool{"remembered": false, "forgotten": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRun(t, startCluster(t, 3), "", 1)
			expected := r.anchorRoundWithout(1)
			// The survivor lags by more than the last few rounds.
			r.openAnchor(r.gateways[2], expected.Round+20)
			r.restartNodes(r.gateways[1:], r.wipeDisk)
			if isForgotten {
				r.restartNodes(r.GetNodes(network.RoleRegistry), r.deleteCountersignatures)
			}
			require.NoError(t, r.gateways[0].Start())
			r.recoverGroup(r.gateways, false)
			if isForgotten {
				r.restoreLostAnchor(expected)
			}
			for _, gateway := range r.gateways {
				actual, isMarked := r.openAnchor(gateway, expected.Round)
				require.False(t, isMarked, gateway.Name)
				require.Equal(t, expected, actual, gateway.Name)
			}
		})
	}
}

func TestUncommittedAnchorOutlastsACrashOfEveryNode(t *testing.T) {
	t.Parallel()
	r := newRun(t, startCluster(t, 3), "", 1)
	expected := r.anchorRoundWithout(2)
	r.restartNodes(r.GetNodes(), keepDisk)
	for _, gateway := range r.gateways {
		wait.Until(t, func() error {
			actual, isMarked := r.openAnchor(gateway, expected.Round)
			if require.False(t, isMarked); actual == nil {
				return errors.New("the round has lost its anchor")
			}
			require.Equal(t, expected, actual)
			return nil
		})
	}
}

func TestCrashThatLosesTheCountersignaturesKeepsAnAnchor(t *testing.T) {
	t.Parallel()
	r := newRun(t, startCluster(t, 3), "", 1)
	// On a slow machine the anchor can be committed before the gateways are killed, so one attempt shows too little.
	for range 2 {
		expected := r.anchorRoundWithout(2)
		r.restartNodes(r.GetNodes(), func(node *devnet.Node) {
			if node.Role == network.RoleRegistry {
				r.deleteCountersignatures(node)
			}
		})
		for _, gateway := range r.gateways {
			wait.Until(t, wait.NewCheck("the anchor", func() bool {
				actual, isMarked := r.openAnchor(gateway, expected.Round)
				require.False(t, isMarked)
				return actual != nil && assert.Equal(t, expected, actual)
			}))
		}
	}
}

// The gateways lose their saved anchors, and so the other registry nodes have the only copies.
func TestCrashThatLosesTheFilesOfARegistryMinorityKeepsAnAnchor(t *testing.T) {
	t.Parallel()
	r := newRun(t, devnettest.Start(t, devnet.Options{KeyperCount: 1, RegistryCount: 5, GatewayCount: 3, EpochDuration: time.Hour}), "", 1)
	// On a slow machine the anchor can be committed before the gateways are killed, so one attempt shows too little.
	for range 2 {
		expected := r.anchorRoundWithout(2)
		r.restartNodes(r.GetNodes(), func(node *devnet.Node) {
			if !slices.Contains(r.GetNodes(network.RoleRegistry)[2:], node) {
				r.deleteCountersignatures(node)
			}
		})
		wait.Until(t, wait.NewCheck("the anchor", func() bool {
			actual, isMarked := r.openAnchor(r.gateways[0], expected.Round)
			require.False(t, isMarked)
			return actual != nil && assert.Equal(t, expected.BidSet, actual.BidSet)
		}))
	}
}

// The gateways lose their saved anchors too.
func TestCrashThatLosesEveryCopyOfAnAnchorLeavesItsRoundUndecided(t *testing.T) {
	t.Parallel()
	r := newRun(t, startCluster(t, 3), "", 1)
	var lost *proof.Anchor
	// On a slow machine the anchor can be committed before the gateways are killed.
	wait.Until(t, wait.NewCheck("a lost anchor", func() bool {
		lost = r.anchorRoundWithout(2)
		r.restartNodes(r.GetNodes(), r.deleteCountersignatures)
		return r.openRound(r.gateways[0], lost.Round).Anchor == nil
	}))
	r.restoreLostAnchor(lost)
}

// To the registry nodes this looks like a crash just before the round's offer.
func TestRestoredRegistryDoesNotDenyAnAnchorThatACrashHasLost(t *testing.T) {
	t.Parallel()
	r := newRun(t, startCluster(t, 3), "", 1)
	r.findConsecutiveAnchors(r.gateways[0])
	backupPaths := map[*devnet.Node]string{}
	r.restartNodes(r.GetNodes(network.RoleRegistry), func(node *devnet.Node) {
		backupPaths[node] = t.TempDir()
		require.NoError(t, os.CopyFS(backupPaths[node], os.DirFS(filepath.Join(node.Config.DataDirectory, registry.AnchorSubdirectory))))
	})
	lost := r.anchorRoundWithout(2)
	r.restartNodes(r.GetNodes(), func(node *devnet.Node) {
		if r.deleteCountersignatures(node); node.Role == network.RoleRegistry {
			require.NoError(t, os.CopyFS(filepath.Join(node.Config.DataDirectory, registry.AnchorSubdirectory), os.DirFS(backupPaths[node])))
		}
	})
	r.openRound(r.gateways[0], r.Genesis.GetDueRound(time.Now().Add(6*time.Second)))
	for _, gateway := range r.gateways {
		require.NotEqual(t, proof.Unanchored, r.openRound(gateway, lost.Round).AnchorStatus, gateway.Name)
	}
}

func (r *run) findConsecutiveAnchors(gateway *devnet.Node) (first, second *proof.Anchor) {
	wait.Until(r, wait.NewCheck("an anchor that follows another", func() bool {
		round, err := r.client.FindRoundAfter(r.ctx, 1)
		require.NoError(r, err)
		first, _ = r.openAnchor(gateway, round)
		second, _ = r.openAnchor(gateway, round+1)
		return first != nil && second != nil
	}))
	r.openAnchor(gateway, second.Round+20)
	return first, second
}

// stopAndEraseAnchors zeroes the archive from the first signature of first through that of last.
func (r *run) stopAndEraseAnchors(gateway *devnet.Node, first, last *proof.Anchor) {
	gateway.Stop()
	path := filepath.Join(gateway.Config.DataDirectory, segment.GetArchiveID(first.Round).String())
	data, err := os.ReadFile(path)
	require.NoError(r, err)
	start, lastStart := bytes.Index(data, first.Signatures[0].Signature[:]), bytes.Index(data, last.Signatures[0].Signature[:])
	require.GreaterOrEqual(r, min(start, lastStart), 0)
	clear(data[min(start, lastStart) : max(start, lastStart)+len(network.Signature{})])
	require.NoError(r, os.WriteFile(path, data, 0o600))
}

// A gap of two anchors has room for a settlement, so only the registry can show that their rounds are empty.
func TestSalvageRestoresTheAnchorsOfEmptyRounds(t *testing.T) {
	t.Parallel()
	r := newRun(t, startCluster(t, 1), "", 1)
	gateway := r.gateways[0]
	first, second := r.findConsecutiveAnchors(gateway)
	r.stopAndEraseAnchors(gateway, first, second)
	require.NoError(t, gateway.Start())
	for _, expected := range []*proof.Anchor{first, second} {
		wait.Until(t, wait.NewCheck("the anchor", func() bool {
			actual, isMarked := r.openAnchor(gateway, expected.Round)
			require.False(t, isMarked)
			return actual != nil && assert.Equal(t, expected, actual)
		}))
	}
}

func TestSalvageKeepsAnAnchorOrLeavesItsRoundUndecided(t *testing.T) {
	t.Parallel()
	for name, isForgotten := range map[string]bool{"remembered": false, "forgotten": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRun(t, startCluster(t, 1), "", 1)
			gateway := r.gateways[0]
			_, expected := r.findConsecutiveAnchors(gateway)
			r.stopAndEraseAnchors(gateway, expected, expected)
			if isForgotten {
				r.restartNodes(r.GetNodes(network.RoleRegistry), r.deleteCountersignatures)
			}
			require.NoError(t, gateway.Start())
			if isForgotten {
				r.restoreLostAnchor(expected)
			}
			wait.Until(t, wait.NewCheck("the anchor", func() bool {
				actual, _ := r.openAnchor(gateway, expected.Round)
				return actual != nil && assert.Equal(t, expected, actual)
			}))
			require.Empty(t, r.fetchAnswers(gateway, r.client).IncompleteRounds)
		})
	}
}

func TestSalvageRestoresAnAnchorFromTheRegistrysArchive(t *testing.T) {
	t.Parallel()
	r := newRun(t, devnettest.Start(t, devnet.Options{KeyperCount: 1, RegistryCount: 3, GatewayCount: 1, EpochDuration: time.Hour}), "", 1)
	gateway, registries := r.gateways[0], r.GetNodes(network.RoleRegistry)
	_, expected := r.findConsecutiveAnchors(gateway)
	r.openAnchor(gateway, expected.Round+74)
	r.stopAndEraseAnchors(gateway, expected, expected)
	r.restartNodes(registries[:1], r.wipeDisk)
	require.NoError(t, gateway.Start())
	wait.Until(t, wait.NewCheck("the anchor", func() bool {
		actual, isMarked := r.openAnchor(gateway, expected.Round)
		require.False(t, isMarked)
		return actual != nil && assert.Equal(t, expected, actual)
	}))
}
