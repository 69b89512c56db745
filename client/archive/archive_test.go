package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func TestQueryReturnsExactlyTheTradersBidsOfEveryRange(t *testing.T) {
	f := newFixture(t, false)
	const endRound = startRound + 21
	var entries []*entry
	for round := startRound; round < endRound; round++ {
		// Trader 0 bids in every third round, and trader 1 in every seventh.
		var traders []int
		for trader, step := range []network.Round{3, 7} {
			if round%step == 0 {
				traders = append(traders, trader, trader)
			}
		}
		entries = append(entries, f.exportEntry(round, traders...))
	}
	f.writeArchive(f.store, entries...)
	report, err := f.verifyStore(f.store, VerifyOptions{})
	require.NoError(t, err)
	require.Equal(t, []uint64{11, 20, uint64(startRound), uint64(endRound - 1)}, []uint64{report.FileCount, report.BidCount, uint64(report.FirstRound), uint64(report.LastRound)})

	opened := requireValue(f.openArchive(f.store))
	for trader := range 3 {
		identity := network.GetIdentity(f.getTrader(trader))
		for first := network.Round(0); first <= endRound+1; first += 2 {
			for _, end := range []network.Round{0, first + 1, first + 4, first + 11} {
				var expected, actual []string
				for _, next := range entries {
					for index, stored := range next.records {
						if stored.sealed.Trader == identity && next.Round >= first && (end == 0 || next.Round < end) {
							expected = append(expected, fmt.Sprint(next.Round, index, stored.sealed.ID, string(getPayload(next.Round, index)), getReceiptTime(next.Round, index)))
						}
					}
				}
				gaps := getGaps(t, opened.QueryBids(t.Context(), identity, Range{first, end}, func(found Bid) error {
					actual = append(actual, fmt.Sprint(found.Round, found.Index, found.ID, string(found.Payload), found.ReceivedAt))
					return nil
				}))
				isInside := (first == 0 || first >= startRound) && first < endRound && (end == 0 || (end > startRound && end <= endRound))
				require.Equal(t, isInside || end == 1, gaps == nil, "rounds from %d to before %d", first, end)
				require.Equal(t, expected, actual, "trader %d, rounds from %d to before %d", trader, first, end)
			}
		}
	}
}

func TestQueryReadsOnlyTheBranchesWithItsTrader(t *testing.T) {
	f := newFixture(t, true)
	f.options.FileDuration, f.options.fanOut = time.Nanosecond, 4
	var entries []*entry
	for round := startRound; round < startRound+64; round++ {
		entries = append(entries, f.exportEntry(round))
	}
	entries[21] = f.exportEntry(startRound+21, 0)
	f.writeArchive(f.store, entries...)
	store := f.store.cloneStore()
	require.Len(t, requireValue(f.queryStore(store, 0, Range{})), 1)
	expected := map[string]bool{headName: true}
	for _, sequence := range []uint64{64, 63, 31, 23, 21} {
		expected[formatFileName(sequence)] = true
	}
	require.Equal(t, expected, store.readNames)
}

func TestEncryptedArchiveNeedsItsIdentity(t *testing.T) {
	f := newFixture(t, true)
	entries := f.listEntries(2)
	f.writeArchive(f.store, entries...)
	stored, release := entries[0].records[0], f.ComputeRelease(startRound)
	for _, secret := range [][]byte{stored.sealed.Trader[:], stored.sealed.ID[:], stored.Key[:], []byte(release.Key.String())} {
		require.False(t, bytes.Contains(f.store.objects[formatFileName(0)], secret))
	}
	opened := requireValue(Open(t.Context(), f.store, f.Chain, Options{Through: startRound}))
	_, err := opened.Verify(t.Context(), VerifyOptions{})
	require.ErrorIs(t, err, ErrEncrypted)
	require.ErrorIs(t, opened.QueryBids(t.Context(), stored.sealed.Trader, Range{}, nil), ErrEncrypted)
	require.EqualValues(t, 6, requireValue(opened.Verify(t.Context(), VerifyOptions{SkipsBids: true})).BidCount)
	f.options.Recipients = nil
	_, err = opened.NewWriter(t.Context(), f.options)
	require.ErrorContains(t, err, "no recipient")

	var export bytes.Buffer
	require.NoError(t, requireValue(f.openArchive(f.store)).ExportRound(t.Context(), &export, startRound+1))
	audit, err := proof.AuditRound(t.Context(), f.Genesis, &export, func(proof.AuditedBid) error { return nil })
	require.NoError(t, err)
	require.Equal(t, startRound+1, audit.Round)
}

