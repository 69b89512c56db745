package proof

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	rules "github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction/auctiontest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// tender is the auction "bridge", which closed at auditedRound, was postponed to close at round 9, and opened at round 30.
// It shares its network with a round that has the number of its first close, and with the cancelled auction "tunnel".
type tender struct {
	*auction
	log    *auctiontest.Log
	opened *Auction
	// sets holds the bids of each closing round.
	sets [][]*bid.Sealed
}

func newTender(t testing.TB) *tender {
	f := &tender{auction: newAuction(t, 2)}
	f.log = auctiontest.New(t, f.Network)
	f.log.CommitCommands(2, f.log.NewCreate("tunnel", 50, 50), f.log.NewCreate("bridge", auditedRound, 20))
	f.log.CommitCommands(3, f.log.NewChange("bridge", rules.ActionPostpone, 9, 30), f.log.NewChange("tunnel", rules.ActionCancel, 0, 0))
	f.log.CommitLocks(20)
	locked := f.verifyHistory("bridge")
	f.opened = requireValue(locked.AddProof(f.Chain, f.buildProof(rules.ComputeAttestationID(f.Chain.ID))))
	for _, closingRound := range locked.ClosingRounds {
		sealer := requireValue(bid.NewSealer(requireValue(locked.GetTarget(f.Chain.ID, closingRound))))
		var bids []*bid.Sealed
		for index := range 2 {
			payload := fmt.Sprint("offer ", closingRound, index)
			bids = append(bids, requireValue(sealer.Encapsulate(f.DeriveKey(payload)).Seal(bid.NewID(), []byte(payload))))
		}
		f.sets = append(f.sets, bids)
	}
	return f
}

func (f *tender) listRecords(name string) (records [][]byte) {
	state := f.log.FindAuction(name)
	for _, index := range state.RecordIndexes {
		records = append(records, f.log.Records[index-1].MakeExcerpt(state.Number).Encode())
	}
	return records
}

func (f *tender) verifyHistory(name string) *Auction {
	return requireValue(VerifyAuction(f.Chain, name, f.listRecords(name)))
}

// buildProof has keyper i attest 10i ms after the trigger time.
func (f *tender) buildProof(attestationID network.Hash) AuctionProof {
	lock := f.log.FindAuction("bridge").Lock
	sign := func(key *network.G2) network.G2 {
		return f.log.Key.Sign(threshold.HashAll(lock.NewPreimage(f.Chain.ID, key))[0]).Bytes()
	}
	built := AuctionProof{Sharing: f.log.Key.Verified.EndorsedEpoch, Release: network.Release{Round: 1, Epoch: lock.Epoch, Key: sign(nil)}}
	built.Release.Signature = sign(&built.Release.Key)
	for index, keyper := range f.Keypers[:f.Genesis.Roster.Threshold] {
		heldAtMillis := uint64(f.Genesis.GetTriggerTime(30).UnixMilli()) + 10*uint64(index)
		built.Attestations = append(built.Attestations, network.Attest(keyper.Key, network.KeyperIndex(index), attestationID, &built.Release, heldAtMillis))
	}
	return built
}

// signSet returns the export of bids, with signatures under signingID. The registry anchors anchoredBids.
func (f *tender) signSet(signingID network.Hash, bids, anchoredBids []*bid.Sealed) RoundExport {
	round := bids[0].Round
	set, anchor := ComputeBidSet(round, listHashes(bids)), &Anchor{BidSet: ComputeBidSet(round, listHashes(anchoredBids))}
	for index, registry := range f.Registries[:4] {
		anchor.Signatures = append(anchor.Signatures, network.Vote{Index: uint16(index), Signature: network.Sign(registry.Key, anchor.ComputeAnchorDigest(signingID))})
	}
	root := set.GetRoot()
	root.Sign(f.Gateways[0].Key, signingID, 0)
	return RoundExport{
		Chain: f.Chain, Entry: f.GetEntry(round), Proof: Proof{Anchor: anchor}, BidSet: SignBidSet(set, f.Gateways[0].Key, signingID, 0), Root: root,
		GetBid: func(index int) (*bid.Sealed, error) { return bids[index], nil },
	}
}

func (f *tender) signSets() (sets []RoundExport) {
	for _, bids := range f.sets {
		sets = append(sets, f.signSet(f.opened.Identity, bids, bids))
	}
	return sets
}

func (f *tender) exportSets(t testing.TB, sets ...RoundExport) string {
	var output bytes.Buffer
	require.NoError(t, ExportAuction(&output, f.Chain.ID, f.opened, sets))
	return output.String()
}

