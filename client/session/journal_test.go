package session

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const MaxActiveLookups = maxActiveLookups

// SaveUnsentBid journals a bid with an empty payload, like a process that crashes before it sends the bid.
func (s *Session) SaveUnsentBid(t *testing.T, clientID string, round network.Round) bid.ID {
	sealed, err := s.client.Seal(t.Context(), s.trader, round, nil)
	require.NoError(t, err)
	require.NoError(t, s.saveRecord(record{
		number: s.index.takeNumber(), round: round, key: computeKey(clientID), payloadHash: computeShortHash(nil), bidID: sealed.ID, sealed: sealed.Bytes(),
	})())
	return sealed.ID
}

// SaveEarlierManifest gives an empty journal the manifest of an earlier release, which has only the random sessionID.
func (s *Session) SaveEarlierManifest(t *testing.T, sessionID uint64) {
	require.NoError(t, s.journal.directory.WriteFile(manifestName, binary.BigEndian.AppendUint64(nil, sessionID)))
}

// CompactJournal compacts the journal as if the rounds up to through were past.
func (s *Session) CompactJournal(t *testing.T, through network.Round) {
	require.NoError(t, s.journal.compact(through))
}

// StallJournal keeps every record from the disk until the call of resume.
func (s *Session) StallJournal() (resume func()) {
	s.journal.mutex.Lock()
	return s.journal.mutex.Unlock
}

// HasRecord reports whether the bid with clientID has its position in the journal.
func (s *Session) HasRecord(clientID string) bool {
	s.index.mutex.Lock()
	defer s.index.mutex.Unlock()
	found := s.index.entries[computeKey(clientID)]
	return found != nil && found.number > 0
}

func openTestJournal(n *networktest.Network, fileSystem vfs.FS, retainedCount int) (*journal, error) {
	return openJournal(fileSystem, "journal", n.Chain, n.DeriveKey("trader"), newIndex(retainedCount))
}

func commitRecords(j *journal, records ...record) error {
	var waitForSync func() error
	for _, saved := range records {
		waitForSync = j.appendRecord(saved, j.index.addRecent(saved))
	}
	j.commitGroups()
	return waitForSync()
}

func newTestRecord(number int, round network.Round) record {
	return record{number: uint64(number), round: round, key: computeKey(strconv.Itoa(number)), sealed: bytes.Repeat([]byte{byte(number)}, 100)}
}

func TestCommittedRecordsSurvivePowerLossAndCompaction(t *testing.T) {
	n, fileSystem, random := networktest.New(t, networktest.Options{}), vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	var committed []record
	var sessionID uint64
	for round := network.Round(1); round <= 40; round++ {
		j, err := openTestJournal(n, fileSystem, DefaultRetainedBids)
		require.NoError(t, err)
		if round > 1 {
			require.Equal(t, sessionID, j.sessionID)
		}
		sessionID = j.sessionID
		require.Len(t, j.index.entries, len(committed))
		for _, expected := range committed {
			loaded := j.index.entries[expected.key].record
			if expected.round < round {
				expected.sealed, loaded.sealed = nil, nil
			}
			require.Equal(t, expected, loaded)
		}
		for range 6 {
			added := newTestRecord(len(committed)+1, round+network.Round(random.IntN(3)))
			switch random.IntN(4) {
			case 0:
				require.NoError(t, j.compact(round))
			case 1:
				if len(committed) > 0 {
					failed := &committed[random.IntN(len(committed))]
					failed.failure, failed.sealed = &failure{reasonNotSent, "timeout"}, nil
					require.NoError(t, commitRecords(j, *failed))
				}
			default:
				committed = append(committed, added)
				require.NoError(t, commitRecords(j, added))
			}
		}
		fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
	}
}

func TestJournalKeepsTheLatestAndTheOpenBidsWithinItsBound(t *testing.T) {
	const retainedCount, bidsPerRound, roundCount = 1000, 10_000, 12
	n, fileSystem := networktest.New(t, networktest.Options{}), vfs.NewMem()
	j, err := openTestJournal(n, fileSystem, retainedCount)
	require.NoError(t, err)
	distant, number := newTestRecord(1, n.Chain.Genesis.GetMaxRound()), 1
	require.NoError(t, commitRecords(j, distant))
	for round := network.Round(1); round <= roundCount; round++ {
		records := make([]record, bidsPerRound)
		for index := range records {
			number++
			records[index] = newTestRecord(number, round)
		}
		require.NoError(t, commitRecords(j, records...))
		require.NoError(t, j.compact(round))
		require.Len(t, j.index.entries, retainedCount+1)
		require.Less(t, j.recent.GetSize(), 6<<20)
		require.Less(t, j.retained.GetSize(), 4<<20)
	}
	require.NoError(t, j.directory.Close())
	j, err = openTestJournal(n, fileSystem, retainedCount)
	require.NoError(t, err)
	require.Equal(t, distant, j.index.entries[distant.key].record)
	require.NotNil(t, j.index.entries[newTestRecord(number-retainedCount+1, 0).key])
	require.Nil(t, j.index.entries[newTestRecord(2, 0).key])
	for usedNumber := 1; usedNumber <= number+bidsPerRound; usedNumber++ {
		known, _, err := j.index.startCall(newTestRecord(usedNumber, 0), Bid{ClientID: strconv.Itoa(usedNumber)}, nil)
		require.Equal(t, usedNumber <= number, known != nil || errors.Is(err, ErrAnswerEvicted), "client ID %d", usedNumber)
	}
}

