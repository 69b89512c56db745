package archive

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction/auctiontest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// getGaps requires that err is nil or a *GapError.
func getGaps(t *testing.T, err error) []Gap {
	t.Helper()
	if err == nil {
		return nil
	}
	var incomplete *GapError
	require.ErrorAs(t, err, &incomplete)
	require.ErrorIs(t, err, client.ErrIncomplete)
	return incomplete.Gaps
}

// requireGaps checks a query of a trader without bids, and a verification.
func (f *fixture) requireGaps(t *testing.T, rounds Range, expected ...Gap) {
	t.Helper()
	_, err := f.queryStore(f.store, 99, rounds)
	require.Equal(t, expected, getGaps(t, err), "query of %v", rounds)
	report, err := f.verifyStore(f.store, VerifyOptions{Rounds: rounds})
	require.Equal(t, expected, getGaps(t, err), "verification of %v", rounds)
	require.Equal(t, expected, report.Gaps)
}

// writeFiles writes one file for each round. The first earlierCount lack the fields that earlier versions do not write.
func (f *fixture) writeFiles(earlierCount int, rounds ...roundEntries) {
	f.options.FileDuration = time.Hour
	writer := requireValue(Create(f.t.Context(), f.store, rounds[0].round.Round, f.options))
	for index, added := range rounds {
		require.NoError(f.t, writer.addRound(f.t.Context(), added))
		if stated := &writer.builder.manifest; index < earlierCount {
			stated.IrregularEnd, stated.IncompleteAuctionCount, stated.LateAuctionCount = nil, 0, 0
		}
		require.NoError(f.t, writer.Flush(f.t.Context()))
	}
}

func TestEveryReaderReportsTheMarkedRoundsOfItsRange(t *testing.T) {
	for _, earlierCount := range []int{0, 4, 40} {
		f := newFixture(t, true)
		var rounds []roundEntries
		for round := startRound; round < startRound+40; round++ {
			f.isMarking = round == 5 || round == 6 || round == 9
			rounds = append(rounds, roundEntries{round: f.exportEntry(round)})
		}
		f.writeFiles(earlierCount, rounds...)
		newGap := func(first, last network.Round) Gap {
			return Gap{Reason: GapIncompleteRounds, FirstRound: first, LastRound: last}
		}
		f.requireGaps(t, Range{}, newGap(5, 6), newGap(9, 9))
		f.requireGaps(t, Range{6, 9}, newGap(6, 6))
		f.requireGaps(t, Range{7, 9})
		opened := requireValue(f.openArchive(f.store))
		require.Equal(t, []Gap{newGap(9, 9)}, getGaps(t, opened.ExportRound(t.Context(), io.Discard, 9)))
		require.NoError(t, opened.ExportRound(t.Context(), io.Discard, 8))
	}
}

func TestEveryReaderReportsARangeOutsideTheArchive(t *testing.T) {
	f := newFixture(t, false)
	f.writeArchive(f.store, f.listEntries(4)...)
	newGap := func(first, last network.Round) Gap {
		return Gap{Reason: GapNotArchived, FirstRound: first, LastRound: last}
	}
	f.requireGaps(t, Range{3, 7})
	f.requireGaps(t, Range{2, 9}, newGap(2, 2), newGap(7, 8))
	f.requireGaps(t, Range{0, 3}, newGap(1, 2))
	f.requireGaps(t, Range{20300131, 0}, newGap(20300131, 20300131))
}

func TestReaderReportsAnArchiveThatIsBehindItsClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, false)
		f.options.FileDuration = time.Hour
		f.writeArchive(f.store, f.listEntries(2)...)
		opened := requireValue(Open(t.Context(), f.store, f.Chain, Options{}))
		verifyAt := func(age time.Duration) []Gap {
			time.Sleep(time.Until(f.Genesis.GetTriggerTime(startRound + 2).Add(age)))
			_, err := opened.Verify(t.Context(), VerifyOptions{})
			return getGaps(t, err)
		}
		require.Empty(t, verifyAt(2*time.Hour))
		gaps := verifyAt(3 * time.Hour)
		require.Len(t, gaps, 1)
		require.Equal(t, startRound+2, gaps[0].FirstRound)
	})
}

func TestAuctionsCountToTheirOpeningRoundAndShowTheirMarks(t *testing.T) {
	const openingRound = 20
	for _, earlierCount := range []int{0, 5} {
		f := newFixture(t, true)
		log := auctiontest.New(t, f.Network)
		log.CommitCommands(2, log.NewCreate("marked", 7, openingRound), log.NewCreate("late", 7, openingRound))
		log.CommitLocks(openingRound)
		var rounds []roundEntries
		for round := network.Round(openingRound - 1); round < openingRound+4; round++ {
			rounds = append(rounds, roundEntries{round: f.exportEntry(round)})
		}
		late := f.exportAuctionEntry(log, "late", 0)
		f.isMarking, late.Round = true, openingRound+2
		rounds[1].auctions, rounds[3].auctions = []*entry{f.exportAuctionEntry(log, "marked")}, []*entry{late}
		f.writeFiles(earlierCount, rounds...)

		mark := Gap{Reason: GapIncompleteAuction, FirstRound: openingRound, LastRound: openingRound, Auction: "marked"}
		f.requireGaps(t, Range{0, openingRound + 4}, mark)
		f.requireGaps(t, Range{0, openingRound})
		for selected, expectedCount := range map[Range]int{{0, openingRound + 1}: 1, {0, openingRound + 4}: 1, {0, openingRound}: 0, {openingRound + 1, openingRound + 4}: 0} {
			bids, err := f.queryStore(f.store, 0, selected)
			getGaps(t, err)
			require.Len(t, bids, expectedCount, "%v", selected)
		}
		require.Equal(t, []Gap{mark}, getGaps(t, requireValue(f.openArchive(f.store)).ExportAuction(t.Context(), io.Discard, "marked")))
		for _, identities := range [][]age.Identity{{f.identity}, nil} {
			opened := requireValue(Open(t.Context(), f.store, f.Chain, Options{Identities: identities, Through: openingRound}))
			report, err := opened.Verify(t.Context(), VerifyOptions{SkipsBids: true})
			if isVisible := identities != nil || earlierCount == 0; isVisible {
				require.Len(t, getGaps(t, err), 1)
				require.EqualValues(t, 1, report.IncompleteRoundCount)
			} else {
				require.NoError(t, err)
			}
		}
	}
}

func TestVerifyFindsAManifestThatHidesAMarkFromQueries(t *testing.T) {
	f := newFixture(t, false)
	f.options.FileDuration, f.isMarking = time.Nanosecond, true
	writer := requireValue(Create(t.Context(), f.store, startRound, f.options))
	for _, next := range f.listEntries(2) {
		require.NoError(t, writer.addRound(t.Context(), roundEntries{round: next}))
		writer.archive.irregularEnd = 0
	}
	_, err := f.verifyStore(f.store, VerifyOptions{SkipsBids: true})
	require.ErrorContains(t, err, "a query would miss a mark")
}

func TestVerifyCountsUndecidedRoundsSeparately(t *testing.T) {
	f := newFixture(t, false)
	f.writeArchive(f.store, f.listEntries(2)...)
	report := requireValue(f.verifyStore(f.store, VerifyOptions{}))
	require.Zero(t, *report.UnanchoredRoundCount, "the rounds have neither an anchor nor denials")
	require.EqualValues(t, 2, *report.UndecidedRoundCount)
}
