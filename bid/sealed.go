// Package bid seals a payload to a future round and opens it with that round's key.
//
// A sealed bid is a Boneh-Franklin key encapsulation, an AES-256-GCM ciphertext and
// the trader's Ed25519 signature. Integers are big-endian.
//
//	offset  size
//	     0     1  format version: 1 for a round, 2 for an auction
//	     1     8  round, or the auction's closing round
//	     9     8  epoch, or the auction's number
//	    17    32  trader
//	    49    16  bid ID
//	    65    48  U, a compressed G1 point
//	   113    12  nonce
//	   125  c+18  ciphertext of: payload length (2), payload, zeros up to the size class c; tag (16)
//	 c+143    64  signature
//
// An auction's bid is sealed to the auction's identity and opens with the auction's key. That identity also takes the
// place of the market ID in the signature and of the epoch hash in the key, so no bid passes for one of a round.
//
// Whether a bid opens depends only on its bytes and the round key. The package performs no I/O.
package bid

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/eddsa"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Size limits, in bytes.
const (
	MaxPayloadSize = 16384
	MinSealedSize  = minSizeClass + overhead
	MaxSealedSize  = MaxPayloadSize + overhead
)

const (
	roundFormat   = 1
	auctionFormat = 2
	minSizeClass  = 256

	roundOffset  = 1
	epochOffset  = 9
	traderOffset = 17
	idOffset     = 49
	pointOffset  = 65
	nonceOffset  = 113
	headerSize   = 125

	lengthSize    = 2
	tagSize       = 16
	signatureSize = len(network.Signature{})
	overhead      = headerSize + lengthSize + tagSize + signatureSize
)

var (
	// ErrOversized marks a payload or a sealed bid above its size limit.
	ErrOversized = errors.New("oversized bid")
	// ErrInvalid marks a bid that its trader encrypted or padded wrongly.
	ErrInvalid = errors.New("invalid bid")
)

// ID identifies a bid among those of its trader.
type ID [16]byte

// NewID returns a new ID: the Unix time in milliseconds (6 bytes), then 10 random bytes. Any other
// ID works too, but gateways check time-ordered ones for reuse without reading their disks.
func NewID() (id ID) {
	binary.BigEndian.PutUint64(id[:], uint64(time.Now().UnixMilli())<<16)
	_, _ = rand.Read(id[6:]) // Read never returns an error.
	return id
}

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText returns hexadecimal text.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText parses hexadecimal text.
func (id *ID) UnmarshalText(text []byte) error { return network.DecodeHex("bid ID", id[:], text) }

// getSizeClass returns the length to which a payload is padded: a power of two, at least 256.
func getSizeClass(payloadSize int) int {
	return 1 << bits.Len(uint(max(payloadSize, minSizeClass)-1))
}

// Sealed is a sealed bid with a valid layout. Its fields describe its bytes and must not be modified.
type Sealed struct {
	// In the bid of an auction, Round is a closing round and Epoch is the auction's number.
	Round  network.Round
	Epoch  network.Epoch
	Trader network.Identity
	ID     ID
	// Point is the encapsulation U. DecodePoints validates it.
	Point network.G1

	data      []byte
	isExposed bool
	// delivery is nil unless the bid has a due check.
	delivery *deliveryState
	// history is nil for a result of Parse, whose earlier submissions are unknown.
	history *submissionHistory
}

type deliveryState struct {
	isDue            func() bool
	sentCopyCount    atomic.Int64
	writtenCopyCount atomic.Int64
}

type submissionHistory struct {
	pendingCount     atomic.Int64
	isPossiblyStored atomic.Bool
}

// IsExposed reports whether sending the bid would disclose its payload: its encapsulation was marked by MarkExposed,
// or it is unsent and its round is due. The bytes do not record that.
func (s *Sealed) IsExposed() bool { return s.isExposed || (s.IsUnsent() && s.delivery.isDue()) }

// HasDueCheck reports whether IsExposed considers the bid's round. It does not for a result of Parse.
func (s *Sealed) HasDueCheck() bool { return s.isExposed || s.delivery != nil }

// IsUnsent reports whether the bid has a due check, and no gateway is known to have a copy of it.
func (s *Sealed) IsUnsent() bool { return s.delivery != nil && s.delivery.sentCopyCount.Load() == 0 }

// WithDueCheck returns a copy that counts as unsent, and reports IsExposed while isDue returns true.
func (s *Sealed) WithDueCheck(isDue func() bool) *Sealed {
	unsent := *s
	unsent.delivery, unsent.history = &deliveryState{isDue: isDue}, new(submissionHistory)
	return &unsent
}

// AddSentCopies adds count, which may be negative, to the number of copies that a gateway is known to have received.
func (s *Sealed) AddSentCopies(count int) {
	if s.delivery != nil {
		s.delivery.sentCopyCount.Add(int64(count))
	}
}

// AddWrittenCopies adds count, which may be negative, to the number of copies that a gateway may have acted on.
// They leave the bid unsent, because their connection may have been dropped silently.
func (s *Sealed) AddWrittenCopies(count int) {
	if s.delivery != nil {
		s.delivery.writtenCopyCount.Add(int64(count))
	}
}

// HasWrittenCopies reports whether the count of AddWrittenCopies is positive.
func (s *Sealed) HasWrittenCopies() bool {
	return s.delivery != nil && s.delivery.writtenCopyCount.Load() > 0
}

