package auction_test

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction/auctiontest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// TestVectors pins the encoding and the digests, which the TypeScript SDK verifies too. The lock is made during a handover.
func TestVectors(t *testing.T) {
	log := auctiontest.New(t, networktest.New(t, networktest.Options{}))
	tender := log.NewCreate("tender", 20, 30)
	tender.Terms.AfterClose = auction.MayHalt
	log.CommitCommands(2, tender, log.NewCreate("dropped", 20, 300))
	log.CommitCommands(3, log.NewChange("tender", auction.ActionPostpone, 40, 50), log.NewChange("dropped", auction.ActionCancel, 0, 0))
	log.CommitCommands(4, log.NewChange("tender", auction.ActionHalt, 0, 0))
	log.CommitCommands(5, log.NewChange("tender", auction.ActionResume, 40, 60))
	change := log.ChangeRoster(3, append(log.Keypers[1:], log.NewNode(network.RoleKeyper, 4)), log.Registries, log.Gateways)
	log.CommitSharing(6, log.GetEpoch(auction.FirstEpoch+1))
	log.CommitLocks(50)

	vectors := map[string]any{"genesis": log.Genesis, "roster_change": change}
	for _, name := range []string{"tender", "dropped"} {
		current := log.FindAuction(name)
		var excerpts []*auction.Certificate
		var encoded []string
		for _, index := range current.RecordIndexes {
			excerpt := log.Records[index-1].MakeExcerpt(current.Number)
			excerpts, encoded = append(excerpts, excerpt), append(encoded, hex.EncodeToString(excerpt.Encode()))
		}
		_, err := auction.VerifyHistory(log.Chain, name, excerpts)
		require.NoError(t, err)
		vectors[name] = map[string]any{"identity": current.Identity, "public_key": current.PublicKey, "excerpts": encoded}
	}
	// The lock's record again, as if the old committee had been lost.
	substituted := log.Records[len(log.Records)-1].MakeExcerpt(log.FindAuction("tender").Number)
	substituted.CommitteeVotes, substituted.SuccessorVotes, substituted.Substitute = substituted.SuccessorVotes, nil, signTakeover(log, 3)
	require.NoError(t, substituted.VerifyFinal(log.Chain))
	vectors["substituted_lock"] = hex.EncodeToString(substituted.Encode())
	log.CheckVectors("../../../testdata/vectors/auction_records.json", vectors)
}
