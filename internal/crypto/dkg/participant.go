package dkg

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Step is what a keyper must do for the current state of a board.
type Step struct {
	// SecretShare is set in every step from the one in which it can be derived. It
	// belongs to the record of Board.GetRecord. Save it durably before posting Entry.
	SecretShare *threshold.SecretShare
	// Entry is the encoded entry to post, or nil if there is none.
	Entry []byte
	// CoverageProof is posted with Entry, if that is a dealing and the session has covered members.
	CoverageProof []byte
	// BadDealers have given this covered member a bad share. Pass the coverage proof
	// of each to RecoverShare, then compute the step again.
	BadDealers []network.KeyperIndex
	// UnconfirmedDealers hold back the endorsement of a resharing. Pass each to ConfirmDealing, then compute the step again.
	UnconfirmedDealers []network.KeyperIndex
}

// receivedShare is the participant's share from one dealer.
type receivedShare struct {
	decrypted, valid bool
	value            fr.Element
}

// Participant is one keyper's side of a DKG, or a successor's side of a resharing. It holds only caches, so a restarted
// keyper makes a new one over the same entries. It only reads its board, and is
// not safe for concurrent use.
type Participant struct {
	board         *Board
	index         network.KeyperIndex
	identity      ed25519.PrivateKey
	decryptionKey fr.Element
	random        io.Reader

	// Yield is called between the parts of a long computation, and may block. The default does nothing.
	Yield func()

	dealingStep Step
	received    []receivedShare
	confirmed   []bool
	secretShare *threshold.SecretShare
}

// NewParticipant returns the participant for the committee member that has
// identity. Its dealing is drawn from random.
func NewParticipant(
	board *Board,
	identity ed25519.PrivateKey,
	decryptionSeed [32]byte,
	random io.Reader,
) (*Participant, error) {
	session := board.session
	index, found := session.roster.FindMember(network.RoleKeyper, network.GetIdentity(identity))
	if !found {
		return nil, fmt.Errorf("epoch %d: identity %s is not in the committee", session.epoch, network.GetIdentity(identity))
	}
	if member, key := session.roster.Keypers[index], DeriveEncryptionKey(decryptionSeed); member.EncryptionKey != key {
		return nil, fmt.Errorf(
			"epoch %d: the roster lists encryption key %s for %s, but its decryption key belongs to %s",
			session.epoch,
			member.EncryptionKey,
			member.Name,
			key,
		)
	}
	return &Participant{
		board: board, index: network.KeyperIndex(index), identity: identity, decryptionKey: deriveDecryptionKey(decryptionSeed),
		random: random, Yield: func() {}, received: make([]receivedShare, len(board.dealers)), confirmed: make([]bool, len(board.dealers)),
	}, nil
}

// ComputeStep returns the step for the board as it is now. Call it again whenever
// the board has changed. For an unchanged board it returns the same bytes.
func (p *Participant) ComputeStep() (Step, error) {
	board := p.board
	if board.unverified {
		return Step{}, fmt.Errorf("epoch %d: the board has an entry that did not pass Session.Verify", board.session.epoch)
	}
	switch {
	case board.phase == PhaseAborted, board.phase == PhaseDealing && board.session.IsResharing():
		return Step{}, nil
	case board.phase == PhaseDealing && !board.answered[p.index]:
		return p.getDealingStep()
	}
	p.decryptShares()
	switch {
	case board.phase == PhaseComplaints && !board.answered[p.index]:
		return Step{Entry: p.signEntry(KindReview, encodeDealerList(p.listComplaints()))}, nil
	case board.phase < PhaseEndorsing:
		return Step{}, nil
	}
	if err := p.deriveSecretShare(); err != nil {
		return Step{}, err
	}
	if p.secretShare == nil && board.session.IsCovered(p.index) {
		return Step{BadDealers: p.listBadDealers()}, nil
	}
	if dealers := p.listUnconfirmedDealers(); len(dealers) > 0 {
		return Step{SecretShare: p.secretShare, UnconfirmedDealers: dealers}, nil
	}
	return Step{SecretShare: p.secretShare, Entry: p.getEntryAfterComplaints()}, nil
}

func (p *Participant) signEntry(kind Kind, body []byte) []byte {
	return p.board.session.signEntry(p.identity, p.index, kind, body)
}

func (p *Participant) getDealingStep() (Step, error) {
	if p.dealingStep.Entry != nil {
		return p.dealingStep, nil
	}
	session := p.board.session
	secrets, err := session.readDealerSecrets(p.random)
	if err != nil {
		return Step{}, fmt.Errorf("epoch %d: deal: %w", session.epoch, err)
	}
	p.dealingStep = session.buildDealingStep(p.identity, p.index, secrets, nil, p.Yield)
	return p.dealingStep, nil
}