func (f *tender) auditExport(t testing.TB, export string) (audit *AuctionAudit, payloads []string, err error) {
	audit, err = AuditAuction(t.Context(), network.NewChain(f.Genesis), strings.NewReader(export), func(audited AuditedBid) error {
		payloads = append(payloads, string(audited.Payload))
		return nil
	})
	return audit, payloads, err
}

func (f *tender) signAuctionReceipt(sealed *bid.Sealed) *Receipt {
	receipt := NewReceipt(sealed)
	receipt.Sign(f.Gateways[0].Key, f.opened.Identity, 0)
	receipt.AuctionIdentity = f.opened.Identity
	return &receipt
}

func TestAuctionExportShowsTheChangesEveryBidAndTheOpeningTime(t *testing.T) {
	f := newTender(t)
	audit, payloads, err := f.auditExport(t, f.exportSets(t, f.signSets()...))
	require.NoError(t, err)
	require.Equal(t, []string{"offer 7 0", "offer 7 1", "offer 9 0", "offer 9 1"}, payloads)
	require.Equal(t, []AuctionChange{{"create", 2, 7, 20}, {"postpone", 3, 9, 30}}, audit.Auction.Changes)
	require.Equal(t, f.Genesis.GetTriggerTime(30).UnixMilli()+10, audit.Auction.OpenedAt.UnixMilli())
	require.Equal(t, Anchored, audit.GetAnchorStatus())
	require.True(t, requireValue(audit.CheckReceipt(f.signAuctionReceipt(f.sets[1][0]))))
	_, err = audit.CheckReceipt(f.signReceipt(f.bids[0]))
	require.ErrorContains(t, err, `is not for auction "bridge"`)

	sets := f.signSets()
	sets[0].Proof.Anchor = nil
	audit, _, err = f.auditExport(t, f.exportSets(t, sets...))
	require.NoError(t, err)
	require.Equal(t, Undecided, audit.GetAnchorStatus())
}

func TestAuctionExportMustHaveExactlyTheAnchoredSetsOfItsLock(t *testing.T) {
	f := newTender(t)
	sets, identity := f.signSets(), f.opened.Identity
	whole := f.exportSets(t, sets...)
	lines := strings.SplitAfter(whole, "\n")
	for expected, export := range map[string]string{
		"expected closing round 9":                    f.exportSets(t, sets[0]),
		"has the bid set of round 9, expected":        f.exportSets(t, sets[1], sets[0]),
		"has only the closing rounds [7 9]":           f.exportSets(t, sets[0], sets[1], sets[1]),
		"has 1 bids, but the anchor states 2":         f.exportSets(t, f.signSet(identity, f.sets[0][:1], f.sets[0]), sets[1]),
		"bid set of round 7: invalid signature":       f.exportSets(t, f.signSet(f.Chain.ID, f.sets[0], f.sets[0]), sets[1]),
		"bid at index 0":                              f.exportSets(t, f.signSet(identity, f.bids, f.bids), sets[1]),
		"the export was altered: round 7 has 1 bids":  strings.Join(slices.Delete(slices.Clone(lines), 2, 3), ""),
		`field "opening_round" is "20"`:               strings.Replace(whole, `"closing_rounds":[7,9],"opening_round":30`, `"closing_rounds":[7,9],"opening_round":20`, 1),
		"expected the export of an auction: a line w": lines[0] + lines[2],
	} {
		_, _, err := f.auditExport(t, export)
		require.ErrorContains(t, err, expected)
	}
}

func TestAuctionProofNeedsItsOwnDomains(t *testing.T) {
	f := newTender(t)
	locked := f.verifyHistory("bridge")
	_, err := locked.AddProof(f.Chain, f.buildProof(f.Chain.ID))
	require.ErrorContains(t, err, "invalid attestation")
	otherSharing := *f.opened.Proof
	otherSharing.Sharing = f.GetEpoch(1).Verified.EndorsedEpoch
	_, err = locked.AddProof(f.Chain, otherSharing)
	require.ErrorContains(t, err, "is locked with the sharing")
	roundSignature := f.opened.Proof.Release
	roundSignature.Signature = f.log.Key.Sign(threshold.HashRelease(f.Chain.ComputeReleaseDigest(roundSignature.Epoch, 1, roundSignature.Key))).Bytes()
	require.ErrorContains(t, locked.VerifyRelease(f.Chain.ID, &roundSignature), "signature is invalid")
	_, err = f.verifyHistory("tunnel").AddProof(f.Chain, *f.opened.Proof)
	require.ErrorContains(t, err, "is cancelled, so it has no release")
}