// MarkPossiblyStored records that a submission has ended with a receipt or an unknown outcome.
func (s *Sealed) MarkPossiblyStored() {
	if s.history != nil {
		s.history.isPossiblyStored.Store(true)
	}
}

// AddPendingSubmissions adds count, which may be negative, to the number of submissions that have not ended.
// A submission calls MarkPossiblyStored before it subtracts itself.
func (s *Sealed) AddPendingSubmissions(count int) {
	if s.history != nil {
		s.history.pendingCount.Add(int64(count))
	}
}

// IsPossiblyStored reports whether the bid is a result of Parse, has a pending submission, or was marked by MarkPossiblyStored.
func (s *Sealed) IsPossiblyStored() bool {
	return s.history == nil || s.history.pendingCount.Load() > 0 || s.history.isPossiblyStored.Load()
}

// Parse checks the layout of a sealed bid, but neither its signature nor its
// point. The result retains data.
func Parse(data []byte) (*Sealed, error) {
	// This function is inlined, so a result that the caller only reads is not allocated.
	return parseInto(&Sealed{}, data)
}

func parseInto(sealed *Sealed, data []byte) (*Sealed, error) {
	switch class := len(data) - overhead; {
	case len(data) > MaxSealedSize:
		return nil, fmt.Errorf("%w: %d bytes, limit %d", ErrOversized, len(data), MaxSealedSize)
	case len(data) > 0 && data[0] != roundFormat && data[0] != auctionFormat:
		return nil, fmt.Errorf("sealed bid has format version %d, expected %d or %d", data[0], roundFormat, auctionFormat)
	case class != getSizeClass(class):
		return nil, fmt.Errorf("sealed bid has %d bytes, expected %d plus a power of two from %d to %d", len(data), overhead, minSizeClass, MaxPayloadSize)
	}
	*sealed = Sealed{
		Round:  network.Round(binary.BigEndian.Uint64(data[roundOffset:])),
		Epoch:  network.Epoch(binary.BigEndian.Uint64(data[epochOffset:])),
		Trader: network.Identity(data[traderOffset:]),
		ID:     ID(data[idOffset:]),
		Point:  network.G1(data[pointOffset:]),
		data:   data,
	}
	return sealed, nil
}

// Bytes returns the encoding. The caller must not modify it.
func (s *Sealed) Bytes() []byte { return s.data }

// IsAuction reports whether the bid is for an auction, and not for a round.
func (s *Sealed) IsAuction() bool { return s.data[0] == auctionFormat }

// ComputeHash returns the bid hash of receipts and bid roots: the SHA-256 of Bytes.
func (s *Sealed) ComputeHash() network.Hash { return sha256.Sum256(s.data) }

// VerifySignature checks that Trader signed the whole bid for the market marketID, or for the auction with that identity.
func (s *Sealed) VerifySignature(marketID network.Hash) error {
	return VerifySignatures([]*Sealed{s}, marketID)[0]
}

// VerifySignatures returns the result of VerifySignature for each of bids, in about half of the time.
func VerifySignatures(bids []*Sealed, marketID network.Hash) []error {
	return VerifyMixedSignatures(bids, func(int) network.Hash { return marketID })
}

// VerifyMixedSignatures is VerifySignatures for bids of several markets or auctions. getMarketID takes an index of bids.
func VerifyMixedSignatures(bids []*Sealed, getMarketID func(int) network.Hash) []error {
	claims, errs := make([]eddsa.Claim, len(bids)), make([]error, len(bids))
	for i, s := range bids {
		offset := len(s.data) - signatureSize
		claims[i] = eddsa.Claim{
			PublicKey: s.Trader, Digest: computeSignedDigest(getMarketID(i), s.data[:offset]), Signature: network.Signature(s.data[offset:]),
		}
	}
	for i, isValid := range eddsa.VerifyBatch(claims) {
		if !isValid {
			errs[i] = fmt.Errorf("bid %s has no valid signature of trader %s for market %s", bids[i].ID, bids[i].Trader, getMarketID(i))
		}
	}
	return errs
}

func computeSignedDigest(marketID network.Hash, unsigned []byte) network.Hash {
	hash := sha256.Sum256(unsigned)
	return digest.New("tuvalo/bid/v1").AddFixed(marketID[:]).AddFixed(hash[:]).Sum()
}

// ComputeLookupDigest returns what a trader signs to look up one of its bids.
func ComputeLookupDigest(marketID network.Hash, trader network.Identity, id ID) network.Hash {
	return digest.New("tuvalo/bid-lookup/v1").AddFixed(marketID[:]).AddFixed(trader[:]).AddFixed(id[:]).Sum()
}

// ComputeListDigest returns what a trader signs to list the page of its bids that starts at firstIndex of firstRound.
func ComputeListDigest(marketID network.Hash, trader network.Identity, firstRound network.Round, firstIndex uint64) network.Hash {
	return digest.New("tuvalo/bid-list/v1").AddFixed(marketID[:]).AddFixed(trader[:]).AddUint64(uint64(firstRound)).AddUint64(firstIndex).Sum()
}

// ComputeSessionDigest returns what a trader signs to look up the last stored number of its session.
func ComputeSessionDigest(marketID network.Hash, trader network.Identity, sessionID uint64) network.Hash {
	return digest.New("tuvalo/session-lookup/v1").AddFixed(marketID[:]).AddFixed(trader[:]).AddUint64(sessionID).Sum()
}
