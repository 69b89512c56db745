package client_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// A mockCheck makes a call and fails unless the result is the correct one.
type mockCheck func(ctx context.Context, m *mockNetwork) error

func expectEqual(err error, actual, expected any) error {
	if err == nil && !reflect.DeepEqual(actual, expected) {
		return fmt.Errorf("result is %+v, expected %+v", actual, expected)
	}
	return err
}

func checkEntry(ctx context.Context, m *mockNetwork) error {
	entry, err := m.client.GetScheduleEntry(ctx, 2)
	return expectEqual(err, entry, m.GetEntry(2))
}

func checkRelease(ctx context.Context, m *mockNetwork) error {
	release, err := m.client.GetRelease(ctx, 2)
	return expectEqual(err, release, m.ComputeRelease(2))
}

func checkLatest(ctx context.Context, m *mockNetwork) error {
	release, err := m.client.GetLatestRelease(ctx)
	return expectEqual(err, release, m.ComputeRelease(7))
}

func checkWatch(ctx context.Context, m *mockNetwork) error {
	expected := network.Round(1)
	for release, err := range m.client.WatchReleases(ctx, 1) {
		if err := expectEqual(err, release, m.ComputeRelease(expected)); err != nil || expected == mockLastRound {
			return err
		}
		expected++
	}
	return errors.New("the sequence ended without an error")
}

func checkSubmit(ctx context.Context, m *mockNetwork) error {
	sealed, err := m.client.Seal(ctx, m.trader, 9, []byte("1250"))
	if err != nil {
		return err
	}
	receipt, err := m.client.Submit(ctx, sealed)
	if err != nil {
		return err
	}
	for _, request := range m.getRequests() {
		if len(request) != 1 || !bytes.Equal(request[0], sealed.Bytes()) {
			return errors.New("a retry sent other bytes")
		}
	}
	return receipt.VerifyBid(m.Chain, sealed)
}

func checkOpen(ctx context.Context, m *mockNetwork) error {
	opened, err := m.exchange.OpenRound(ctx, 2)
	if err != nil {
		return err
	}
	return errors.Join(expectEqual(nil, opened.Bids, m.getMockBids()), expectEqual(nil, opened.Release, m.ComputeRelease(2)),
		opened.BidSet.Verify(m.Chain), expectEqual(nil, opened.Anchor == nil, true),
		expectEqual(opened.Root.Verify(m.Chain), opened.Root.Round, network.Round(2)))
}

func checkInclusion(ctx context.Context, m *mockNetwork) error {
	included, _, err := m.client.CheckInclusion(ctx, 2, m.getMockBids()[4].Hash)
	return expectEqual(err, included, true)
}

func checkExport(ctx context.Context, m *mockNetwork) error {
	var file bytes.Buffer
	expected := proof.Range{First: 3, Last: 8}
	if err := m.client.ExportProofs(ctx, &file, expected, client.ExportOptions{}); err != nil {
		return err
	}
	rounds, err := proof.VerifyFile(ctx, m.Genesis, &file, func(*proof.Opening, proof.Progress) error { return nil })
	return expectEqual(err, rounds, expected)
}

func checkRoundAfter(ctx context.Context, m *mockNetwork) error {
	round, err := m.client.FindRoundAfter(ctx, 2)
	return expectEqual(err, round, network.Round(9))
}

