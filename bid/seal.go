package bid

import (
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Sealer seals bids to one round, for any number of traders. It holds no secret
// and is safe for concurrent use.
type Sealer struct {
	target   Target
	marketID network.Hash
	// powers has the base e(public key, H(round)).
	powers *curve.PowerTable
}

// NewSealer is NewMarketSealer for the default market, or for an auction.
func NewSealer(target Target) (*Sealer, error) { return NewMarketSealer(target, target.NetworkID) }

// NewMarketSealer computes the one pairing that all bids for target share. Only the market marketID accepts them.
// An auction's identity covers its market, so its target needs no marketID.
func NewMarketSealer(target Target, marketID network.Hash) (*Sealer, error) {
	if target.Round == 0 {
		return nil, errors.New("round is 0, expected at least 1")
	}
	if target.IsAuction {
		marketID = target.EpochHash
	}
	publicKey, err := curve.ParseG1(target.PublicKey)
	if err != nil {
		return nil, fmt.Errorf("epoch %d: public key: %w", target.Epoch, err)
	}
	base, err := bls12381.Pair([]bls12381.G1Affine{publicKey}, []bls12381.G2Affine{target.hashMessage().GetPoint()})
	if err != nil {
		return nil, fmt.Errorf("pair the public key with round %d: %w", target.Round, err)
	}
	return &Sealer{target: target, marketID: marketID, powers: curve.NewPowerTable(&base)}, nil
}

// Encapsulation is the part of sealing that does not depend on the payload, so it
// can be prepared before the price is known. A trader may seal several bids with
// one. It holds the key of those bids, and is safe for concurrent use.
type Encapsulation struct {
	target   *Target
	marketID network.Hash
	trader   ed25519.PrivateKey
	point    network.G1
	cipher   cipher.AEAD

	isExposed bool
	isDue     func() bool
}

// MarkExposed returns a copy whose bids report IsExposed, for a caller that knows that the round is already due.
func (e Encapsulation) MarkExposed() *Encapsulation {
	e.isExposed = true
	return &e
}

// WithDueCheck returns a copy whose bids report IsExposed while isDue returns true, unless they have been sent before.
func (e Encapsulation) WithDueCheck(isDue func() bool) *Encapsulation {
	e.isDue = isDue
	return &e
}

// Encapsulate returns a fresh encapsulation for trader.
func (s *Sealer) Encapsulate(trader ed25519.PrivateKey) *Encapsulation {
	scalar := curve.NewScalar()
	return s.encapsulate(trader, &scalar)
}

func (s *Sealer) encapsulate(trader ed25519.PrivateKey, scalar *fr.Element) *Encapsulation {
	point, pairingValue := curve.MultiplyGenerator(scalar), s.powers.Raise(scalar)
	key := s.target.DeriveKey(&pairingValue, network.GetIdentity(trader), point.Bytes())
	return &Encapsulation{target: &s.target, marketID: s.marketID, trader: trader, point: point.Bytes(), cipher: key.newCipher()}
}

// Format implements fmt.Formatter, so that no format verb prints a key.
func (Encapsulation) Format(state fmt.State, _ rune) {
	_, _ = io.WriteString(state, "Encapsulation(redacted)")
}

// Seal encrypts and signs payload. Each call returns other bytes, so a retry must
// submit the same Sealed again.
func (e *Encapsulation) Seal(id ID, payload []byte) (*Sealed, error) {
	if len(payload) > MaxPayloadSize {
		return nil, fmt.Errorf("%w: payload has %d bytes, limit %d", ErrOversized, len(payload), MaxPayloadSize)
	}
	var nonce [headerSize - nonceOffset]byte
	_, _ = rand.Read(nonce[:]) // Read never returns an error.
	sealed, err := Parse(e.sealPlaintext(id, nonce[:], padPayload(payload)))
	if err != nil {
		return nil, err
	}
	sealed.history = new(submissionHistory)
	if sealed.isExposed = e.isExposed; e.isDue != nil {
		sealed.delivery = &deliveryState{isDue: e.isDue}
	}
	return sealed, nil
}

func padPayload(payload []byte) []byte {
	plaintext := make([]byte, lengthSize+getSizeClass(len(payload)))
	binary.BigEndian.PutUint16(plaintext, uint16(len(payload)))
	copy(plaintext[lengthSize:], payload)
	return plaintext
}

func (e *Encapsulation) sealPlaintext(id ID, nonce, plaintext []byte) []byte {
	data := make([]byte, headerSize, overhead-lengthSize+len(plaintext))
	trader := network.GetIdentity(e.trader)
	if data[0] = roundFormat; e.target.IsAuction {
		data[0] = auctionFormat
	}
	binary.BigEndian.PutUint64(data[roundOffset:], uint64(e.target.Round))
	binary.BigEndian.PutUint64(data[epochOffset:], uint64(e.target.Epoch))
	copy(data[traderOffset:], trader[:])
	copy(data[idOffset:], id[:])
	copy(data[pointOffset:], e.point[:])
	copy(data[nonceOffset:], nonce)
	// GCM does not allow its destination to overlap the associated data.
	header := [headerSize]byte(data)
	data = e.cipher.Seal(data, nonce, plaintext, header[:])
	signature := network.Sign(e.trader, computeSignedDigest(e.marketID, data))
	return append(data, signature[:]...)
}
