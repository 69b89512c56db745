package archive

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rules "github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction/auctiontest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// refillStore takes the gateways' entries, which start with startRound.
func (f *fixture) refillStore(store Store, entries []*entry) error {
	return f.refillRounds(store, convert.Map(entries, func(next *entry) roundEntries { return roundEntries{round: next} }))
}

func (f *fixture) refillRounds(store Store, rounds []roundEntries) error {
	ctx, opened := f.t.Context(), requireValue(f.openArchive(store))
	missing := opened.findMissingFiles(ctx, opened.selectUndamagedFiles(ctx, requireValue(opened.listFiles(ctx)), 0))[0]
	return opened.refillRun(ctx, missing, f.options, func(_ *Writer, addRound func(roundEntries) error) error {
		for _, next := range rounds[missing.Rounds.First-startRound : missing.Rounds.End-startRound] {
			if err := addRound(next); err != nil {
				return err
			}
		}
		return nil
	})
}

func TestSubstitutesOfAnyRunOfFilesGiveTheSameAnswersAndAnotherHash(t *testing.T) {
	const fileCount = 9
	f := newFixture(t, true)
	var entries []*entry
	for index := range 2 * fileCount {
		entries = append(entries, f.exportEntry(startRound+network.Round(index), index/2, fileCount))
	}
	f.writeArchive(f.store, entries...)
	original := requireValue(f.verifyStore(f.store, VerifyOptions{SkipsBids: true}))
	for _, lost := range [][]uint64{{0}, {1}, {4}, {7}, {2, 3, 4}, {0, 1}} {
		store := f.store.cloneStore()
		for _, sequence := range lost {
			delete(store.objects, formatFileName(sequence))
		}
		require.NoError(t, f.refillStore(store, entries), lost)
		report := requireValue(f.verifyStore(store, VerifyOptions{}))
		require.Equal(t, lost, report.Substitutes)
		require.NotEqual(t, original.LastFileHash, report.LastFileHash)
		for _, trader := range []int{int(lost[0]), fileCount} {
			require.Equal(t, requireValue(f.queryStore(f.store, trader, Range{})), requireValue(f.queryStore(store, trader, Range{})))
		}
	}
}

func TestNoSubstituteContradictsALaterFile(t *testing.T) {
	f := newFixture(t, false)
	entries := f.listEntries(6)
	f.writeArchive(f.store, entries...)
	delete(f.store.objects, formatFileName(0))
	changed := slices.Clone(entries)
	changed[0] = f.exportEntry(startRound, 7)
	require.ErrorContains(t, f.refillStore(f.store, changed), "other traders")
	f.isMarking = true
	changed[0] = f.exportEntry(startRound, 1, 0, 1)
	require.ErrorContains(t, f.refillStore(f.store, changed), "other marks")
	require.NotContains(t, f.store.objects, formatFileName(0))
}