func TestEveryChangedByteFailsVerificationAndNoQueryIsWrong(t *testing.T) {
	for _, isEncrypted := range []bool{false, true} {
		f := newFixture(t, isEncrypted)
		f.writeArchive(f.store, f.listEntries(4)...)
		expected := requireValue(f.queryStore(f.store, 0, Range{}))
		for name, data := range f.store.objects {
			for offset := len(data) - 1; offset >= 0; offset -= 37 {
				store := f.store.cloneStore()
				store.objects[name] = slices.Clone(data)
				store.objects[name][offset] ^= 0x20
				_, err := f.verifyStore(store, VerifyOptions{SkipsBids: true})
				require.Error(t, err, "%s at offset %d", name, offset)
				if actual, err := f.queryStore(store, 0, Range{}); err == nil {
					require.Equal(t, expected, actual, "%s at offset %d", name, offset)
				}
			}
		}
	}
}

func TestVerifyFindsGapsAndTruncations(t *testing.T) {
	f := newFixture(t, false)
	entries, other, short := f.listEntries(8), f.store.cloneStore(), f.store.cloneStore()
	var oldHead []byte
	f.options.OnStored = func(file File) {
		if file.Sequence == 0 {
			oldHead, short = f.store.objects[headName], f.store.cloneStore()
		}
	}
	f.writeArchive(f.store, entries...)
	f.options.OnStored = nil
	f.writeArchive(other, entries...)
	first, middle, last := formatFileName(0), formatFileName(2), formatFileName(3)
	for name, test := range map[string]struct {
		edit     func(objects map[string][]byte)
		expected string
	}{
		"first file":  {func(objects map[string][]byte) { delete(objects, first) }, first},
		"middle file": {func(objects map[string][]byte) { delete(objects, middle) }, "has a gap"},
		"last file":   {func(objects map[string][]byte) { delete(objects, last) }, "was truncated"},
		"head":        {func(objects map[string][]byte) { delete(objects, headName) }, "is missing"},
		"gap behind an old head": {func(objects map[string][]byte) {
			delete(objects, middle)
			objects[headName] = oldHead
		}, "has a gap"},
		"manifest as the head": {func(objects map[string][]byte) {
			delete(objects, last)
			objects[headName] = objects[middle][:bytes.IndexByte(objects[middle], '\n')+1]
		}, "signature does not match"},
		"truncated file":  {func(objects map[string][]byte) { objects[middle] = objects[middle][:len(objects[middle])-1] }, "truncated or extended"},
		"extended file":   {func(objects map[string][]byte) { objects[middle] = append(slices.Clone(objects[middle]), 0) }, "truncated or extended"},
		"empty file":      {func(objects map[string][]byte) { objects[middle] = nil }, "altered"},
		"repeated file":   {func(objects map[string][]byte) { objects[middle] = objects[first] }, "contents of file 0"},
		"another archive": {func(objects map[string][]byte) { objects[middle] = other.objects[middle] }, "another archive"},
	} {
		store := f.store.cloneStore()
		test.edit(store.objects)
		_, err := f.verifyStore(store, VerifyOptions{})
		require.ErrorContains(t, err, test.expected, name)
		_, err = f.queryStore(store, 0, Range{})
		require.True(t, err != nil || name == "gap behind an old head", name)
	}

	// The same archive, continued with other files.
	f.options.FileDuration = time.Nanosecond
	writer := requireValue(requireValue(f.openArchive(short)).NewWriter(t.Context(), f.options))
	require.NoError(t, writer.addRound(t.Context(), roundEntries{round: entries[2]}))
	store := f.store.cloneStore()
	store.objects[formatFileName(1)] = short.objects[formatFileName(1)]
	_, err := f.verifyStore(store, VerifyOptions{SkipsBids: true})
	require.ErrorContains(t, err, "does not continue")

	delete(f.store.objects, last)
	opened := requireValue(Open(t.Context(), f.store, f.Chain, Options{IgnoresHead: true, Through: startRound}))
	require.EqualValues(t, 3, requireValue(opened.Verify(t.Context(), VerifyOptions{})).FileCount)
}

