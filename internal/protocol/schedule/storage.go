package schedule

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The stored state is these keys. Numbers are 16 hexadecimal digits.
//
//	header                  RegistryHeader
//	roster/VERSION          RosterChange
//	proposal/HASH           RegistryProposal
//	board/EPOCH/INDEX       DKG entry
//	coverage/EPOCH/DEALER   coverage proof
//	entry/INDEX             ScheduleEntry
const (
	formatVersion = 1
	headerKey     = "header"
)

func formatRosterKey(version uint64) string { return fmt.Sprintf("roster/%016x", version) }
func formatProposalKey(hash []byte) string  { return fmt.Sprintf("proposal/%x", hash) }
func formatBoardKey(epoch, index uint64) string {
	return fmt.Sprintf("board/%016x/%016x", epoch, index)
}
func formatCoverageKey(epoch, dealer uint64) string {
	return fmt.Sprintf("coverage/%016x/%016x", epoch, dealer)
}
func formatScheduleEntryKey(index uint64) string { return fmt.Sprintf("entry/%016x", index) }

// Reader reads the stored state.
type Reader interface {
	// Get returns a value that the caller may keep, or nil if key is absent.
	Get(key string) ([]byte, error)
}

// Writer changes the stored state. The writes of one Apply must become visible atomically.
type Writer interface {
	Set(key string, value []byte) error
	Delete(key string) error
}

// transaction keeps the first error of a series of writes.
type transaction struct {
	writer Writer
	err    error
}

func (t *transaction) set(key string, value []byte) { t.err = cmp.Or(t.err, t.writer.Set(key, value)) }
func (t *transaction) delete(key string)            { t.err = cmp.Or(t.err, t.writer.Delete(key)) }

func (t *transaction) setMessage(key string, message proto.Message) {
	value, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	t.err = cmp.Or(t.err, err)
	t.set(key, value)
}

func readMessage(reader Reader, key string, message proto.Message) (found bool, err error) {
	value, err := reader.Get(key)
	if err == nil && value != nil {
		err = proto.Unmarshal(value, message)
	}
	if err != nil {
		return false, fmt.Errorf("read %s: %w", key, err)
	}
	return value != nil, nil
}

// Load rebuilds the state from storage, which may be empty. genesis holds only
// roster version 0. Load reads no schedule entry.
func Load(genesis *network.Chain, reader Reader) (*State, error) {
	header := &peerpb.RegistryHeader{FormatVersion: formatVersion}
	s := &State{
		chain: genesis, header: header,
		boardSet: newBoardSet(&header.Epochs, &header.LastEpoch, &header.FailureCount),
		sharings: newBoardSet(&header.Sharings, &header.LastSharing, &header.SharingFailureCount),
	}
	if _, err := readMessage(reader, headerKey, s.header); err != nil {
		return nil, err
	}
	if s.header.GetFormatVersion() != formatVersion {
		return nil, fmt.Errorf("registry state has format version %d, expected %d", s.header.GetFormatVersion(), formatVersion)
	}
	var fields convert.Reader
	for version := uint64(1); version <= s.header.GetRosterVersion(); version++ {
		var change tuvalov1.RosterChange
		_, err := readMessage(reader, formatRosterKey(version), &change)
		if err == nil {
			s.chain, err = s.chain.Extend(fields.ReadRosterChange(&change))
		}
		if err != nil {
			return nil, fmt.Errorf("load roster version %d: %w", version, err)
		}
	}
	for _, hash := range s.header.GetProposalHashes() {
		var stored peerpb.RegistryProposal
		if _, err := readMessage(reader, formatProposalKey(hash), &stored); err != nil {
			return nil, err
		}
		s.proposals = append(s.proposals, &Proposal{
			Hash:     convert.ReadFixed[network.Hash](&fields, "proposal hash", hash),
			Change:   fields.ReadRosterChange(stored.GetChange()),
			proposer: convert.ReadFixed[network.Identity](&fields, "proposer", stored.GetProposer()),
		})
	}
	for _, open := range slices.Concat(s.header.GetEpochs(), s.header.GetSharings()) {
		if err := s.loadBoard(reader, open); err != nil {
			return nil, fmt.Errorf("load the board of epoch %d: %w", open.GetEpoch(), err)
		}
	}
	if fields.Err != nil {
		return nil, fmt.Errorf("load the registry state: %w", fields.Err)
	}
	return s, nil
}

func (s *State) buildSession(open *peerpb.RegistryEpoch) (*dkg.Session, error) {
	roster, err := s.chain.GetRoster(open.GetRosterVersion())
	if err != nil {
		return nil, err
	}
	var previous *network.VerifiedEpoch
	if open.GetPrevious() != nil {
		var reader convert.Reader
		previous, err = s.chain.VerifyEpoch(reader.ReadEpoch(open.GetPrevious()))
		if err = cmp.Or(reader.Err, err); err != nil {
			return nil, fmt.Errorf("the sharing that epoch %d reshares: %w", open.GetEpoch(), err)
		}
	}
	return NewSession(s.chain.ID, network.Epoch(open.GetEpoch()), roster, open.GetCoverage(), previous)
}

func (s *State) loadBoard(reader Reader, open *peerpb.RegistryEpoch) error {
	if open.GetRestoredRecord() != nil {
		return nil
	}
	session, err := s.buildSession(open)
	if err != nil {
		return err
	}
	board := dkg.NewBoard(session)
	s.getBoardSet(session.GetEpoch()).boards[session.GetEpoch()] = board
	for index := range open.GetBoardEntryCount() {
		data, err := reader.Get(formatBoardKey(open.GetEpoch(), index))
		if err != nil {
			return err
		}
		entry, err := board.GetSession().Parse(data)
		if err != nil {
			return err
		}
		if err := board.Apply(entry); err != nil {
			return err
		}
	}
	return nil
}

// ReadEntries returns up to count consecutive schedule entries from index first.
func ReadEntries(reader Reader, first uint64, count int) (entries []*peerpb.ScheduleEntry, err error) {
	for index := first; len(entries) < count; index++ {
		entry := &peerpb.ScheduleEntry{}
		if found, err := readMessage(reader, formatScheduleEntryKey(index), entry); !found {
			return entries, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}
