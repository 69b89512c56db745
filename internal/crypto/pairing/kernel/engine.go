//go:build goexperiment.simd && amd64 && !go1.28

package kernel

import (
	"simd/archsimd"
	"sync"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// engine binds the algorithms to the arithmetic of one instruction set.
type engine[E any] struct {
	*converter
	name          string
	isSupported   bool
	newArithmetic func() arithmetic[E]
}

var (
	engineAVX512 = &engine[elementAVX512]{
		newConverter(layoutAVX512), "avx512", archsimd.X86.AVX512(),
		func() arithmetic[elementAVX512] { return new(scratchAVX512) },
	}
	engineAVX2 = &engine[elementAVX2]{
		newConverter(layoutAVX2), "avx2", archsimd.X86.AVX2() && archsimd.X86.FMA(),
		func() arithmetic[elementAVX2] { return new(scratchAVX2) },
	}
)

func init() {
	engineAVX512.register()
	engineAVX2.register()
}

func (e *engine[E]) newPairerGroup() pairerGroup[E] {
	group, shared := make(pairerGroup[E], GroupSize/e.laneCount), field[E]{e.newArithmetic(), e.converter}
	for index := range group {
		group[index] = &pairer[E]{shared, new(pairerState[E])}
	}
	return group
}

func (e *engine[E]) newDecoder() *decoder[E] {
	return &decoder[E]{field[E]{e.newArithmetic(), e.converter}, new(decoderState[E])}
}

func (e *engine[E]) newPackedMultiplier() *packedMultiplier[E] {
	return &packedMultiplier[E]{field: field[E]{e.newArithmetic(), e.converter}, packedState: new(packedState[E])}
}

// register adds e to Supported if this CPU can run it.
func (e *engine[E]) register() {
	if !e.isSupported {
		return
	}
	pairers := sync.Pool{New: func() any { return new(e.newPairerGroup()) }}
	decoders := sync.Pool{New: func() any { return e.newDecoder() }}
	multipliers := sync.Pool{New: func() any {
		return &multiplier[E]{field: field[E]{e.newArithmetic(), e.converter}, multiplierState: new(multiplierState[E])}
	}}
	packedMultipliers := sync.Pool{New: func() any { return e.newPackedMultiplier() }}
	Supported = append(Supported, &Kernel{
		Name:      e.name,
		LaneCount: e.laneCount,
		DecodePoints: func(encoded [][fp.Bytes]byte, points []bls12381.G1Affine, valid []bool) {
			d := decoders.Get().(*decoder[E])
			defer decoders.Put(d)
			d.decodePoints(encoded, points, valid)
		},
		RaiseToQuarterOrder: func(values []fp.Element) []fp.Element {
			d := decoders.Get().(*decoder[E])
			defer decoders.Put(d)
			return d.raiseToQuarterOrder(values)
		},
		MultiplyG2BySeed: func(points []bls12381.G2Jac) []bls12381.G2Jac {
			m := multipliers.Get().(*multiplier[E])
			defer multipliers.Put(m)
			return m.multiplyG2BySeed(points)
		},
		SumG2Multiples: func(terms [][]bls12381.G2Affine, digits [][]int8) []bls12381.G2Jac {
			m := multipliers.Get().(*multiplier[E])
			defer multipliers.Put(m)
			return m.sumG2Multiples(terms, digits)
		},
		RunLadders: func(ladders []Ladder) []bls12381.G2Jac {
			m := multipliers.Get().(*multiplier[E])
			defer multipliers.Put(m)
			return m.runLadders(ladders)
		},
		PrepareLines: func(table *LineTable) PairFunc {
			lines := e.convertLines(table)
			return func(points []bls12381.G1Affine, results []bls12381.GT) []int {
				p := pairers.Get().(*pairerGroup[E])
				defer pairers.Put(p)
				return p.pair(lines, points, results)
			}
		},
		Pack:   e.pack,
		Unpack: e.unpack,
		MultiplyPacked: func(multiplications []Multiplication[Packed]) {
			m := packedMultipliers.Get().(*packedMultiplier[E])
			defer packedMultipliers.Put(m)
			m.multiplyPacked(multiplications)
		},
	})
}
