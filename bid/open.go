package bid

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// BatchSize is the number of bids on whose multiples DecodePoints, DeriveKeys and Open are fastest.
const BatchSize = pairing.BatchSize

// Point is a validated U, uncompressed. It may be stored as it is, but must
// originate from DecodePoints. The zero value stands for an invalid U.
type Point [96]byte

// DecodePoints decompresses and validates each bid's U. It needs no round key, so
// it can run before the trigger. valid[i] is false if U is the identity, off the
// curve, outside the subgroup or not canonical.
func DecodePoints(bids []*Sealed) (points []Point, valid []bool) {
	// Bids that share an encapsulation share its decoding.
	encoded, positions := make([][48]byte, 0, len(bids)), make(map[network.G1]int, len(bids))
	for _, sealed := range bids {
		if _, found := positions[sealed.Point]; !found {
			positions[sealed.Point], encoded = len(encoded), append(encoded, sealed.Point)
		}
	}
	decoded, isDecoded := make([]bls12381.G1Affine, len(encoded)), make([]bool, len(encoded))
	pairing.DecodePoints(encoded, decoded, isDecoded)
	points, valid = make([]Point, len(bids)), make([]bool, len(bids))
	for i, sealed := range bids {
		if position := positions[sealed.Point]; isDecoded[position] {
			points[i], valid[i] = decoded[position].RawBytes(), true
		}
	}
	return points, valid
}

// Opener opens the bids of one round. It is safe for concurrent use, and each
// call runs on the calling goroutine.
type Opener struct {
	target Target
	fixed  *pairing.Fixed
	// verifyRoundKey runs only before a bid is declared invalid: a bid that
	// authenticates needs no check, and callers have usually verified the key.
	verifyRoundKey func() error
}

// NewOpener prepares the round key of target.
func NewOpener(target Target, roundKey network.G2) (*Opener, error) {
	point, err := curve.ParseG2(roundKey)
	if err != nil {
		return nil, fmt.Errorf("key of round %d: %w", target.Round, err)
	}
	return &Opener{target: target, fixed: pairing.NewFixed(&point), verifyRoundKey: sync.OnceValue(func() error {
		publicKey, err := curve.ParseG1(target.PublicKey)
		if err != nil || !threshold.VerifyPoint(&publicKey, target.hashMessage(), &point) {
			return fmt.Errorf("%s is not the key of %s", roundKey, describeTarget(target.IsAuction, target.Round, target.Epoch))
		}
		return nil
	})}, nil
}

// VerifyRoundKey checks the round key against the target's public key.
func (o *Opener) VerifyRoundKey() error { return o.verifyRoundKey() }

// GetPairing returns the pairing with the round key, for this module's other packages.
func (o *Opener) GetPairing() *pairing.Fixed { return o.fixed }

// KeyRequest is all that the key of a bid depends on.
type KeyRequest struct {
	Trader network.Identity
	Point  Point
}

var valueBuffers = sync.Pool{New: func() any { return new([pairing.GroupSize]bls12381.GT) }}

// DeriveKeys returns the key for each request, with one pairing per distinct point.
// If Decrypt fails with such a key, DeriveFinalKeys decides.
func (o *Opener) DeriveKeys(requests []KeyRequest) []Key {
	// Sorting makes requests with equal points neighbours. starts has the position in order of each point's first request.
	order := make([]int, len(requests))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return bytes.Compare(requests[a].Point[:], requests[b].Point[:]) })
	isRepeated := func(position int) bool {
		return position > 0 && position < len(order) && requests[order[position]].Point == requests[order[position-1]].Point
	}
	points, starts := make([]bls12381.G1Affine, 0, len(order)), make([]int, 0, len(order))
	for position, i := range order {
		if isRepeated(position) {
			continue
		}
		if point, err := curve.ParseUncompressedG1((*[96]byte)(&requests[i].Point)); err == nil {
			points, starts = append(points, point), append(starts, position)
		}
	}
	keys, values := make([]Key, len(requests)), valueBuffers.Get().(*[pairing.GroupSize]bls12381.GT)
	defer valueBuffers.Put(values)
	for first := 0; first < len(points); first += len(values) {
		group := points[first:min(first+len(values), len(points))]
		o.fixed.Pair(group, values[:len(group)])
		for j := range group {
			start, compressed := starts[first+j], group[j].Bytes()
			for position := start; position == start || isRepeated(position); position++ {
				keys[order[position]] = o.target.DeriveKey(&values[j], requests[order[position]].Trader, compressed)
			}
		}
	}
	for i := range keys {
		if keys[i] == (Key{}) {
			// The point is invalid. A trader could encrypt under any predictable key.
			keys[i] = newRandomKey()
		}
	}
	return keys
}

// Result is an opened bid.
type Result struct {
	// Invalid is set if the trader sealed the bid wrongly. Payload is then empty.
	Invalid bool
	Payload []byte
}

// Open opens bids, where points is the result of DecodePoints for them. It does not
// verify signatures. It fails if a bid is for another target or the round key is wrong.
func (o *Opener) Open(bids []*Sealed, points []Point) ([]Result, error) {
	if len(points) != len(bids) {
		return nil, fmt.Errorf("%d points for %d bids", len(points), len(bids))
	}
	requests := make([]KeyRequest, len(bids))
	for i, sealed := range bids {
		if err := o.target.CheckBid(sealed); err != nil {
			return nil, err
		}
		requests[i] = KeyRequest{Trader: sealed.Trader, Point: points[i]}
	}
	results := make([]Result, len(bids))
	var failedIndexes []int
	var failedBids []*Sealed
	for i, key := range o.DeriveKeys(requests) {
		if results[i] = bids[i].openWith(key); results[i].Invalid {
			failedIndexes, failedBids = append(failedIndexes, i), append(failedBids, bids[i])
		}
	}
	finalKeys, err := o.DeriveFinalKeys(failedBids)
	if err != nil {
		return nil, err
	}
	for i, index := range failedIndexes {
		results[index] = bids[index].openWith(finalKeys[i])
	}
	return results, nil
}

func (s *Sealed) openWith(key Key) Result {
	payload, err := s.Decrypt(key)
	return Result{Invalid: err != nil, Payload: payload}
}

// OpenOne is Open for one bid, from its bytes alone and with gnark-crypto's arithmetic on every CPU.
func (o *Opener) OpenOne(sealed *Sealed) (Result, error) {
	if err := o.target.CheckBid(sealed); err != nil {
		return Result{}, err
	}
	if point, err := curve.ParseG1(sealed.Point); err == nil {
		value := o.fixed.PairReference(&point)
		if payload, err := sealed.Decrypt(o.target.DeriveKey(&value, sealed.Trader, sealed.Point)); err == nil {
			return Result{Payload: payload}, nil
		}
	}
	if err := o.verifyRoundKey(); err != nil {
		return Result{}, err
	}
	return Result{Invalid: true}, nil
}

// CheckBid fails unless sealed is for the round and the epoch of t.
func (t *Target) CheckBid(sealed *Sealed) error {
	if sealed.Round != t.Round || sealed.Epoch != t.Epoch || sealed.IsAuction() != t.IsAuction {
		return fmt.Errorf("bid %s is for %s, expected %s",
			sealed.ID, describeTarget(sealed.IsAuction(), sealed.Round, sealed.Epoch), describeTarget(t.IsAuction, t.Round, t.Epoch))
	}
	return nil
}