func TestVerifyFindsWhatTheArchiverHasMisstated(t *testing.T) {
	f := newFixture(t, false)
	for expected, edit := range map[string]func(*entry){
		"export was altered":    func(e *entry) { e.records = e.records[:2] },
		"another index, time":   func(e *entry) { e.records[1].ReceivedAt++ },
		"status or payload":     func(e *entry) { e.records[1].IsInvalid = true },
		"does not decrypt":      func(e *entry) { e.records[1].Key[0]++ },
		"1 incomplete rounds":   func(e *entry) { e.mayBeIncomplete = true },
		`the kind "later"`:      func(e *entry) { e.Kind = "later" },
		"evidence is of round ": func(e *entry) { *e = *f.exportEntry(startRound + 1); e.Round = startRound },
	} {
		store, edited := f.store.cloneStore(), f.listEntries(1)[0]
		edit(edited)
		f.writeArchive(store, edited)
		_, err := f.verifyStore(store, VerifyOptions{})
		require.ErrorContains(t, err, expected)
	}
}

func TestOnlyTheExchangeSignsAnArchive(t *testing.T) {
	f := newFixture(t, false)
	stranger, entries := f.DeriveKey("stranger"), f.listEntries(1)
	stolen := f.options.GetCredential()
	stolen.Key = stranger
	for _, credential := range []client.Credential{
		{Key: stranger}, stolen,
		requireValue(client.IssueCredential(f.Genesis, stranger, "other", time.Hour, client.ScopeReadBids, client.ScopeWriteArchive)),
		requireValue(client.IssueCredential(f.Genesis, f.ExchangeKey, "reports", time.Hour, client.ScopeReadBids, client.ScopeAddConsumers)),
		requireValue(client.IssueCredential(f.Genesis, f.ExchangeKey, "other", time.Hour, client.ScopeManageTraders)),
	} {
		store := f.store.cloneStore()
		options := f.options
		options.GetCredential = func() client.Credential { return credential }
		_, err := Create(t.Context(), store, startRound, options)
		require.ErrorContains(t, err, "the writer's key")
		f.writeArchive(store, entries...)
		var stated head
		requireValue(parseLine(headDomain, store.objects[headName], &stated))
		store.objects[headName] = requireValue(signLine(headDomain, stated, credential))
		_, err = f.openArchive(store)
		require.ErrorContains(t, err, headName)
	}
}

func TestArchiveOutlastsItsCredentialAndRootKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, false)
		f.writeArchive(f.store, f.listEntries(2)...)
		time.Sleep(5 * 366 * 24 * time.Hour)
		nextRoot := f.DeriveKey("next root")
		f.EditRoster(func(next *network.Roster) { next.Exchange = network.GetIdentity(nextRoot) })
		f.options.GetCredential = func() client.Credential { return client.Credential{Key: nextRoot} }
		writer := requireValue(requireValue(f.openArchive(f.store)).NewWriter(t.Context(), f.options))
		require.NoError(t, errors.Join(writer.addRound(t.Context(), roundEntries{round: f.exportEntry(startRound+2, 0)}), writer.Flush(t.Context())))
		require.EqualValues(t, 7, requireValue(f.verifyStore(f.store, VerifyOptions{})).BidCount)
	})
}