// A writer learns of a cancellation up to maxListAge late, but the gateways now report it at its own round.
func TestSubstitutesLeaveACancellationInTheFileThatHadIt(t *testing.T) {
	const fileCount, cancelledIndex = 8, 1
	for _, test := range []struct {
		name                       string
		listedIndex, archivedIndex int
		lost                       []uint64
	}{
		{"Substitute", 0, 1, []uint64{1}},
		{"Successor", 0, 2, []uint64{1}},
		{"PendingInSuccessor", 0, 4, []uint64{1}},
		{"FirstListedBySuccessor", 2, 2, []uint64{1}},
		{"UnlistedInSuccessor", 3, 3, []uint64{1}},
		{"LaterSubstitute", 0, 2, []uint64{1, 2}},
		{"AcrossALostSummary", 0, 4, []uint64{1, 2, 3, 4}},
		{"SuccessorOfARun", 0, 3, []uint64{1, 2}},
	} {
		// With the larger fanOut, no stored summary covers the lost files.
		for _, fanOut := range []uint64{2, 4, maxFanOut} {
			t.Run(fmt.Sprint(test.name, fanOut), func(t *testing.T) {
				f := newFixture(t, true)
				f.options.fanOut = fanOut
				log := auctiontest.New(t, f.Network)
				log.CommitCommands(2, log.NewCreate("withdrawn", 50, 60))
				log.CommitCommands(startRound+cancelledIndex, log.NewChange("withdrawn", rules.ActionCancel, 0, 0))
				var records [][]byte
				for _, index := range log.FindAuction("withdrawn").RecordIndexes {
					records = append(records, log.Records[index-1].MakeExcerpt(1).Encode())
				}
				listRounds := func(listedIndex, archivedIndex int) (rounds []roundEntries) {
					for index := range fileCount {
						added := roundEntries{round: f.exportEntry(startRound + network.Round(index))}
						if index >= listedIndex {
							added.cursor.LastNumber = 1
						}
						if index == archivedIndex {
							added.auctions = []*entry{{Round: added.round.Round, auction: requireValue(proof.VerifyAuction(f.Chain, "withdrawn", records))}}
							require.NoError(t, added.auctions[0].setHistory(kindCancellation))
						} else if index >= listedIndex && index < archivedIndex {
							added.cursor.Pending = []uint64{1}
						}
						rounds = append(rounds, added)
					}
					return rounds
				}
				f.writeFiles(0, listRounds(test.listedIndex, test.archivedIndex)...)
				originals := f.store.cloneStore()
				for _, sequence := range test.lost {
					delete(f.store.objects, formatFileName(sequence))
				}
				require.NoError(t, f.refillRounds(f.store, listRounds(0, cancelledIndex)))
				for _, sequence := range test.lost {
					mixed := f.store.cloneStore()
					mixed.objects[formatFileName(sequence)] = originals.objects[formatFileName(sequence)]
					require.EqualValues(t, 1, requireValue(f.verifyStore(mixed, VerifyOptions{})).AuctionCount)
				}
				require.EqualValues(t, 1, requireValue(f.verifyStore(f.store, VerifyOptions{})).AuctionCount)
				require.NoError(t, requireValue(f.openArchive(f.store)).ExportAuction(t.Context(), io.Discard, "withdrawn"))
			})
		}
	}
}

// A file of an earlier version counts as irregular, and its successor says so.
func TestSubstituteOfAnEarlierVersionsLastFileStaysIrregular(t *testing.T) {
	const earlierCount = 3
	for _, lost := range [][]uint64{{2}, {1, 2}, {2, 3}} {
		f := newFixture(t, true)
		var rounds []roundEntries
		for round := startRound; round < startRound+6; round++ {
			f.isMarking = round == startRound
			rounds = append(rounds, roundEntries{round: f.exportEntry(round)})
		}
		f.writeFiles(earlierCount, rounds...)
		for _, sequence := range lost {
			delete(f.store.objects, formatFileName(sequence))
		}
		require.NoError(t, f.refillRounds(f.store, rounds), lost)
		f.requireGaps(t, Range{}, Gap{Reason: GapIncompleteRounds, FirstRound: startRound, LastRound: startRound})
	}
}

// writeUnequalFiles starts a writer that appends a file for each of lengths. entries start with startRound.
func (f *fixture) writeUnequalFiles(store Store, entries []*entry, lengths ...int) {
	f.options.FileDuration = time.Hour
	opened, err := f.openArchive(store)
	var writer *Writer
	if errors.Is(err, ErrEmpty) {
		writer = requireValue(Create(f.t.Context(), store, startRound, f.options))
	} else {
		writer = requireValue(opened.NewWriter(f.t.Context(), f.options))
	}
	for _, length := range lengths {
		for _, next := range entries[writer.GetNextRound()-startRound:][:length] {
			require.NoError(f.t, writer.addRound(f.t.Context(), roundEntries{round: next}))
		}
		require.NoError(f.t, writer.Flush(f.t.Context()))
	}
}

// listEntriesOfDistinctTraders gives trader i one bid, in the round with index i.
func (f *fixture) listEntriesOfDistinctTraders(count int) (entries []*entry) {
	for index := range count {
		entries = append(entries, f.exportEntry(startRound+network.Round(index), index))
	}
	return entries
}

func TestAnyMixOfOriginalsAndSubstitutesOfUnequalLengthIsComplete(t *testing.T) {
	for _, fanOut := range []uint64{2, maxFanOut} {
		f := newFixture(t, false)
		f.options.fanOut = fanOut
		entries := f.listEntriesOfDistinctTraders(9)
		f.writeUnequalFiles(f.store, entries, 1, 1)
		f.writeUnequalFiles(f.store, entries, 4, 2, 1)
		refilled := f.store.cloneStore()
		lost := []string{formatFileName(1), formatFileName(2), formatFileName(3)}
		for _, name := range lost {
			delete(refilled.objects, name)
		}
		require.NoError(t, f.refillStore(refilled, entries))
		for restoredBits := range 1 << len(lost) {
			mixed := refilled.cloneStore()
			for index, name := range lost {
				if restoredBits>>index&1 == 1 {
					mixed.objects[name] = f.store.objects[name]
				}
			}
			require.EqualValues(t, len(entries), requireValue(f.verifyStore(mixed, VerifyOptions{})).BidCount)
			for trader := range entries {
				require.Len(t, requireValue(f.queryStore(mixed, trader, Range{})), 1)
			}
		}
	}
}