// TestWrongAnswersAreNotReturned makes the first answers wrong or withholds them,
// and expects the right result from the later ones.
func TestWrongAnswersAreNotReturned(t *testing.T) {
	type (
		assignment = *tuvalov1.GetAssignmentResponse
		release    = *tuvalov1.GetRoundResponse
		releases   = *tuvalov1.WatchRoundsResponse
		verdicts   = *tuvalov1.SubmitBidsResponse
		status     = *tuvalov1.WatchOpeningResponse
		summary    = *tuvalov1.RoundSummary
		sealedBids = *tuvalov1.GetSealedBidsResponse
		proofs     = *tuvalov1.GetProofsResponse
	)
	swapBids := func(a sealedBids) {
		size := a.Sizes[0]
		a.SealedBids = bytes.Join([][]byte{a.SealedBids[size : 2*size], a.SealedBids[:size], a.SealedBids[2*size:]}, nil)
	}
	resignReceipt := func(edit func(*proof.Receipt)) mockFault {
		return editAnswer(func(m *mockNetwork, a verdicts) {
			receipt := new(convert.Reader).ReadReceipt(a.Verdicts[0].GetReceipt())
			edit(&receipt)
			a.Verdicts[0] = m.signReceipt(m.Gateways[0].Key, receipt)
		})
	}
	for name, test := range map[string]struct {
		check mockCheck
		fault mockFault
	}{
		"substituted public key":  {checkEntry, editAnswer(func(m *mockNetwork, a assignment) { a.Epoch.PublicKey = encodeEntry(m.GetEntry(6)).Epoch.PublicKey })},
		"epoch of other rounds":   {checkEntry, editAnswer(func(m *mockNetwork, a assignment) { a.Epoch = encodeEntry(m.GetEntry(6)).Epoch })},
		"entry of other rounds":   {checkEntry, editAnswer(func(m *mockNetwork, a assignment) { proto.Reset(a); proto.Merge(a, encodeEntry(m.GetEntry(6))) })},
		"registry minority":       {checkEntry, editAnswer(func(_ *mockNetwork, a assignment) { a.Assignment.Signatures = a.Assignment.Signatures[:1] })},
		"unknown roster":          {checkEntry, editAnswer(func(_ *mockNetwork, a assignment) { a.Epoch.RosterVersion = 9 })},
		"withheld assignment":     {checkEntry, withholdAnswer[assignment]},
		"stale trigger":           {checkRoundAfter, editAnswer(func(_ *mockNetwork, a *tuvalov1.GetStatusResponse) { a.Status.TriggeredRound = 1 })},
		"extreme trigger":         {checkRoundAfter, editAnswer(func(_ *mockNetwork, a *tuvalov1.GetStatusResponse) { a.Status.TriggeredRound = math.MaxUint64 })},
		"wrong key":               {checkRelease, editAnswer(func(_ *mockNetwork, a release) { a.Release.Key = a.Release.Signature })},
		"release of other round":  {checkRelease, editAnswer(func(m *mockNetwork, a release) { a.Release = convert.EncodeRelease(m.ComputeRelease(3)) })},
		"missing release":         {checkRelease, editAnswer(func(_ *mockNetwork, a release) { a.Release = nil })},
		"withheld release":        {checkRelease, withholdAnswer[release]},
		"stale latest":            {checkLatest, editAnswer(func(m *mockNetwork, a release) { a.Release = convert.EncodeRelease(m.ComputeRelease(3)) })},
		"unscheduled latest":      {checkLatest, editAnswer(func(_ *mockNetwork, a release) { a.Release.Round = 99 })},
		"hole in stream":          {checkWatch, editAnswer(func(_ *mockNetwork, a releases) { a.Releases = a.Releases[1:] })},
		"wrong key in stream":     {checkWatch, editAnswer(func(_ *mockNetwork, a releases) { a.Releases[0].Key = a.Releases[0].Signature })},
		"stalled streams":         {checkWatch, withholdAnswer[releases]},
		"unsigned receipt":        {checkSubmit, editAnswer(func(_ *mockNetwork, a verdicts) { a.Verdicts[0].GetReceipt().Signature[0] ^= 1 })},
		"receipt of other bytes":  {checkSubmit, resignReceipt(func(receipt *proof.Receipt) { receipt.BidHash[0] ^= 1 })},
		"receipt of other round":  {checkSubmit, resignReceipt(func(receipt *proof.Receipt) { receipt.Round++ })},
		"receipt of other bid ID": {checkSubmit, resignReceipt(func(receipt *proof.Receipt) { receipt.BidID[0] ^= 1 })},
		"missing verdict":         {checkSubmit, editAnswer(func(_ *mockNetwork, a verdicts) { a.Verdicts = nil })},
		"withheld verdict":        {checkSubmit, withholdAnswer[verdicts]},
		"dropped bid":             {checkOpen, editAnswer(func(_ *mockNetwork, a sealedBids) { a.SealedBids, a.Sizes = a.SealedBids[a.Sizes[0]:], a.Sizes[1:] })},
		"repeated bid":            {checkOpen, editAnswer(func(_ *mockNetwork, a sealedBids) { copy(a.SealedBids[a.Sizes[0]:], a.SealedBids[:a.Sizes[0]]) })},
		"reordered bids":          {checkOpen, editAnswer(func(_ *mockNetwork, a sealedBids) { swapBids(a) })},
		"replaced bid":            {checkOpen, editAnswer(func(_ *mockNetwork, a sealedBids) { a.SealedBids[200] ^= 1 })},
		"size out of range":       {checkOpen, editAnswer(func(_ *mockNetwork, a sealedBids) { a.Sizes[0] = math.MaxUint32 })},
		"missing size":            {checkOpen, editAnswer(func(_ *mockNetwork, a sealedBids) { a.Sizes = a.Sizes[1:] })},
		"withheld sealed bids":    {checkOpen, withholdAnswer[sealedBids]},
		"count too low":           {checkOpen, editAnswer(func(_ *mockNetwork, a status) { a.BidCount-- })},
		"count too high":          {checkOpen, editAnswer(func(_ *mockNetwork, a status) { a.BidCount++ })},
		"extreme count":           {checkOpen, editAnswer(func(_ *mockNetwork, a status) { a.BidCount = math.MaxUint64 })},
		"extreme byte count":      {checkOpen, editAnswer(func(_ *mockNetwork, a status) { a.ByteCount = math.MaxUint64 })},
		"missing bid set":         {checkOpen, editAnswer(func(_ *mockNetwork, a status) { a.BidSet = nil })},
		"missing summary":         {checkOpen, editAnswer(func(_ *mockNetwork, a status) { a.Summary = nil })},
		"withheld status":         {checkOpen, withholdAnswer[status]},
		"empty summary":           {checkOpen, editAnswer(func(_ *mockNetwork, a summary) { proto.Reset(a) })},
		"wrong key in summary":    {checkOpen, editAnswer(func(_ *mockNetwork, a summary) { a.Release.Key = a.Release.Signature })},
		"wrong round key":         {checkOpen, editAnswer(func(m *mockNetwork, a status) { a.RoundKey = convert.EncodeRelease(m.ComputeRelease(3)).Key })},
		"bid set by a non-gateway": {checkOpen, editAnswer(func(m *mockNetwork, a status) {
			a.BidCount, a.BidSet = mockBidCount-1, m.signBidSet(m.trader, 2, m.getMockBids()[:mockBidCount-1])
		})},
		"bid set of other round": {checkOpen, editAnswer(func(m *mockNetwork, a status) {
			a.BidSet = m.signBidSet(m.Gateways[0].Key, 3, m.getMockBids())
		})},
		"root by a non-gateway": {checkOpen, editAnswer(func(m *mockNetwork, a summary) {
			a.Root = convert.EncodeBidRoot(m.signRoot(m.trader, 2, m.getMockBids()))
		})},
		"root of other round": {checkOpen, editAnswer(func(m *mockNetwork, a summary) {
			a.Root = convert.EncodeBidRoot(m.signRoot(m.Gateways[0].Key, 3, m.getMockBids()))
		})},
		"unsigned anchor": {checkOpen, editAnswer(func(m *mockNetwork, a summary) {
			a.Anchor = convert.EncodeAnchor(&proof.Anchor{BidSet: buildTree(m.getMockBids()).ComputeBidSet(2)})
		})},
		"hidden leaf":          {checkInclusion, editAnswer(func(_ *mockNetwork, a *tuvalov1.GetInclusionResponse) { a.Leaves = nil })},
		"altered opening time": {checkExport, editAnswer(func(_ *mockNetwork, a proofs) { a.Proofs[0].Attestations[0].HeldAtMs-- })},
		"proof of other round": {checkExport, editAnswer(func(m *mockNetwork, a proofs) { a.Proofs[0] = m.encodeProof(1) })},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startMockNetwork(t, test.fault, 2)
			if err := test.check(devnettest.NewContext(t), m); err != nil {
				t.Fatal(err)
			}
			if m.appliedCount.Load() == 0 {
				t.Fatal("the fault was never applied")
			}
		})
	}
}

