package schedule

import (
	"errors"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Coverage proofs are stored beside a board's entries, and not held in memory. They are 16 times as
// large as the dealings with 21 of 64 keypers covered, and only a cheated keyper ever reads one.

// NewSession returns the session of a board that reshares previous, or of a DKG if that is nil.
// For a DKG, a nil coverage selects dkg.VersionRepair.
func NewSession(
	networkID network.Hash, epoch network.Epoch, roster *network.Roster, coverage *peerpb.BoardCoverage, previous *network.VerifiedEpoch,
) (*dkg.Session, error) {
	covered := convert.Map(coverage.GetKeyperIndexes(), func(index uint32) network.KeyperIndex {
		return network.KeyperIndex(min(index, network.MaxKeypers))
	})
	switch {
	case previous != nil:
		return dkg.NewResharingSession(networkID, epoch, previous, roster, covered)
	case coverage == nil:
		return dkg.NewSession(networkID, epoch, roster), nil
	}
	return dkg.NewCoverageSession(networkID, epoch, roster, covered)
}

// NewEntryCommand returns the command that posts a DKG entry. coverageProof is nil except for a dealing.
func NewEntryCommand(entry, coverageProof []byte) *peerpb.RegistryCommand {
	if coverageProof == nil {
		return &peerpb.RegistryCommand{Kind: &peerpb.RegistryCommand_BoardEntry{BoardEntry: entry}}
	}
	dealing := &peerpb.RegistryCoveredDealing{Entry: entry, CoverageProof: coverageProof}
	return &peerpb.RegistryCommand{Kind: &peerpb.RegistryCommand_CoveredDealing{CoveredDealing: dealing}}
}

// GetPostedEntry reverses NewEntryCommand. entry is nil for a command of another kind.
func GetPostedEntry(command *peerpb.RegistryCommand) (entry, coverageProof []byte) {
	if dealing := command.GetCoveredDealing(); dealing != nil {
		return dealing.GetEntry(), dealing.GetCoverageProof()
	}
	return command.GetBoardEntry(), nil
}

// VerifyPostedEntry makes the checks that Apply leaves to the node that proposes a keyper's entry.
// yield is that of dkg.Session.VerifyCoverage.
func VerifyPostedEntry(session *dkg.Session, command *peerpb.RegistryCommand, yield func()) error {
	data, coverageProof := GetPostedEntry(command)
	entry, err := session.Verify(data)
	if err != nil || !needsCoverageProof(session, entry) {
		return err
	}
	return session.VerifyCoverage(entry, coverageProof, yield)
}

func needsCoverageProof(session *dkg.Session, entry *dkg.Entry) bool {
	return entry.Kind == dkg.KindDealing && session.GetCoveredCount() > 0
}

func checkCoveragePresence(session *dkg.Session, entry *dkg.Entry, coverageProof []byte) error {
	switch isNeeded := needsCoverageProof(session, entry); {
	case isNeeded && len(coverageProof) == 0:
		return fmt.Errorf("epoch %d: the dealing has no coverage proof for the %d absent keypers; upgrade this keyper",
			session.GetEpoch(), session.GetCoveredCount())
	case !isNeeded && len(coverageProof) > 0:
		return fmt.Errorf("epoch %d: this %s takes no coverage proof", session.GetEpoch(), entry.Kind)
	}
	return nil
}

// GetBoardVersion returns the highest version of any board so far. No later board has a lower one.
func (s *State) GetBoardVersion() int { return max(dkg.VersionRepair, int(s.header.GetBoardVersion())) }

func (s *State) prepareCoveredStart(start *peerpb.RegistryCoveredStart) (mutation, error) {
	switch {
	case start.GetCoverage() == nil:
		return nil, errors.New("a covered start has no coverage")
	case start.GetRosterVersion() != s.header.GetRosterVersion():
		return nil, fmt.Errorf("%w: the coverage refers to roster version %d", ErrRedundant, start.GetRosterVersion())
	}
	return s.prepareStart(start.GetEpoch(), start.GetCoverage())
}

// AttachCoverageProofs adds the proofs to a response from the board of a long-term key, whose keypers store
// them all. It shortens the response to about maxResponseSize bytes.
func AttachCoverageProofs(reader Reader, session *dkg.Session, response *peerpb.BoardResponse) error {
	size := 0
	for index, data := range response.GetEntries() {
		if size >= maxResponseSize {
			response.Entries = response.Entries[:index]
			break
		}
		var stored *peerpb.BoardResponse
		entry, err := session.Parse(data)
		if err == nil && needsCoverageProof(session, entry) {
			stored, err = ReadCoverageProof(reader, &peerpb.BoardRequest{Epoch: uint64(session.GetEpoch()), CoverageDealer: new(uint32(entry.Author))})
		}
		if err != nil {
			return err
		}
		response.EntryProofs, size = append(response.EntryProofs, stored.GetCoverageProof()), size+len(data)+len(stored.GetCoverageProof())
	}
	return nil
}

// ReadCoverageProof answers a request that has a coverage dealer.
func ReadCoverageProof(reader Reader, request *peerpb.BoardRequest) (*peerpb.BoardResponse, error) {
	proof, err := reader.Get(formatCoverageKey(request.GetEpoch(), uint64(request.GetCoverageDealer())))
	if err == nil && proof == nil {
		err = fmt.Errorf(
			"the board of epoch %d has no coverage proof of dealer %d",
			request.GetEpoch(),
			request.GetCoverageDealer(),
		)
	}
	return &peerpb.BoardResponse{CoverageProof: proof}, err
}