func TestSavedAuctionIsVerifiedFieldByField(t *testing.T) {
	f := newTender(t)
	saved := encodeJSON(f.verifyHistory("tunnel"))
	findings, err := f.verifyText(t, saved)
	require.NoError(t, err)
	require.Equal(t, FindingAuction, findings[0].Kind)
	require.Equal(t, AuctionCancelled, findings[0].Auction.Status)

	for field, edit := range map[string][2]string{
		"status":    {`"status":"cancelled"`, `"status":"locked"`},
		"terms":     {`"cancel":true`, `"cancel":false`},
		"changes":   {`"recorded_round":3`, `"recorded_round":2`},
		"opened_at": {`"public_key"`, `"opened_at":"2030-01-01T00:00:00Z","public_key"`},
	} {
		_, err := f.verifyText(t, strings.Replace(saved, edit[0], edit[1], 1))
		require.ErrorContains(t, err, fmt.Sprintf("field %q is", field))
	}
	records := f.listRecords("bridge")
	_, err = VerifyAuction(f.Chain, "bridge", [][]byte{records[0], records[2]})
	require.ErrorContains(t, err, "does not match version 1")
}

func TestEvidenceDoesNotMixAClosingRoundWithTheRoundOfThatNumber(t *testing.T) {
	f := newTender(t)
	receipt, roundExport := f.signAuctionReceipt(f.sets[0][0]), f.exportBids(t, f.bids, f.anchor)
	require.NoError(t, f.verifyTogether(t, encodeJSON(receipt), encodeJSON(f.signReceipt(f.bids[0])), roundExport, f.exportSets(t, f.signSets()...)))
	audit, _, err := f.auditText(t, roundExport)
	require.NoError(t, err)
	_, err = audit.CheckReceipt(receipt)
	require.ErrorContains(t, err, "auction_identity differs")

	// The round's proof of absence would otherwise convict the gateway of dropping the auction's bid.
	absence := f.proveFirstBid(f.bids[:1], nil)
	absence.BidHash = network.Hash{}
	for _, evidence := range []BidEvidence{{Receipt: receipt, Inclusion: absence}, {Sealed: f.sets[0][0].Bytes(), Inclusion: absence}} {
		_, err = evidence.Verify(f.Chain)
		require.ErrorContains(t, err, "about the")
	}

	withoutFirstBid := f.signSet(f.opened.Identity, f.sets[0][1:], f.sets[0][1:])
	err = f.verifyTogether(t, encodeJSON(receipt), f.exportSets(t, withoutFirstBid, f.signSets()[1]))
	require.ErrorContains(t, err, "lacks the acknowledged bid")
}

func TestKeptBidOpensWithItsAuction(t *testing.T) {
	f := newTender(t)
	sealed := f.sets[1][1]
	findings, err := f.verifyText(t, encodeJSON(BidEvidence{Receipt: f.signAuctionReceipt(sealed), Sealed: sealed.Bytes(), Auction: f.opened}))
	require.NoError(t, err)
	require.Equal(t, "offer 9 1", string(*findings[0].Payload))
	_, err = f.verifyText(t, encodeJSON(BidEvidence{Receipt: f.signAuctionReceipt(sealed), Auction: f.verifyHistory("tunnel")}))
	require.ErrorContains(t, err, "not all about the same auction")
}

func TestKeptBidOpensWithTheReleaseOfItsAuctionAlone(t *testing.T) {
	f := newTender(t)
	evidence := BidEvidence{Sealed: f.sets[1][1].Bytes(), Auction: f.verifyHistory("bridge"), Release: &f.opened.Proof.Release}
	findings, err := f.verifyText(t, encodeJSON(evidence))
	require.NoError(t, err)
	require.Equal(t, "offer 9 1", string(*findings[0].Payload))
	evidence.Release.Key = evidence.Release.Signature
	_, err = f.verifyText(t, encodeJSON(evidence))
	require.ErrorContains(t, err, `release of auction "bridge"`)
}

func FuzzAuditAuction(fuzz *testing.F) {
	f := newTender(fuzz)
	fuzz.Add(f.exportSets(fuzz, f.signSets()...))
	fuzz.Fuzz(func(t *testing.T, export string) {
		if _, payloads, err := f.auditExport(t, export); err == nil {
			require.Len(t, payloads, 4)
		}
	})
}