func TestUnapprovedRosterIsNotFollowed(t *testing.T) {
	m := startMockNetwork(t, editAnswer(func(m *mockNetwork, answer *tuvalov1.GetRosterChangesResponse) {
		roster := m.Genesis.Roster
		roster.Version, roster.Previous, roster.Threshold = 1, roster.ComputeHash(), 4
		answer.Changes = []*tuvalov1.RosterChange{convert.EncodeRosterChange(network.RosterChange{Roster: roster})}
	}), 2)
	chain, err := m.client.UpdateChain(devnettest.NewContext(t))
	if err != nil || chain.GetLatestRoster().Version != 0 || m.appliedCount.Load() == 0 {
		t.Fatalf("UpdateChain returned %+v, %v after %d forged changes", chain, err, m.appliedCount.Load())
	}
}

// cancelAfterFaults returns a context that ends once the fault has been applied count times.
func cancelAfterFaults(t *testing.T, m *mockNetwork, count int32) context.Context {
	ctx, cancel := context.WithCancel(devnettest.NewContext(t))
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer cancel()
		for m.appliedCount.Load() < count && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}()
	t.Cleanup(func() { <-done })
	return ctx
}

func TestOnlyWrongAnswersGiveErrInvalidAnswer(t *testing.T) {
	m := startMockNetwork(t, editAnswer(func(_ *mockNetwork, a *tuvalov1.GetRoundResponse) { a.Release.Key = a.Release.Signature }), math.MaxInt32)
	if err := checkRelease(cancelAfterFaults(t, m, 20), m); !errors.Is(err, client.ErrInvalidAnswer) || !errors.Is(err, context.Canceled) {
		t.Fatalf("error is %v, expected ErrInvalidAnswer and context.Canceled", err)
	}
}

