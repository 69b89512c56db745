package cli_test

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// Registry nodes countersign a root without seeing whether its leaves are sorted.
func TestAnchorOfAnUnsortedTreeProvesNoAbsence(t *testing.T) {
	n, directory := networktest.New(t, networktest.Options{}), t.TempDir()
	saveJSON := func(name string, value any) string {
		data, err := json.Marshal(value)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), data, 0o600))
		return filepath.Join(directory, name)
	}
	networkPath := saveJSON("network.json", n.Genesis)
	first, second := network.Hash{2}, network.Hash{1}
	secondLeaf := tlog.RecordHash(second[:])
	set := proof.BidSet{Round: 7, BidCount: 2, Root: network.Hash(tlog.NodeHash(tlog.RecordHash(first[:]), secondLeaf))}
	absence := proof.Inclusion{
		BidHash: second, Root: set.GetRoot(), Leaves: []proof.Leaf{{BidHash: first, Path: []network.Hash{network.Hash(secondLeaf)}}},
		Anchor:   &proof.Anchor{BidSet: set, Signatures: networktest.SignVotes(n.Registries, len(n.Registries), set.ComputeAnchorDigest(n.Chain.ID))},
		Schedule: proof.NewScheduleRecords(n.Chain, n.GetEntry(7)),
	}
	absence.Root.Sign(n.Gateways[0].Key, n.Chain.ID, 0)
	verify := func(flags ...string) error {
		arguments := append([]string{"verify", saveJSON("absence.json", absence), "--network", networkPath}, flags...)
		return devnettest.RunCommandInProcess(t.Context(), "", io.Discard, arguments...)
	}
	require.ErrorContains(t, verify(), "sorted")
	require.ErrorContains(t, verify("--require-anchor"), "sorted")
	require.NoError(t, verify("--assume-sorted-leaves"), "as the gateway's statement")
	require.Error(t, verify("--assume-sorted-leaves", "--require-anchor"))
	absence.BidHashes = []network.Hash{first, second}
	require.ErrorContains(t, verify(), "bid_hashes")
	require.ErrorContains(t, verify("--assume-sorted-leaves"), "bid_hashes")

	sorted := proof.NewBidTree(absence.BidHashes)
	set = sorted.ComputeBidSet(7)
	absence.BidHash, absence.Root, absence.Leaves, absence.BidHashes = network.Hash{3}, set.GetRoot(), sorted.Prove(network.Hash{3}), sorted.ListHashes(0, 2)
	absence.Root.Sign(n.Gateways[0].Key, n.Chain.ID, 0)
	absence.Anchor = &proof.Anchor{BidSet: set, Signatures: networktest.SignVotes(n.Registries, len(n.Registries), set.ComputeAnchorDigest(n.Chain.ID))}
	require.NoError(t, verify("--require-anchor"))
}

func TestBidInclusionSavesTheHashesThatProveAnAbsence(t *testing.T) {
	t.Parallel()
	ctx := devnettest.NewContext(t)
	cluster := devnettest.Start(t, devnet.Options{Command: []string{"tuvalo"}, KeyperCount: 1, RegistryCount: 1, GatewayCount: 1})
	connection, _ := devnettest.Connect(t, cluster)
	var evidence, anchored []byte
	// On a busy machine a bid or a close can be late.
	wait.Until(t, func() error {
		round, err := connection.FindRoundAfter(ctx, 10)
		for index := 0; index < 3 && err == nil; index++ {
			var sealed *bid.Sealed
			if sealed, err = connection.Seal(ctx, cluster.TraderKey, round, nil); err == nil {
				_, err = connection.Submit(ctx, sealed)
			}
		}
		if err == nil {
			line := fmt.Sprintf("bid inclusion %d %s --json", round, network.Hash{1})
			if anchored, err = devnettest.RunCommand(newClusterCommand(t, cluster, line+" --require-anchor"), ""); err == nil {
				evidence, err = devnettest.RunCommand(newClusterCommand(t, cluster, line), "")
			}
		}
		return err
	})
	_, err := devnettest.RunCommand(newClusterCommand(t, cluster, "verify -"), string(evidence))
	require.NoError(t, err)
	require.Contains(t, string(evidence), "bid_hashes")
	_, err = devnettest.RunCommand(newClusterCommand(t, cluster, "verify - --require-anchor"), string(anchored))
	require.NoError(t, err)
}