func TestDistantBidsKeepNoPastOnesOnTheDisk(t *testing.T) {
	n, fileSystem := networktest.New(t, networktest.Options{}), vfs.NewCrashableMem()
	j, err := openTestJournal(n, fileSystem, 10)
	require.NoError(t, err)
	var distant []record
	lastRound := n.Chain.Genesis.GetMaxRound()
	for step := range 48 {
		round := lastRound - 100 + network.Round(step)
		records := []record{newTestRecord(100*step+1, lastRound)}
		for index := range 64 {
			records = append(records, newTestRecord(100*step+index+2, round))
			records[index+1].sealed = make([]byte, 16<<10)
		}
		require.NoError(t, commitRecords(j, records[1:33]...))
		require.NoError(t, commitRecords(j, append(records[33:], records[0])...))
		require.NoError(t, j.compact(round))
		require.Less(t, j.recent.GetSize(), compactionSize+minCompactionGrowth)
		distant = append(distant, records[0])
	}
	j, err = openTestJournal(n, fileSystem.CrashClone(vfs.CrashCloneCfg{}), 10)
	require.NoError(t, err)
	for _, expected := range distant {
		require.Equal(t, expected, j.index.entries[expected.key].record)
	}
}

func TestDamagedJournalIsRefusedEveryTimeAndAFailedOneCommitsNothing(t *testing.T) {
	n, fileSystem := networktest.New(t, networktest.Options{}), vfs.NewMem()
	j, err := openTestJournal(n, fileSystem, 1)
	require.NoError(t, err)
	require.NoError(t, commitRecords(j, newTestRecord(1, 1)))
	names, err := j.directory.ListFiles("recent")
	require.NoError(t, err)
	require.Error(t, j.directory.ModifyFile("recent/"+names[0], func(file vfs.File) error {
		_, err := file.WriteAt(make([]byte, 16), 100)
		require.NoError(t, err)
		return fmt.Errorf("injected")
	}))
	require.ErrorIs(t, commitRecords(j, newTestRecord(2, 1)), ErrJournalFailed)
	require.ErrorIs(t, j.compact(1), ErrJournalFailed)
	require.NoError(t, j.directory.Close())
	for range 2 {
		_, err = openTestJournal(n, fileSystem, 1)
		require.ErrorIs(t, err, errDamaged)
	}
}

func TestLossOfAnyPartOfAJournalIsNoticed(t *testing.T) {
	n, intact := networktest.New(t, networktest.Options{}), vfs.NewCrashableMem()
	j, err := openTestJournal(n, intact, 1)
	require.NoError(t, err)
	for number := 1; number <= 6; number++ {
		require.NoError(t, commitRecords(j, newTestRecord(number, network.Round(number))))
		require.NoError(t, j.compact(network.Round(number/2)))
	}
	require.NoError(t, commitRecords(j, newTestRecord(7, 7)))
	for _, subdirectory := range []string{"recent", "retained", "used"} {
		names, err := j.directory.ListFiles(subdirectory)
		require.NoError(t, err)
		name := subdirectory + "/" + names[0]
		data, err := j.directory.ReadRawFile(name)
		require.NoError(t, err)
		// The last two pages are the last commit and its marker.
		prefix := data[: len(data)-8192 : len(data)-8192]
		for fault, content := range map[string][]byte{"deleted": nil, "truncated": prefix, "zeroed end": append(prefix, make([]byte, 8192)...), "zeroed": make([]byte, len(data))} {
			// This is the state after a crash of the process.
			fileSystem := intact.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 2))})
			require.NoError(t, fileSystem.Remove("journal/"+name))
			if content != nil {
				file, err := fileSystem.Create("journal/"+name, vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = file.Write(bytes.Clone(content))
				require.NoError(t, errors.Join(err, file.Close()))
			}
			_, err = openTestJournal(n, fileSystem, 1)
			require.ErrorIs(t, err, errDamaged, "%s: %s", name, fault)
		}
	}
}

func TestJournalWithoutAManifestOpens(t *testing.T) {
	n, fileSystem := networktest.New(t, networktest.Options{}), vfs.NewMem()
	j, err := openTestJournal(n, fileSystem, 1)
	require.NoError(t, err)
	saved := newTestRecord(1, 1)
	require.NoError(t, commitRecords(j, saved))
	require.NoError(t, errors.Join(j.directory.WriteFile("session", []byte{7: 9}), j.directory.RemoveFile("head"), j.directory.Close()))
	for range 2 {
		j, err = openTestJournal(n, fileSystem, 1)
		require.NoError(t, err)
		require.EqualValues(t, 9, j.sessionID)
		require.Equal(t, saved, j.index.entries[saved.key].record)
		require.NoError(t, j.directory.Close())
	}
}

func TestEachFailureKeepsItsReason(t *testing.T) {
	for _, reason := range failureReasons[reasonOtherRefusal:] {
		refusal := &client.RefusalError{Reason: reason, Message: "message"}
		require.Equal(t, refusal, newFailure(refusal).toError())
	}
}

func FuzzParseRecords(f *testing.F) {
	failed := record{number: 2, isNextRound: true, failure: &failure{reasonNotSent, "timeout"}}
	f.Add(failed.appendTo(new(newTestRecord(1, 1)).appendTo(nil)))
	f.Fuzz(func(t *testing.T, data []byte) {
		encoded := []byte{}
		if parseRecords(data, func(parsed record) { encoded = parsed.appendTo(encoded) }) == nil {
			require.True(t, bytes.Equal(data, encoded))
		}
	})
}