func TestFileIsWrittenAgainAlthoughTheFileWithItsSummaryIsLost(t *testing.T) {
	f := newFixture(t, false)
	f.options.fanOut = 4
	entries := f.listEntries(10)
	f.writeArchive(f.store, entries...)
	delete(f.store.objects, formatFileName(1))
	delete(f.store.objects, formatFileName(3))
	require.NoError(t, f.refillStore(f.store, entries))
	require.NoError(t, f.refillStore(f.store, entries))
	require.EqualValues(t, 30, requireValue(f.verifyStore(f.store, VerifyOptions{})).BidCount)
}

// A store that was set back gets other files. Then a backup with some of the first ones is restored over them.
func TestQueryOfFilesFromTwoWritersFailsOrIsComplete(t *testing.T) {
	f := newFixture(t, false)
	f.options.fanOut = 2
	entries := f.listEntriesOfDistinctTraders(14)
	f.writeUnequalFiles(f.store, entries, 1)
	backup := f.store.cloneStore()
	f.writeUnequalFiles(backup, entries, 1, 1, 4, 4)
	// The remaining files, with their summaries, are written after the restore.
	for _, laterCount := range []int{0, 2} {
		lengths := []int{3, 2, 1, 2, 3, 1, 1}
		for restoredCount := range uint64(4) {
			mixed := f.store.cloneStore()
			f.writeUnequalFiles(mixed, entries, lengths[:len(lengths)-laterCount]...)
			for sequence := range restoredCount + 1 {
				mixed.objects[formatFileName(sequence+1)] = backup.objects[formatFileName(sequence+1)]
			}
			f.writeUnequalFiles(mixed, entries, lengths[len(lengths)-laterCount:]...)
			for trader, expected := range entries {
				for _, rounds := range []Range{{}, {expected.Round, expected.Round + 1}} {
					if bids, err := f.queryStore(mixed, trader, rounds); err == nil {
						require.Len(t, bids, 1, "trader %d in %v, with %d files restored and %d later ones", trader, rounds, restoredCount+1, laterCount)
					}
				}
			}
		}
	}
}

// Nothing states the round at which one of two lost files of an earlier version has ended.
func TestRefillDoesNotGuessTheBoundsOfAnEarlierVersionsFiles(t *testing.T) {
	f := newFixture(t, false)
	entries := f.listEntries(8)
	writer := requireValue(Create(t.Context(), f.store, startRound, f.options))
	for _, next := range entries {
		writer.archive.recentFiles = nil
		require.NoError(t, writer.addRound(t.Context(), roundEntries{round: next}))
	}
	delete(f.store.objects, formatFileName(1))
	require.NoError(t, f.refillStore(f.store.cloneStore(), entries))
	delete(f.store.objects, formatFileName(2))
	err := f.refillStore(f.store, entries)
	knownbug.ExpectFailure(t, "two adjacent files of an earlier version are not written again", func(t require.TestingT) { require.NoError(t, err) })
	require.ErrorContains(t, err, "earlier version")
}

// A writer that starts on a damaged last file cannot read its descriptions of the files before it.
func TestKnownBugRunThatEndsWithADamagedLastFileIsNotWrittenAgain(t *testing.T) {
	f := newFixture(t, false)
	entries := f.listEntries(4)
	f.writeUnequalFiles(f.store, entries, 1, 1, 1)
	f.store.damageFile(2)
	opened := requireValue(Open(t.Context(), f.store, f.Chain, Options{IgnoresDamagedLastFile: true}))
	writer := requireValue(opened.NewWriter(t.Context(), f.options))
	require.NoError(t, writer.addRound(t.Context(), roundEntries{round: entries[3]}))
	require.NoError(t, writer.Flush(t.Context()))
	require.NoError(t, f.refillStore(f.store.cloneStore(), entries))
	f.store.damageFile(1)
	err := f.refillStore(f.store, entries)
	knownbug.ExpectFailure(t, "a run of files that ends with a damaged last file is not written again", func(t require.TestingT) { require.NoError(t, err) })
	require.ErrorContains(t, err, "does not state the first round")
}