func TestWriterResumesAfterACrashAtEveryWrite(t *testing.T) {
	f := newFixture(t, true)
	entries := f.listEntries(8)
	for allowedCount := range 2 * 5 {
		store, writeCount := f.store.cloneStore(), 0
		ctx, crash := context.WithCancel(t.Context())
		store.beforeWrite = func() error {
			if writeCount++; writeCount > allowedCount {
				crash()
			}
			return ctx.Err()
		}
		writeAll := func(ctx context.Context) error {
			var writer *Writer
			existing, err := Open(ctx, store, f.Chain, Options{})
			if errors.Is(err, ErrEmpty) {
				writer, err = Create(ctx, store, startRound, f.options)
			} else if err == nil {
				writer, err = existing.NewWriter(ctx, f.options)
			}
			for _, next := range entries {
				if err == nil && next.Round >= writer.GetNextRound() {
					err = writer.addRound(ctx, roundEntries{round: next})
				}
			}
			return err
		}
		require.Equal(t, allowedCount < 9, writeAll(ctx) != nil)
		crash()
		store.beforeWrite = nil
		require.NoError(t, writeAll(t.Context()))
		require.EqualValues(t, 24, requireValue(f.verifyStore(store, VerifyOptions{})).BidCount)
		delete(store.objects, formatFileName(3))
		_, err := f.openArchive(store)
		require.ErrorContains(t, err, "truncated", "the head is current")
	}
}

func TestWriterRetriesUnansweredWritesAndYieldsToAnotherWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, true)
		entries := f.listEntries(4)
		first := requireValue(Create(t.Context(), f.store, startRound, f.options))
		second := requireValue(requireValue(f.openArchive(f.store)).NewWriter(t.Context(), f.options))
		var writeCount int
		f.store.afterWrite = func() error {
			if writeCount++; writeCount%3 != 0 {
				return errors.New("no answer")
			}
			return nil
		}
		for _, next := range entries {
			require.NoError(t, first.addRound(t.Context(), roundEntries{round: next}))
		}
		require.NoError(t, second.addRound(t.Context(), roundEntries{round: entries[0]}))
		require.ErrorIs(t, second.Flush(t.Context()), fs.ErrExist)
		require.EqualValues(t, 12, requireValue(f.verifyStore(f.store, VerifyOptions{})).BidCount)
	})
}

func TestTableFindsEveryRowOfSeveralLeaves(t *testing.T) {
	values := map[traderTag]uint64{}
	getTag := func(index int) traderTag {
		return computeTag(network.Hash{}, network.Identity{byte(index), byte(index >> 8)})
	}
	for index := range 2*leafRowCount + 1 {
		values[getTag(index)] = uint64(index + 1)
	}
	var data bytes.Buffer
	root := writeTable(&blockWriter{output: &data}, values)
	section := io.NewSectionReader(bytes.NewReader(data.Bytes()), 0, int64(data.Len()))
	require.Equal(t, values, requireValue(readTable[uint64](section, root)))
	for index := range 2 * len(values) {
		require.Equal(t, values[getTag(index)], requireValue(findValue[uint64](section, root, getTag(index))))
	}
}

func TestStoreURLsAreStrict(t *testing.T) {
	for location, expected := range map[string]string{
		"/srv/archive": "expected file:///", "file://archive": "expected file:///", "file:archive": "expected file:///", "s3:///prefix": "expected file:///",
		"s3://key:secret@bucket": "has a user name", "s3://bucket?endpiont=x": `parameter "endpiont"`, "s3://bucket?endpoint=localhost:9000": "expected https://",
		"s3://bucket?endpoint=https://key:secret@localhost/path": "has a user name",
	} {
		_, err := OpenStore(location)
		require.ErrorContains(t, err, expected, location)
	}
}

func FuzzBlocks(f *testing.F) {
	var block []byte
	for _, next := range newFixture(f, false).listEntries(1)[0].records {
		block = next.appendTo(block)
	}
	f.Add(block)
	f.Fuzz(func(t *testing.T, data []byte) {
		if records, err := parseRecords(data); err == nil {
			var encoded []byte
			for _, next := range records {
				encoded = next.appendTo(encoded)
			}
			require.Len(t, encoded, len(data))
		}
		ref, section := (&blockWriter{output: io.Discard}).writeBlock(data), io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
		_, _ = readTable[uint64](section, ref)
		_, _ = findValue[blockRef](section, ref, traderTag{0x80})
		_, _ = parseLine(headDomain, data, new(head))
	})
}
