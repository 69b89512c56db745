package dkg

import (
	"crypto/ed25519"
	"fmt"
	"io"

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
}

// receivedShare is the participant's share from one dealer.
type receivedShare struct {
	decrypted, valid bool
	value            fr.Element
}

// Participant is one keyper's side of a DKG. It holds only caches, so a restarted
// keyper makes a new one over the same entries. It only reads its board, and is
// not safe for concurrent use.
type Participant struct {
	board         *Board
	index         network.KeyperIndex
	identity      ed25519.PrivateKey
	decryptionKey fr.Element
	random        io.Reader

	dealingEntry []byte
	received     []receivedShare
	secretShare  *threshold.SecretShare
}

// NewParticipant returns the participant for the committee member that has
// identity. Its dealing is drawn from random.
func NewParticipant(board *Board, identity ed25519.PrivateKey, decryptionSeed [32]byte, random io.Reader) (*Participant, error) {
	session := board.session
	index, found := session.roster.FindMember(network.RoleKeyper, network.GetIdentity(identity))
	if !found {
		return nil, fmt.Errorf("epoch %d: identity %s is not in the committee", session.epoch, network.GetIdentity(identity))
	}
	if member, key := session.roster.Keypers[index], DeriveEncryptionKey(decryptionSeed); member.EncryptionKey != key {
		return nil, fmt.Errorf("epoch %d: the roster lists encryption key %s for %s, but its decryption key belongs to %s", session.epoch, member.EncryptionKey, member.Name, key)
	}
	return &Participant{
		board: board, index: network.KeyperIndex(index), identity: identity, decryptionKey: deriveDecryptionKey(decryptionSeed),
		random: random, received: make([]receivedShare, len(board.dealers)),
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
	case board.phase == PhaseAborted:
		return Step{}, nil
	case board.phase == PhaseDealing && !board.answered[p.index]:
		entry, err := p.getDealingEntry()
		return Step{Entry: entry}, err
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
	return Step{SecretShare: p.secretShare, Entry: p.getEntryAfterComplaints()}, nil
}

func (p *Participant) signEntry(kind Kind, body []byte) []byte {
	return p.board.session.signEntry(p.identity, p.index, kind, body)
}

func (p *Participant) getDealingEntry() ([]byte, error) {
	if p.dealingEntry == nil {
		session := p.board.session
		secrets, err := session.readDealerSecrets(p.random)
		if err != nil {
			return nil, fmt.Errorf("epoch %d: deal: %w", session.epoch, err)
		}
		d := session.newDealing(p.index, secrets)
		session.proveDealing(p.index, d, secrets)
		p.dealingEntry = p.signEntry(KindDealing, d.encode())
	}
	return p.dealingEntry, nil
}

// decryptShares checks each dealer's share by itself. A check of only their sum
// would miss two errors that cancel, and those shares could not repair another keyper's.
func (p *Participant) decryptShares() {
	for _, dealer := range p.board.GetQualifiedDealers() {
		state, share := &p.board.dealers[dealer], &p.received[dealer]
		if !share.decrypted {
			sharedPoint := curve.MultiplySecretG1(&state.dealing.ephemeralKey, &p.decryptionKey)
			share.value, share.valid = p.board.session.decryptShare(dealer, p.index, state.dealing, sharedPoint)
			share.decrypted = true
		}
		if !share.valid && len(state.repairs) == p.board.session.roster.Threshold {
			share.value, share.valid = interpolateShare(state.repairs, p.index), true
		}
	}
}

// listComplaints returns a complaint for each bad share whose dealer is neither excluded nor exposed.
func (p *Participant) listComplaints() (items [][]byte) {
	for _, dealer := range p.board.GetQualifiedDealers() {
		if state := &p.board.dealers[dealer]; !p.received[dealer].valid && state.repairs == nil {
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
	if p.secretShare != nil {
		return nil
	}
	var sum fr.Element
	for _, dealer := range p.board.GetQualifiedDealers() {
		if !p.received[dealer].valid {
			return nil
		}
		sum.Add(&sum, &p.received[dealer].value)
	}
	if p.secretShare, err = threshold.ParseSecretShare(sum.Marshal()); err != nil {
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
