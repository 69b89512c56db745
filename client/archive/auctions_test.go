package archive

import (
	"context"
	"io"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	rules "github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction/auctiontest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// exportAuctionEntry returns a locked auction of log, which has one closing round with one bid of each of traders.
func (f *fixture) exportAuctionEntry(log *auctiontest.Log, name string, traders ...int) *entry {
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
	target := requireValue(opened.GetTarget(f.Chain.ID, state.ClosingRounds[0]))
	var bids []*bid.Sealed
	var hashes []network.Hash
	for index, trader := range traders {
		bids = append(bids, requireValue(requireValue(bid.NewSealer(target)).Encapsulate(f.getTrader(trader)).Seal(bid.NewID(), []byte(name))))
		hashes = append(hashes, bids[index].ComputeHash())
	}
	keys := requireValue(requireValue(bid.NewOpener(target, release.Key)).DeriveFinalKeys(bids))
	set, key := proof.ComputeBidSet(state.ClosingRounds[0], hashes), f.Gateways[0].Key
	export := proof.RoundExport{Chain: f.Chain, Entry: f.GetEntry(set.Round), BidSet: proof.SignBidSet(set, key, opened.Identity, 0), Root: set.GetRoot()}
	export.Root.MayBeIncomplete, export.GetBid = f.isMarking, func(index int) (*bid.Sealed, error) { return bids[index], nil }
	export.Root.Sign(key, opened.Identity, 0)
	exported := &entry{Kind: kindAuction, Round: opened.OpeningRound, auction: opened, mayBeIncomplete: f.isMarking}
	require.NoError(f.t, exported.readExport(func(output io.Writer) error {
		return proof.ExportAuction(output, f.Chain.ID, opened, []proof.RoundExport{export})
	}, func(index int) recordHeader { return recordHeader{Key: keys[index]} }))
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

func TestVerifyFindsAnAuctionThatLeavesTheCursorUnarchived(t *testing.T) {
	const openingRound = 20
	verifyCursors := func(hasSecondMarket bool, before, after auctionCursor) error {
		f := newFixture(t, false)
		log := auctiontest.New(t, f.Network)
		log.CommitCommands(2, log.NewCreate("first", 7, openingRound), log.NewCreate("last", 7, openingRound))
		log.CommitLocks(openingRound)
		rounds := []roundEntries{
			{round: f.exportEntry(openingRound - 1), cursor: before},
			{round: f.exportEntry(openingRound), cursor: after, auctions: []*entry{f.exportAuctionEntry(log, "first")}},
		}
		if hasSecondMarket {
			f.CreateMarket("power", f.NewNode(network.RoleGateway, 10))
		}
		f.writeFiles(0, rounds...)
		_, err := f.verifyStore(f.store, VerifyOptions{})
		return err
	}
	const omission = "lacks the auction with number 2"
	require.NoError(t, verifyCursors(false, auctionCursor{}, auctionCursor{LastNumber: 1}))
	require.ErrorContains(t, verifyCursors(false, auctionCursor{}, auctionCursor{LastNumber: 2}), omission)
	require.ErrorContains(t, verifyCursors(true, auctionCursor{2, []uint64{1, 2}}, auctionCursor{LastNumber: 2}), omission)
	require.NoError(t, verifyCursors(true, auctionCursor{}, auctionCursor{LastNumber: 2}), "the number may be another market's")

	err := verifyCursors(false, auctionCursor{}, auctionCursor{2, []uint64{2}})
	knownbug.ExpectFailure(t, "an auction that has opened is listed as pending", func(t require.TestingT) { require.Error(t, err) })
}

func TestVerifyOfARangeAcceptsALateAuctionAcrossItsBounds(t *testing.T) {
	const openingRound = 20
	f := newFixture(t, false)
	log := auctiontest.New(t, f.Network)
	log.CommitCommands(2, log.NewCreate("first", 7, openingRound), log.NewCreate("late", 7, openingRound),
		log.NewCreate("third", 7, openingRound), log.NewCreate("last", 7, openingRound+1))
	log.CommitLocks(openingRound)
	late := f.exportAuctionEntry(log, "late")
	late.Round++
	f.writeFiles(0,
		roundEntries{round: f.exportEntry(openingRound), auctions: []*entry{f.exportAuctionEntry(log, "first"), f.exportAuctionEntry(log, "third")}},
		roundEntries{round: f.exportEntry(openingRound + 1), auctions: []*entry{late, f.exportAuctionEntry(log, "last")}})
	f.requireGaps(t, Range{0, openingRound + 2})
	f.requireGaps(t, Range{0, openingRound + 1})
	f.requireGaps(t, Range{openingRound + 1, openingRound + 2})
}

// fixedAuctions is a market without a decided auction.
type fixedAuctions struct {
	auctionSource
	isUndecided bool
}

func (a fixedAuctions) HasUndecidedAuctions(context.Context) (bool, error) { return a.isUndecided, nil }

func (fixedAuctions) ListAuctionsAfter(context.Context, uint64, bool) ([]client.ListedAuction, error) {
	return nil, nil
}

// unavailableAuctions answers no call before availableAt.
type unavailableAuctions struct {
	fixedAuctions
	availableAt time.Time
}

func (a unavailableAuctions) HasUndecidedAuctions(ctx context.Context) (bool, error) {
	select {
	case <-time.After(time.Until(a.availableAt)):
		return false, nil
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

func TestOutageOfTheAuctionListIsReportedAndOutlasted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		warningCount := 0
		tracker := &auctionTracker{
			connection: unavailableAuctions{availableAt: time.Now().Add(5 * listWarningDelay / 2)}, onRetry: func(error) { warningCount++ },
		}
		require.Empty(t, requireValue(tracker.takeEnded(t.Context(), startRound)))
		require.Equal(t, 2, warningCount)
	})
}

func TestReadersReportTheRoundsOfAnUndecidedAuctionCommandUntilItIsDecided(t *testing.T) {
	f := newFixture(t, true)
	f.writeArchive(f.store, f.exportEntry(startRound))
	// Each round is archived by a new run.
	appendRound := func(isUndecided bool) {
		writer := requireValue(requireValue(f.openArchive(f.store)).NewWriter(t.Context(), f.options))
		tracker, round := requireValue(newAuctionTracker(t.Context(), &writer.archive, fixedAuctions{isUndecided: isUndecided})), writer.GetNextRound()
		require.Empty(t, requireValue(tracker.takeEnded(t.Context(), round)))
		require.NoError(t, writer.addRound(t.Context(), roundEntries{round: f.exportEntry(round), undecidedRound: tracker.undecidedRound}))
		require.NoError(t, writer.Flush(t.Context()))
	}
	for range 3 {
		appendRound(true)
	}
	f.requireGaps(t, Range{}, Gap{Reason: GapUndecidedAuction, FirstRound: startRound + 1, LastRound: startRound + 3})
	f.requireGaps(t, Range{startRound + 2, startRound + 3}, Gap{Reason: GapUndecidedAuction, FirstRound: startRound + 2, LastRound: startRound + 2})
	f.requireGaps(t, Range{0, startRound + 1})
	appendRound(false)
	f.requireGaps(t, Range{})
}

// lockingAuctions is a market whose auctions are pending until their times in lockedAt.
type lockingAuctions struct {
	fixedAuctions
	// The index is the auction's number minus 1, and its name is that number.
	openingRounds []network.Round
	lockedAt      []time.Time
	// latency precedes the answer of GetAuction.
	latency time.Duration
	genesis *network.Genesis
}

func (a *lockingAuctions) GetRelease(_ context.Context, round network.Round) (network.Release, error) {
	time.Sleep(time.Until(a.genesis.GetTriggerTime(round)))
	return network.Release{}, nil
}

func (a *lockingAuctions) getState(index int) *proof.Auction {
	state := &proof.Auction{}
	state.Name, state.Number, state.OpeningRound, state.Status = strconv.Itoa(index+1), uint64(index+1), a.openingRounds[index], proof.AuctionLocked
	if time.Now().Before(a.lockedAt[index]) {
		state.Status = proof.AuctionScheduled
	}
	return state
}

func (a *lockingAuctions) ListAuctionsAfter(_ context.Context, number uint64, isOnlyPending bool) (listed []client.ListedAuction, _ error) {
	for index := int(number); index < len(a.openingRounds); index++ {
		if state := a.getState(index); state.IsPending() || !isOnlyPending {
			listed = append(listed, client.ListedAuction{AuctionSummary: state.AuctionSummary})
		}
	}
	return listed, nil
}

func (a *lockingAuctions) GetAuction(_ context.Context, name string) (*client.Auction, error) {
	time.Sleep(a.latency)
	return &client.Auction{Auction: a.getState(requireValue(strconv.Atoi(name)) - 1)}, nil
}

// runLockTest calls test in fake time, at the trigger time of the round first.
// Auction N opens at round first+N-1, and is locked after lockDelays[N-1].
func runLockTest(t *testing.T, lockDelays []time.Duration, test func(t *testing.T, tracker *auctionTracker, source *lockingAuctions, first network.Round)) {
	genesis := newFixture(t, false).Genesis
	synctest.Test(t, func(t *testing.T) {
		first, source := max(genesis.GetDueRound(time.Now())+1, startRound), &lockingAuctions{genesis: genesis}
		time.Sleep(time.Until(genesis.GetTriggerTime(first)))
		for index, delay := range lockDelays {
			source.openingRounds, source.lockedAt = append(source.openingRounds, first+network.Round(index)), append(source.lockedAt, time.Now().Add(delay))
		}
		test(t, &auctionTracker{connection: source, startRound: startRound, tracked: map[uint64]*trackedAuction{}}, source, first)
	})
}

func takeEndedNames(t *testing.T, tracker *auctionTracker, round network.Round) (names []string) {
	requireValue(tracker.connection.GetRelease(t.Context(), round))
	for _, ended := range requireValue(tracker.takeEnded(t.Context(), round)) {
		names = append(names, ended.Name)
	}
	return names
}

func TestAuctionWithASlightlyLateLockIsArchivedWithItsRound(t *testing.T) {
	runLockTest(t, []time.Duration{lockTimeout / 2}, func(t *testing.T, tracker *auctionTracker, _ *lockingAuctions, first network.Round) {
		require.Equal(t, []string{"1"}, takeEndedNames(t, tracker, first))
		require.Zero(t, tracker.getUndecidedRound())
	})
}

func TestAuctionsThatCannotBeLockedStopNoLaterRound(t *testing.T) {
	const lockDelay = time.Minute + 1500*time.Millisecond
	runLockTest(t, []time.Duration{lockDelay, lockDelay}, func(t *testing.T, tracker *auctionTracker, source *lockingAuctions, first network.Round) {
		var warnings []string
		tracker.onOverdue = func(name string, _ network.Round) { warnings = append(warnings, name) }
		round := first
		for ; round < source.genesis.GetDueRound(source.lockedAt[0]); round++ {
			require.Empty(t, takeEndedNames(t, tracker, round))
			require.Equal(t, first, tracker.getUndecidedRound())
			require.Equal(t, []uint64{1, 2}, tracker.getCursor().Pending)
		}
		require.Equal(t, []string{"1", "2"}, takeEndedNames(t, tracker, round), "the consumer protects them only until this round")
		require.Zero(t, tracker.getUndecidedRound())
		require.Empty(t, tracker.getCursor().Pending)
		require.Equal(t, []string{"1"}, warnings)
	})
}

func TestOverdueAuctionIsArchivedWithOneThatIsLockedAfterIt(t *testing.T) {
	runLockTest(t, []time.Duration{time.Hour, time.Hour}, func(t *testing.T, tracker *auctionTracker, source *lockingAuctions, first network.Round) {
		require.Empty(t, takeEndedNames(t, tracker, first))
		// Both locks follow the next list.
		source.latency, source.lockedAt = 2*time.Millisecond, slices.Repeat([]time.Time{time.Now().Add(time.Millisecond)}, 2)
		require.ElementsMatch(t, []string{"1", "2"}, takeEndedNames(t, tracker, first+1))
	})
}
