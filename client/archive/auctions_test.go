package archive

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	rules "github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction/auctiontest"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// exportAuctionEntry returns a locked auction of log, which has one closing round and no bids.
func (f *fixture) exportAuctionEntry(log *auctiontest.Log, name string) *entry {
	state := log.FindAuction(name)
	var records [][]byte
	for _, index := range state.RecordIndexes {
		records = append(records, log.Records[index-1].MakeExcerpt(state.Number).Encode())
	}
	sign := func(key *network.G2) network.G2 {
		return log.Key.Sign(threshold.HashAll(state.Lock.NewPreimage(f.Chain.ID, key))[0]).Bytes()
	}
	release := network.Release{Round: network.Round(state.Lock.Number), Epoch: state.Lock.Epoch, Key: sign(nil)}
	release.Signature = sign(&release.Key)
	built, heldAt := proof.AuctionProof{Sharing: log.Key.Verified.EndorsedEpoch, Release: release}, f.Genesis.GetTriggerTime(state.GetOpeningRound())
	for index, keyper := range f.Keypers[:f.Genesis.Roster.Threshold] {
		attestation := network.Attest(keyper.Key, network.KeyperIndex(index), rules.ComputeAttestationID(f.Chain.ID), &release, uint64(heldAt.UnixMilli()))
		built.Attestations = append(built.Attestations, attestation)
	}
	opened := requireValue(requireValue(proof.VerifyAuction(f.Chain, name, records)).AddProof(f.Chain, built))
	set, key := proof.ComputeBidSet(state.ClosingRounds[0], nil), f.Gateways[0].Key
	export := proof.RoundExport{Chain: f.Chain, Entry: f.GetEntry(set.Round), BidSet: proof.SignBidSet(set, key, opened.Identity, 0), Root: set.GetRoot()}
	export.Root.Sign(key, opened.Identity, 0)
	exported := &entry{Kind: kindAuction, Round: opened.OpeningRound, auction: opened}
	require.NoError(f.t, exported.readExport(func(output io.Writer) error {
		return proof.ExportAuction(output, f.Chain.ID, opened, []proof.RoundExport{export})
	}, nil))
	return exported
}

func TestVerifyFindsAnOmittedOrRepeatedAuction(t *testing.T) {
	const openingRound = 20
	f := newFixture(t, false)
	log := auctiontest.New(t, f.Network)
	log.CommitCommands(2, log.NewCreate("first", 7, openingRound), log.NewCreate("second", 7, openingRound), log.NewCreate("third", 7, openingRound))
	log.CommitLocks(openingRound)
	auctions := map[string]*entry{}
	for _, name := range []string{"first", "second", "third"} {
		auctions[name] = f.exportAuctionEntry(log, name)
	}
	verifyAuctions := func(names ...string) error {
		store, added := f.store.cloneStore(), roundEntries{round: f.exportEntry(openingRound)}
		for _, name := range names {
			added.auctions = append(added.auctions, auctions[name])
		}
		writer := requireValue(Create(t.Context(), store, openingRound, f.options))
		require.NoError(t, writer.addRound(t.Context(), added))
		require.NoError(t, writer.Flush(t.Context()))
		_, err := f.verifyStore(store, VerifyOptions{})
		return err
	}
	require.NoError(t, verifyAuctions("first", "third", "second"))
	require.NoError(t, verifyAuctions("second", "third"), "an archive can start after any auction")
	require.ErrorContains(t, verifyAuctions("first", "third"), `lacks 1 auctions that opened between "first" and "third"`)
	require.ErrorContains(t, verifyAuctions("first", "second", "second"), `has auction "second" twice`)

	f.CreateMarket("power", f.NewNode(network.RoleGateway, 10))
	require.NoError(t, verifyAuctions("first", "third"), "the other lock may be another market's")
}
