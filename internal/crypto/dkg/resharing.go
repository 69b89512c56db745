package dkg

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// LogHead names the last final record of a dealer's auction log. That log says which
// uses of the key are ruled out, so no successor may hold a share without it.
type LogHead struct {
	Index uint64
	Hash  network.Hash
}

// encode returns nothing for the nil head of a DKG's dealing.
func (h *LogHead) encode() []byte {
	if h == nil {
		return nil
	}
	return append(binary.BigEndian.AppendUint64(nil, h.Index), h.Hash[:]...)
}

func parseLogHead(input *decoder) *LogHead {
	return &LogHead{Index: binary.BigEndian.Uint64(input.readBytes(8)), Hash: network.Hash(input.readBytes(len(network.Hash{})))}
}

// NewResharingSession returns the session in which the committee of previous deals that epoch's secret to the keypers
// of successor. Its outcome is a record of epoch with the same public key. covered is as for NewCoverageSession.
//
// A threshold of successor learns the secret. A dealer must therefore take it from a verified roster chain.
func NewResharingSession(
	networkID network.Hash,
	epoch network.Epoch,
	previous *network.VerifiedEpoch,
	successor *network.Roster,
	covered []network.KeyperIndex,
) (*Session, error) {
	if epoch <= previous.Record.Epoch || successor.Version <= previous.Record.RosterVersion {
		return nil, fmt.Errorf("epoch %d of roster version %d cannot reshare epoch %d of roster version %d: both must increase",
			epoch, successor.Version, previous.Record.Epoch, previous.Record.RosterVersion)
	}
	s, err := NewCoverageSession(networkID, epoch, successor, covered)
	if err != nil {
		return nil, err
	}
	// The successors verify the coverage proofs, so they must agree with the dealers on who is covered.
	builder := digest.New("tuvalo/dkg-resharing/v1").AddFixed(s.id[:]).AddFixed(previous.Hash[:])
	for _, member := range covered {
		builder.AddUint64(uint64(member))
	}
	s.id, s.previous = builder.Sum(), previous
	return s, nil
}

// IsResharing reports whether NewResharingSession made the session.
func (s *Session) IsResharing() bool { return s.previous != nil }

// GetPrevious returns the epoch whose secret is reshared, or nil in a DKG.
func (s *Session) GetPrevious() *network.VerifiedEpoch { return s.previous }

// GetAuthors returns the roster whose keypers sign the entries of kind. Only a resharing's dealers have another than GetRoster.
func (s *Session) GetAuthors(kind Kind) *network.Roster {
	if kind == KindDealing && s.IsResharing() {
		return s.previous.Roster
	}
	return s.roster
}

// Reshare returns the step in which the keyper with identity deals its secret share of the previous epoch.
// yield is as Participant.Yield. A keyper of both committees also runs a Participant, for its review and endorsement.
func (s *Session) Reshare(identity ed25519.PrivateKey, share *threshold.SecretShare, head LogHead, random io.Reader, yield func()) (Step, error) {
	if !s.IsResharing() {
		return Step{}, fmt.Errorf("epoch %d is not a resharing", s.epoch)
	}
	previous := &s.previous.Record
	index, found := s.previous.Roster.FindMember(network.RoleKeyper, network.GetIdentity(identity))
	if !found || share.ComputeVerificationKey() != previous.VerificationKeys[index] {
		return Step{}, fmt.Errorf("epoch %d: the secret share is not that of identity %s in epoch %d", s.epoch, network.GetIdentity(identity), previous.Epoch)
	}
	dealer := network.KeyperIndex(index)
	secrets, err := s.readResharingSecrets(dealer, share, &head, random)
	if err != nil {
		return Step{}, fmt.Errorf("epoch %d: reshare: %w", s.epoch, err)
	}
	return s.buildDealingStep(identity, dealer, secrets, &head, yield), nil
}

// readResharingSecrets mixes the share and the whole statement into its randomness. If a restored machine repeated
// its random stream, one nonce would otherwise meet two challenges, which reveals the share.
func (s *Session) readResharingSecrets(dealer network.KeyperIndex, share *threshold.SecretShare, head *LogHead, random io.Reader) (*dealerSecrets, error) {
	var entropy [32]byte
	if _, err := io.ReadFull(random, entropy[:]); err != nil {
		return nil, err
	}
	seed := s.startDigest("tuvalo/dkg-resharing-seed/v1", dealer).AddFixed(share.Bytes()).AddFixed(head.encode()).AddFixed(entropy[:]).Sum()
	secrets, err := s.readDealerSecrets(rand.NewChaCha8(seed))
	if err != nil {
		return nil, err
	}
	secrets.coefficients[0].SetBytes(share.Bytes())
	return secrets, nil
}

// GetLogHead returns the head that a resharing's dealing names. The registry must refuse a dealing whose head
// is not in its log, because no successor could confirm it.
func (e *Entry) GetLogHead() (head LogHead, exists bool) {
	if e.dealing == nil || e.dealing.logHead == nil {
		return LogHead{}, false
	}
	return *e.dealing.logHead, true
}

// ConfirmDealing removes dealer from Step.UnconfirmedDealers. The caller has synced the board and coverageProof, which is nil if no
// member is covered. hasRecord reports whether the caller has verified and synced the auction log through a head.
func (p *Participant) ConfirmDealing(dealer network.KeyperIndex, coverageProof []byte, hasRecord func(LogHead) bool) error {
	session := p.board.session
	if !slices.Contains(p.listUnconfirmedDealers(), dealer) {
		return fmt.Errorf("epoch %d: dealer %d needs no confirmation", session.epoch, dealer)
	}
	entry := p.board.entries[slices.IndexFunc(p.board.entries, func(e *Entry) bool { return e.Kind == KindDealing && e.Author == dealer })]
	if head := *entry.dealing.logHead; !hasRecord(head) {
		return session.wrapError(entry, fmt.Errorf("auction record %d with hash %s is not synced", head.Index, head.Hash))
	}
	if session.GetCoveredCount() > 0 {
		if err := session.VerifyCoverage(entry, coverageProof, p.Yield); err != nil {
			return err
		}
	}
	p.confirmed[dealer] = true
	return nil
}

func (p *Participant) listUnconfirmedDealers() []network.KeyperIndex {
	if board := p.board; !board.session.IsResharing() || board.phase != PhaseEndorsing || board.answered[p.index] {
		return nil
	}
	return slices.DeleteFunc(p.board.GetQualifiedDealers(), func(dealer network.KeyperIndex) bool { return p.confirmed[dealer] })
}
