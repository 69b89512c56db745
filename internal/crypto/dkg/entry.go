package dkg

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	formatVersion = 1
	// headerSize covers the format version, the kind and the epoch.
	headerSize = 1 + 1 + 8
	indexSize  = 2
)

// Kind is the type of an entry. The values are part of the encoding.
type Kind uint8

// Keypers sign the first five kinds. The registry's leader proposes the others, unsigned.
const (
	KindDealing Kind = iota + 1
	KindReview
	KindEndorsement
	KindLateComplaint
	KindRepair
	KindCloseDealing
	KindCloseComplaints
	KindActivate
	KindAbort
)

var kindNames = [...]string{
	"dealing",
	"review",
	"endorsement",
	"late_complaint",
	"repair",
	"close_dealing",
	"close_complaints",
	"activate",
	"abort",
}

func (k Kind) String() string {
	if k < KindDealing || k > KindAbort {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return kindNames[k-KindDealing]
}

// IsLeaderKind reports whether entries of this kind are unsigned. A registry must
// not take them from a keyper.
func (k Kind) IsLeaderKind() bool { return k >= KindCloseDealing }

// Entry is a parsed entry of a board. It is immutable.
type Entry struct {
	Kind Kind
	// Author is the signer, as an index into Session.GetAuthors. It is 0 for a leader's entry.
	Author network.KeyperIndex

	data      []byte
	sessionID network.Hash
	verified  bool

	dealing     *dealing
	complaints  []complaint
	repairs     []repair
	epochHash   network.Hash
	endorsement network.Signature
}

// repair is the author's share from a dealer that a late complaint has exposed.
type repair struct {
	dealer network.KeyperIndex
	share  fr.Element
}

// Bytes returns the entry's only encoding. The caller must not modify it.
func (e *Entry) Bytes() []byte { return e.data }

// ParseHeader returns the epoch and the kind of an encoded entry, to find its session.
func ParseHeader(data []byte) (network.Epoch, Kind, error) {
	switch {
	case len(data) < headerSize:
		return 0, 0, fmt.Errorf("DKG entry has %d bytes, expected at least %d", len(data), headerSize)
	case data[0] != formatVersion:
		return 0, 0, fmt.Errorf("DKG entry has format version %d, expected %d", data[0], formatVersion)
	case Kind(data[1]) < KindDealing || Kind(data[1]) > KindAbort:
		return 0, 0, fmt.Errorf("DKG entry has the unknown %s", Kind(data[1]))
	}
	return network.Epoch(binary.BigEndian.Uint64(data[2:])), Kind(data[1]), nil
}

func (s *Session) encodeHeader(kind Kind) []byte {
	return binary.BigEndian.AppendUint64([]byte{formatVersion, byte(kind)}, uint64(s.epoch))
}

// NewLeaderEntry returns the entry of a kind for which IsLeaderKind is true.
func (s *Session) NewLeaderEntry(kind Kind) *Entry {
	entry, err := s.Verify(s.encodeHeader(kind))
	if err != nil {
		panic(err) // The caller passed a kind that keypers sign.
	}
	return entry
}

func (s *Session) signEntry(key ed25519.PrivateKey, author network.KeyperIndex, kind Kind, body []byte) []byte {
	unsigned := append(appendIndex(s.encodeHeader(kind), author), body...)
	signature := network.Sign(key, s.computeEntryDigest(author, unsigned))
	return append(unsigned, signature[:]...)
}

func (s *Session) computeEntryDigest(author network.KeyperIndex, unsigned []byte) network.Hash {
	return s.startDigest("tuvalo/dkg-entry/v1", author).AddVariable(unsigned).Sum()
}

// Parse checks the encoding of an entry, but no signature or proof. It is for a
// registry that applies or replays its own log. The entry retains data.
func (s *Session) Parse(data []byte) (*Entry, error) {
	epoch, kind, err := ParseHeader(data)
	if err != nil {
		return nil, err
	}
	if epoch != s.epoch {
		return nil, fmt.Errorf("%s is for epoch %d, expected %d", kind, epoch, s.epoch)
	}
	// A threshold of repairs would publish the dealer's constant term, which is its share of the same secret.
	if s.IsResharing() && (kind == KindLateComplaint || kind == KindRepair) {
		return nil, fmt.Errorf("epoch %d: a resharing accepts no %s", s.epoch, kind)
	}
	entry := &Entry{Kind: kind, data: data, sessionID: s.id}
	input := &decoder{remaining: data[headerSize:], dealerCount: len(s.GetAuthors(KindDealing).Keypers)}
	if !kind.IsLeaderKind() {
		entry.Author = input.readIndex(len(s.GetAuthors(kind).Keypers))
		s.parseBody(entry, input)
		input.readBytes(ed25519.SignatureSize)
	}
	if err := input.finish(); err != nil {
		return nil, fmt.Errorf("epoch %d: parse %s: %w", s.epoch, kind, err)
	}
	return entry, nil
}

func (s *Session) parseBody(entry *Entry, input *decoder) {
	switch entry.Kind {
	case KindDealing:
		entry.dealing = s.parseDealing(input)
	case KindReview, KindLateComplaint:
		input.readDealerList(entry.Kind == KindReview, func(dealer network.KeyperIndex) {
			entry.complaints = append(entry.complaints, parseComplaint(dealer, input))
		})
	case KindEndorsement:
		copy(entry.epochHash[:], input.readBytes(len(entry.epochHash)))
		copy(entry.endorsement[:], input.readBytes(len(entry.endorsement)))
	case KindRepair:
		input.readDealerList(false, func(dealer network.KeyperIndex) {
			entry.repairs = append(entry.repairs, repair{dealer: dealer, share: input.readScalar()})
		})
	}
}

// Verify parses an entry and checks everything that does not depend on the
// board: signatures, proofs and subgroup membership. The entry retains data.
func (s *Session) Verify(data []byte) (*Entry, error) {
	entry, err := s.Parse(data)
	if err != nil {
		return nil, err
	}
	if !entry.Kind.IsLeaderKind() {
		if err := s.verifySigned(entry); err != nil {
			return nil, s.wrapError(entry, err)
		}
	}
	entry.verified = true
	return entry, nil
}

func (s *Session) verifySigned(entry *Entry) error {
	identity := s.GetAuthors(entry.Kind).Keypers[entry.Author].Identity
	offset := len(entry.data) - ed25519.SignatureSize
	if !identity.VerifyCofactorless(
		s.computeEntryDigest(entry.Author, entry.data[:offset]),
		network.Signature(entry.data[offset:]),
	) {
		return errors.New("invalid signature")
	}
	switch entry.Kind {
	case KindDealing:
		return s.verifyDealing(entry.Author, entry.dealing)
	case KindEndorsement:
		if !identity.VerifyCofactorless(entry.epochHash, entry.endorsement) {
			return errors.New("invalid signature on the epoch hash")
		}
	}
	for i := range entry.complaints {
		if err := s.verifyComplaint(entry.Author, &entry.complaints[i]); err != nil {
			return fmt.Errorf("complaint against dealer %d: %w", entry.complaints[i].dealer, err)
		}
	}
	return nil
}

func (s *Session) wrapError(entry *Entry, err error) error {
	if entry.Kind.IsLeaderKind() {
		return fmt.Errorf("epoch %d: %s: %w", s.epoch, entry.Kind, err)
	}
	return fmt.Errorf("epoch %d: %s of %s: %w", s.epoch, entry.Kind, s.GetAuthors(entry.Kind).Keypers[entry.Author].Name, err)
}