func (s *Session) buildDealingStep(identity ed25519.PrivateKey, dealer network.KeyperIndex, secrets *dealerSecrets, head *LogHead, yield func()) Step {
	d := s.newDealing(dealer, secrets, yield)
	d.logHead = head
	s.proveDealing(dealer, d, secrets)
	step := Step{Entry: s.signEntry(identity, dealer, KindDealing, d.encode())}
	if s.GetCoveredCount() > 0 {
		statement := s.newCoverageStatement(dealer, d)
		shares := secrets.computeShares(statement.recipients)
		step.CoverageProof = statement.prove(shares, &secrets.ephemeral, yield).encode()
	}
	return step
}

// decryptShares checks each dealer's share by itself. A check of only their sum
// would miss two errors that cancel, and those shares could not repair another keyper's.
func (p *Participant) decryptShares() {
	for _, dealer := range p.board.GetQualifiedDealers() {
		state, share := &p.board.dealers[dealer], &p.received[dealer]
		if !share.decrypted {
			p.Yield()
			sharedPoint := curve.MultiplySecretG1(&state.dealing.ephemeralKey, &p.decryptionKey)
			share.value, share.valid = p.board.session.decryptShare(dealer, p.index, state.dealing, sharedPoint)
			share.decrypted = true
		}
		if !share.valid && len(state.repairs) == p.board.session.roster.Threshold {
			share.value, share.valid = interpolateShare(state.repairs, p.index), true
		}
	}
}

func (p *Participant) listBadDealers() []network.KeyperIndex {
	return slices.DeleteFunc(p.board.GetQualifiedDealers(), func(dealer network.KeyperIndex) bool {
		return p.received[dealer].valid
	})
}

// RecoverShare decrypts the participant's share from the coverage proof of one of Step.BadDealers.
// It checks the share against the dealing, so the proof may come from anyone, unverified.
func (p *Participant) RecoverShare(dealer network.KeyperIndex, coverageProof []byte) error {
	session := p.board.session
	share, err := p.decryptCoverage(dealer, p.board.dealers[dealer].dealing, coverageProof)
	if err != nil {
		return fmt.Errorf("epoch %d: recover the share from %s: %w", session.epoch, session.GetAuthors(KindDealing).Keypers[dealer].Name, err)
	}
	p.received[dealer] = receivedShare{decrypted: true, valid: true, value: share}
	return nil
}

func (p *Participant) decryptCoverage(dealer network.KeyperIndex, d *dealing, coverageProof []byte) (fr.Element, error) {
	statement := p.board.session.newCoverageStatement(dealer, d)
	proof, err := statement.parseProof(coverageProof)
	if err != nil {
		return fr.Element{}, err
	}
	return statement.decrypt(proof, p.index, &p.decryptionKey)
}

// listComplaints returns a complaint for each bad share whose dealer is neither excluded nor exposed.
func (p *Participant) listComplaints() (items [][]byte) {
	for _, dealer := range p.listBadDealers() {
		if state := &p.board.dealers[dealer]; state.repairs == nil {
			items = append(items, p.board.session.newComplaint(p.index, dealer, state.dealing, &p.decryptionKey).encode())
		}
	}
	return items
}

func (p *Participant) listRepairs() (items [][]byte) {
	for _, dealer := range p.board.GetQualifiedDealers() {
		if share := p.received[dealer]; share.valid && p.board.needsRepair(dealer, p.index) {
			items = append(items, appendScalars(appendIndex(nil, dealer), share.value))
		}
	}
	return items
}

// deriveSecretShare sets secretShare once every qualified dealer's share is valid.
func (p *Participant) deriveSecretShare() (err error) {
	if p.secretShare != nil || len(p.listBadDealers()) > 0 {
		return nil
	}
	p.secretShare, err = p.board.combination.combineShares(func(dealer network.KeyperIndex) fr.Element { return p.received[dealer].value })
	if err != nil {
		return fmt.Errorf("epoch %d: %w", p.board.session.epoch, err)
	}
	return nil
}

func (p *Participant) getEntryAfterComplaints() []byte {
	if board := p.board; p.secretShare != nil && board.phase == PhaseEndorsing && !board.answered[p.index] {
		hash := board.epochHash
		endorsement := network.Sign(p.identity, hash)
		return p.signEntry(KindEndorsement, append(hash[:], endorsement[:]...))
	}
	if complaints := p.listComplaints(); complaints != nil {
		return p.signEntry(KindLateComplaint, encodeDealerList(complaints))
	}
	if repairs := p.listRepairs(); repairs != nil {
		return p.signEntry(KindRepair, encodeDealerList(repairs))
	}
	return nil
}
