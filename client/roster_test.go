package client_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// releaseDeadline is the promised limit on a release's lateness.
const releaseDeadline = 3 * time.Second

// The load's client holds only the genesis. Afterwards, most of the genesis
// keypers, one registry node and one gateway are gone.
func TestRosterChangeUnderLoadHasNoLateRound(t *testing.T) {
	cluster := devnettest.Start(t, devnet.Options{EpochDuration: 2 * time.Second})
	operator, _ := devnettest.Connect(t, cluster)
	ctx, load := devnettest.NewContext(t), startLoad(t, cluster)
	first, err := operator.FindRoundAfter(ctx, 3)
	require.NoError(t, err)

	keypers := cluster.GetNodes(network.RoleKeyper)
	retired := slices.Concat(keypers[:3], cluster.GetNodes(network.RoleRegistry)[:1], cluster.GetNodes(network.RoleGateway)[:1])
	var removed []string
	var added []descriptor.Descriptor
	for _, old := range retired {
		successor, err := cluster.AddNode(old.Role, old.Name+"-new", false)
		require.NoError(t, err)
		require.NoError(t, successor.Start())
		removed, added = append(removed, old.Name), append(added, successor.Descriptor)
	}
	next, err := descriptor.DeriveRoster(operator.GetChain(), removed, added, 0)
	require.NoError(t, err)
	approvers := []ed25519.PrivateKey{cluster.ExchangeKey}
	for _, keyper := range keypers[:cluster.Genesis.Roster.Threshold] {
		keys, err := keystore.Load(keyper.Config.KeyDirectory)
		require.NoError(t, err)
		approvers = append(approvers, keys.Identity)
	}
	for index, key := range approvers {
		proposal, err := operator.ApproveRoster(ctx, key, next)
		require.NoError(t, err)
		if proposal.Committed != (index == len(approvers)-1) {
			t.Fatalf("after %d of %d approvals, committed is %t", index+1, len(approvers), proposal.Committed)
		}
	}

	for release, err := range operator.WatchReleases(ctx, 0) {
		require.NoError(t, err)
		entry, err := operator.GetScheduleEntry(ctx, release.Round)
		require.NoError(t, err)
		if entry.Epoch.Roster.Version == 1 {
			break
		}
	}
	wait.Until(t, func() error {
		for _, report := range operator.GetStatus(ctx) {
			if report.Err != nil {
				return report.Err
			}
			if problems := report.Status.GetProblems(); len(problems) > 0 {
				return fmt.Errorf("%s is not ready: %q", report.Member.Name, problems)
			}
		}
		return nil
	})
	load.waitForProgress()
	for _, old := range retired {
		old.Stop()
	}
	load.waitForProgress()
	load.finish()

	newcomer, _ := devnettest.Connect(t, cluster)
	for round := first; round <= load.lastBidRound; round++ {
		verified, err := newcomer.GetProof(ctx, round)
		require.NoError(t, err)
		if lateness := verified.Opening.OpenedAt.Sub(verified.Opening.TriggerTime); lateness > releaseDeadline {
			t.Errorf("round %d opened %s after its trigger time", round, lateness)
		}
	}
}