func TestRemovedGatewayCannotHideItsRemovalOrSignNewReceipts(t *testing.T) {
	var change atomic.Pointer[tuvalov1.RosterChange]
	var removedKey ed25519.PrivateKey
	var isHidden, isForged atomic.Bool
	m := startMockNetwork(t, func(_ context.Context, m *mockNetwork, answer proto.Message) bool {
		switch answer := answer.(type) {
		case *tuvalov1.GetRosterChangesResponse:
			if change.Load() != nil && m.client.GetChain().GetLatestRoster().Version == 0 && isHidden.Swap(true) {
				answer.Changes = []*tuvalov1.RosterChange{change.Load()}
			}
		case *tuvalov1.SubmitBidsResponse:
			if !isForged.Swap(true) {
				answer.Verdicts[0] = m.signReceipt(removedKey, new(convert.Reader).ReadReceipt(answer.Verdicts[0].GetReceipt()))
			}
		}
		return false
	}, 0)
	ctx, next := devnettest.NewContext(t), m.Genesis.Roster
	last := len(next.Gateways) - 1
	next.Version, next.Previous, next.Gateways, removedKey = 1, next.ComputeHash(), next.Gateways[:last], m.Gateways[last].Key
	change.Store(convert.EncodeRosterChange(network.RosterChange{Roster: next, ExchangeApproval: network.Sign(m.ExchangeKey, network.ComputeApprovalDigest(m.Chain.ID, &next))}))
	if chain, err := m.client.UpdateChain(ctx); err != nil || chain.GetLatestRoster().Version != 1 {
		t.Fatalf("UpdateChain returned error %v, or no roster version 1", err)
	}
	sealed, err := m.client.Seal(ctx, m.trader, 9, nil)
	require.NoError(t, err)
	if receipt, err := m.client.Submit(ctx, sealed); err != nil || receipt.Gateway == network.GetIdentity(removedKey) {
		t.Fatalf("Submit returned %+v, %v, expected a receipt of a current gateway", receipt, err)
	}
}
