//go:build goexperiment.simd && amd64 && !go1.28

package kernel

import (
	"math/big"
	"slices"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

func benchmarkEngine[E any](b *testing.B, e *engine[E]) {
	if !e.isSupported {
		b.Skipf("this CPU cannot run %s", e.name)
	}
	group, d := e.newPairerGroup(), e.newDecoder()
	p := group[0]
	x, y := &p.temporaries[0], &p.temporaries[1]
	_, _, _, q := bls12381.Generators()
	functions := e.computeMillerFunctions(&q)
	var points [maxLaneCount]bls12381.G1Affine
	var encoded [maxLaneCount][fp.Bytes]byte
	for i := range points {
		encoded[i] = points[i].ScalarMultiplicationBase(big.NewInt(int64(i + 1))).Bytes()
	}
	var results [maxLaneCount]bls12381.GT
	s, terms, signs := e.newSummer(), slices.Repeat(points[:], 8), make([]uint64, 64)
	for _, operation := range []struct {
		name string
		run  func()
	}{
		{"multiply", func() { p.multiply(&x[0][0], &x[0][0], &y[0][0]) }},
		{"multiply12", func() { p.multiply12(x, x, y) }},
		{"squareMiller", func() { p.squareMiller(x) }},
		{"evaluateFunction", func() { p.evaluateFunction(x, &functions[2]) }},
		{"computeMillerFunctions", func() { e.computeMillerFunctions(&q) }},
		{"multiplyTorus", func() { p.multiplyTorus(x, (*[3][2]E)(y[:3])) }},
		{"squareCompressed", func() { p.squareCompressed(x) }},
		{"Pair", func() { group.pair(functions, points[:e.laneCount], results[:]) }},
		{"DecompressPoints", func() { d.decompressPoints(encoded[:e.laneCount], points[:]) }},
		{"KeepSubgroupPoints", func() { d.keepSubgroupPoints(points[:e.laneCount]) }},
		{"sumPoints of 64", func() { s.sumPoints(terms, signs) }},
		{"addProjective", func() { s.addProjective(&s.sums[0], &s.sums[0], &s.term) }},
		{"square", func() { p.square(&x[0][0], &x[0][0]) }},
		{"raiseToPower", func() { d.raiseToPower(&d.point[1], squareRootExponent) }},
		{"doublePoint", func() { d.doublePoint(&d.point, &d.temporary) }},
	} {
		b.Run(operation.name, func(b *testing.B) {
			for b.Loop() {
				operation.run()
			}
		})
	}
}

// BenchmarkKernel times each operation on all lanes: eight with AVX-512 and four with AVX2.
func BenchmarkKernel(b *testing.B) {
	b.Run(engineAVX512.name, func(b *testing.B) { benchmarkEngine(b, engineAVX512) })
	b.Run(engineFloat512.name, func(b *testing.B) { benchmarkEngine(b, engineFloat512) })
	b.Run(engineAVX2.name, func(b *testing.B) { benchmarkEngine(b, engineAVX2) })
}
