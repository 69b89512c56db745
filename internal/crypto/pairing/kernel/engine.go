//go:build goexperiment.simd && amd64 && !go1.28

package kernel

import (
	"simd/archsimd"
	"sync"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/klauspost/cpuid/v2"
)

// engine binds the algorithms to the arithmetic of one instruction set.
type engine[E any] struct {
	*converter
	name           string
	isSupported    bool
	minDecodeCount int
	newArithmetic  func() arithmetic[E]
}

var (
	engineAVX512 = &engine[elementAVX512]{
		converter: newConverter(layoutAVX512), name: "avx512", isSupported: archsimd.X86.AVX512(), minDecodeCount: 2,
		newArithmetic: func() arithmetic[elementAVX512] { return new(scratchAVX512) },
	}
	engineFloat512 = &engine[elementFloat512]{
		converter: newConverter(layoutFloat512), name: "avx512-float", isSupported: archsimd.X86.AVX512(), minDecodeCount: 3,
		newArithmetic: func() arithmetic[elementFloat512] { return new(scratchFloat512) },
	}
	engineAVX2 = &engine[elementAVX2]{
		converter: newConverter(layoutAVX2), name: "avx2", isSupported: archsimd.X86.AVX2() && archsimd.X86.FMA(), minDecodeCount: 3,
		newArithmetic: func() arithmetic[elementAVX2] { return new(scratchAVX2) },
	}
)

func init() {
	// engineAVX512 depends on VPMULLQ, which is slow on Intel CPUs. See journal/pairing-kernel-choice.md.
	if cpuid.CPU.VendorID == cpuid.Intel {
		engineFloat512.register()
		engineAVX512.register()
	} else {
		engineAVX512.register()
		engineFloat512.register()
	}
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

func (e *engine[E]) newSummer() *summer[E] {
	return &summer[E]{field[E]{e.newArithmetic(), e.converter}, new(summerState[E]), e.toLimbs(&scaleZ)}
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
	summers := sync.Pool{New: func() any { return e.newSummer() }}
	multipliers := sync.Pool{New: func() any {
		return &multiplier[E]{field: field[E]{e.newArithmetic(), e.converter}, multiplierState: new(multiplierState[E])}
	}}
	packedMultipliers := sync.Pool{New: func() any { return e.newPackedMultiplier() }}
	decompressors := sync.Pool{New: func() any { return e.newDecompressor() }}
	Supported = append(Supported, &Kernel{
		Name:           e.name,
		LaneCount:      e.laneCount,
		MinDecodeCount: e.minDecodeCount,
		DecompressPoints: func(encoded [][fp.Bytes]byte, points []bls12381.G1Affine) {
			d := decoders.Get().(*decoder[E])
			defer decoders.Put(d)
			d.decompressPoints(encoded, points)
		},
		KeepSubgroupPoints: func(points []bls12381.G1Affine) {
			d := decoders.Get().(*decoder[E])
			defer decoders.Put(d)
			d.keepSubgroupPoints(points)
		},
		NewSignedSums: func(start *bls12381.G1Affine) SignedSums { return newSignedSums[E](&summers, start) },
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
		PreparePairing: func(q *bls12381.G2Affine) PairFunc {
			functions := e.computeMillerFunctions(q)
			return func(points []bls12381.G1Affine, results []bls12381.GT) []int {
				p := pairers.Get().(*pairerGroup[E])
				defer pairers.Put(p)
				return p.pair(functions, points, results)
			}
		},
		Pack:   e.pack,
		Unpack: e.unpack,
		MultiplyPacked: func(multiplications []Multiplication[Packed, Packed]) {
			m := packedMultipliers.Get().(*packedMultiplier[E])
			defer packedMultipliers.Put(m)
			m.multiplyPacked(multiplications)
		},
		DecompressValues: func(values []Value, factors [][2]Packed6, encoded []byte) {
			d := decompressors.Get().(*decompressor[E])
			defer decompressors.Put(d)
			d.decompressValues(values, factors, encoded)
		},
		SetTorus: e.setTorus,
		MultiplyTorus: func(multiplications []Multiplication[Packed, Packed6]) {
			m := packedMultipliers.Get().(*packedMultiplier[E])
			defer packedMultipliers.Put(m)
			m.multiplyPackedTorus(multiplications)
		},
	})
}
