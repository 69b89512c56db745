// Package pairing decodes many G1 points and pairs them with one fixed G2 point, which is the cost
// of opening a round.
//
// With GOEXPERIMENT=simd and AVX-512 or AVX2 it uses package kernel, and otherwise gnark-crypto. Every
// result equals that of gnark-crypto. The code is not constant time, so its inputs must be public:
// encapsulation points and released round keys.
package pairing

import (
	"cmp"
	"fmt"
	"log/slog"
	"sync"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/kernel"
)

// BatchSize is a multiple of the lane count of every kernel. DecodePoints and Pair are fastest on
// multiples of it.
const BatchSize = 8

// GroupSize points of one call of Pair share their field inversions.
const GroupSize = kernel.GroupSize

// Reference is the result of GetImplementation in a process that has no kernel.
const Reference = "gnark-crypto"

// accelerated is the fastest kernel that this build and CPU can run, or nil if there is none.
var accelerated = cmp.Or(kernel.Supported...)

// A batch takes the same time however few lanes are filled. So the kernel gets
// the last points of a call only if they are enough to make it faster than gnark-crypto.

func countKernelPairings(count int) int {
	const minPairingCount = 2
	if accelerated == nil {
		return 0
	}
	return dropSmallRemainder(count, minPairingCount)
}

func countKernelDecodings(count int) int {
	if accelerated == nil {
		return 0
	}
	return dropSmallRemainder(count, accelerated.MinDecodeCount)
}

func dropSmallRemainder(count, minRemainder int) int {
	if remainder := count % accelerated.LaneCount; remainder < minRemainder {
		return count - remainder
	}
	return count
}

// GetImplementation names the code path that DecodePoints and Pair use in this process.
func GetImplementation() string {
	if accelerated == nil {
		return Reference
	}
	return accelerated.Name
}

// LogImplementation logs the code path, as a warning if there is no kernel. A plain "go install" builds
// none, and nothing else would tell the operator why rounds open late.
func LogImplementation(log *slog.Logger) {
	if accelerated != nil {
		log.Info("pairing kernel selected", "pairing_kernel", accelerated.Name)
		return
	}
	log.Warn("no vector pairing kernel, so bids open up to 6 times slower; it needs an amd64 CPU with AVX2 "+
		"and a build by Go 1.26 or 1.27 with GOEXPERIMENT=simd, as in make build", "pairing_kernel", Reference)
}

// DecodePoints parses compressed G1 points. valid[i] is false, and points[i] is the identity, if
// encoded[i] is the identity, off the curve, outside the subgroup or not canonical. It panics if
// the three lengths differ.
func DecodePoints(encoded [][48]byte, points []bls12381.G1Affine, valid []bool) {
	if len(points) != len(encoded) || len(valid) != len(encoded) {
		panic(fmt.Sprintf("pairing: %d encodings for %d points and %d flags", len(encoded), len(points), len(valid)))
	}
	DecompressPoints(encoded, points)
	KeepSubgroupPoints(points)
	for i := range points {
		valid[i] = !points[i].IsInfinity()
	}
}

// DecompressPoints is DecodePoints without the subgroup check, which is two thirds of its cost.
func DecompressPoints(encoded [][48]byte, points []bls12381.G1Affine) {
	count := countKernelDecodings(len(encoded))
	if count > 0 {
		accelerated.DecompressPoints(encoded[:count], points[:count])
	}
	for i := count; i < len(encoded); i++ {
		points[i] = kernel.DecompressPoint(&encoded[i])
	}
}

// KeepSubgroupPoints replaces each of points, which must be on the curve, by the identity if it is outside G1.
func KeepSubgroupPoints(points []bls12381.G1Affine) {
	count := countKernelDecodings(len(points))
	if count > 0 {
		accelerated.KeepSubgroupPoints(points[:count])
	}
	for i := count; i < len(points); i++ {
		if !points[i].IsInSubGroup() {
			points[i] = bls12381.G1Affine{}
		}
	}
}

func decodeReference(encoded *[48]byte) (bls12381.G1Affine, bool) {
	var point bls12381.G1Affine
	if _, err := point.SetBytes(encoded[:]); err != nil || point.IsInfinity() {
		return bls12381.G1Affine{}, false
	}
	return point, true
}

// lineTable is the result of gnark-crypto's PrecomputeLines.
type lineTable = [2][len(bls12381.LoopCounter) - 1]bls12381.LineEvaluationAff

// Fixed holds the Miller-loop functions of one G2 point. It is safe for concurrent use.
//
// Both forms are computed on first use, because a worker may need only the kernel's, and a client only gnark-crypto's.
type Fixed struct {
	getLines       func() *lineTable
	getAccelerated func() kernel.PairFunc
}

// NewFixed returns the pairing with q, which must be in the G2 subgroup.
func NewFixed(q *bls12381.G2Affine) *Fixed {
	point := *q
	fixed := &Fixed{getLines: sync.OnceValue(func() *lineTable { return new(bls12381.PrecomputeLines(point)) })}
	if !point.IsInfinity() {
		fixed.getAccelerated = sync.OnceValue(func() kernel.PairFunc { return accelerated.PreparePairing(&point) })
	}
	return fixed
}

// Prepare computes both forms ahead of their first use, which takes about as long as one pairing by gnark-crypto.
func (f *Fixed) Prepare() {
	if accelerated != nil && f.getAccelerated != nil {
		f.getAccelerated()
	}
	f.getLines()
}

// Pair sets results[i] to e(points[i], q) on the calling goroutine. The points must be on the curve, and a
// component outside G1 has no effect. It panics if the two lengths differ.
func (f *Fixed) Pair(points []bls12381.G1Affine, results []bls12381.GT) {
	if len(results) != len(points) {
		panic(fmt.Sprintf("pairing: %d points for %d results", len(points), len(results)))
	}
	count := countKernelPairings(len(points))
	if f.getAccelerated == nil {
		count = 0
	}
	if count > 0 {
		for _, i := range f.getAccelerated()(points[:count], results[:count]) {
			results[i] = f.PairReference(&points[i])
		}
	}
	for i := count; i < len(points); i++ {
		results[i] = f.PairReference(&points[i])
	}
}

// PairReference returns e(point, q), computed by gnark-crypto on every CPU.
func (f *Fixed) PairReference(point *bls12381.G1Affine) bls12381.GT {
	return bls12381.FinalExponentiation(new(f.RunMillerLoop(point)))
}

// RunMillerLoop is PairReference without the final exponentiation, which a product of pairings needs only once.
func (f *Fixed) RunMillerLoop(point *bls12381.G1Affine) bls12381.GT {
	// MillerLoopFixedQ overwrites the lines with their values at the point, so it gets a copy.
	result, err := bls12381.MillerLoopFixedQ([]bls12381.G1Affine{*point}, []lineTable{*f.getLines()})
	if err != nil {
		panic(err) // It fails only if its two slices differ in length.
	}
	return result
}
