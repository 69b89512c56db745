//go:build goexperiment.simd && amd64 && !go1.28

package kernel

import (
	"bytes"
	"encoding/binary"
	"simd/archsimd"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

const (
	compressedSize = 4 * fp.Bytes
	// maxVectorCount vectors of four lanes hold MaxValueCount values.
	maxVectorCount = MaxValueCount / 4
)

// laneWords holds a number in each lane, least significant word first.
type laneWords = [fp.Limbs][maxLaneCount]uint64

var (
	modulusBytes = fp.Modulus().FillBytes(make([]byte, fp.Bytes))
	// placeholder has b1 = u. It takes the lanes without an accepted encoding, which would divide by zero.
	placeholder = [compressedSize]byte{compressedSize - 1: 1}
	oneBytes    = new(bls12381.GT).SetOne().Bytes()
)

// decompressorState is aligned to a cache line, like pairerState.
type decompressorState[E any] struct {
	// odd holds c, 2/m and ξ·d.
	parameters, odd        [maxVectorCount][3][2]E
	denominators, prefixes [maxVectorCount]E
	value                  fp12[E]
	// The limbs of unit are the number 1. So a product with it leaves Montgomery's form, and one with radix enters it.
	one, unit, radix E
	words            laneWords
	unused           [2]Packed6
}

type decompressor[E any] struct {
	field[E]
	*decompressorState[E]
	factors packedLanes6
}

func (e *engine[E]) newDecompressor() *decompressor[E] {
	d := &decompressor[E]{field: field[E]{e.newArithmetic(), e.converter}, decompressorState: new(decompressorState[E])}
	radix := e.fromLimbs(limbs{1})
	radix.Inverse(&radix)
	for lane := range e.laneCount {
		d.setLimbs(&d.one, lane, e.oneLimbs)
		d.setLimbs(&d.unit, lane, limbs{1})
		d.setLane(&d.radix, lane, &radix)
	}
	return d
}

func isAccepted(encoded *[compressedSize]byte) bool {
	for offset := 0; offset < len(encoded); offset += fp.Bytes {
		if bytes.Compare(encoded[offset:][:fp.Bytes], modulusBytes) >= 0 {
			return false
		}
	}
	return [2 * fp.Bytes]byte(encoded[2*fp.Bytes:]) != [2 * fp.Bytes]byte{}
}

// decompressValues implements Kernel.DecompressValues.
func (d *decompressor[E]) decompressValues(values []Value, factors [][2]Packed6, encoded []byte) {
	if len(values) == 0 {
		return
	}
	var inputs [MaxValueCount]*[compressedSize]byte
	for i := range inputs {
		if inputs[i] = &placeholder; i < len(values) && isAccepted((*[compressedSize]byte)(encoded[i*compressedSize:])) {
			inputs[i] = (*[compressedSize]byte)(encoded[i*compressedSize:])
		}
	}
	vectorCount := (len(values) + d.laneCount - 1) / d.laneCount
	for i := range vectorCount {
		d.loadCoordinates(&d.parameters[i], inputs[i*d.laneCount:][:d.laneCount])
		d.startTorusValue(&d.parameters[i], &d.denominators[i], &d.radix, &d.one)
	}
	d.invertDenominators(vectorCount)
	for i := range vectorCount {
		d.expandTorusValue(&d.parameters[i], &d.odd[i], &d.denominators[i])
	}
	d.invertDenominators(vectorCount)
	for i := range vectorCount {
		first, end := i*d.laneCount, min((i+1)*d.laneCount, len(values))
		d.multiply(&d.denominators[i], &d.denominators[i], &d.unit)
		d.finishTorusValue(&d.value, &d.parameters[i], &d.odd[i], &d.denominators[i], &d.unit)
		d.storeValues(values[first:end])
		d.storeBothSigns(factors[first:end], &d.parameters[i])
	}
	archsimd.ClearAVXUpperBits()
	for i := range values {
		if inputs[i] == &placeholder {
			values[i] = oneBytes
		}
	}
}

func (d *decompressor[E]) loadCoordinates(b *[3][2]E, inputs []*[compressedSize]byte) {
	words := &d.words
	for i := range 4 {
		for lane, input := range inputs {
			coordinate := (*[fp.Bytes]byte)(input[i*fp.Bytes:])
			for j := range words {
				words[j][lane%maxLaneCount] = binary.BigEndian.Uint64(coordinate[fp.Bytes-8-8*j:])
			}
		}
		d.splitWords(&b[i/2][i%2], words)
	}
}

// storeValues writes d.value in the order of GT.Bytes.
func (d *decompressor[E]) storeValues(values []Value) {
	words := &d.words
	for i := range 12 {
		d.joinWords(words, &d.value[[...]int{5, 3, 1, 4, 2, 0}[i/2]][1-i%2])
		for lane := range values {
			storeWords((*[fp.Bytes]byte)(values[lane][i*fp.Bytes:]), words, uint(lane)%maxLaneCount)
		}
	}
}

// storeWords is unrolled because it runs twelve times for each value.
func storeWords(z *[fp.Bytes]byte, words *laneWords, lane uint) {
	binary.BigEndian.PutUint64(z[0:], words[5][lane])
	binary.BigEndian.PutUint64(z[8:], words[4][lane])
	binary.BigEndian.PutUint64(z[16:], words[3][lane])
	binary.BigEndian.PutUint64(z[24:], words[2][lane])
	binary.BigEndian.PutUint64(z[32:], words[1][lane])
	binary.BigEndian.PutUint64(z[40:], words[0][lane])
}

// storeBothSigns overwrites b.
func (d *decompressor[E]) storeBothSigns(factors [][2]Packed6, b *[3][2]E) {
	for sign := range 2 {
		for lane := range d.laneCount {
			if d.factors[lane] = &d.unused[sign]; lane < len(factors) {
				d.factors[lane] = &factors[lane][sign]
			}
		}
		d.scatter6(&d.factors, b)
		for i := 0; i < 6 && sign == 0; i++ {
			d.negate(&b[i/2][i%2])
		}
	}
}

// invertDenominators inverts the first count denominators with one scalar inversion. No lane is zero.
func (d *decompressor[E]) invertDenominators(count int) {
	d.set(&d.prefixes[0], &d.denominators[0])
	for i := 1; i < count; i++ {
		d.multiply(&d.prefixes[i], &d.prefixes[i-1], &d.denominators[i])
	}
	remaining := &d.prefixes[count-1]
	values := d.getLanes(remaining)
	InvertAll(values[:d.laneCount])
	for lane := range d.laneCount {
		d.setLane(remaining, lane, &values[lane])
	}
	for i := count - 1; i > 0; i-- {
		d.multiply(&d.prefixes[i-1], &d.prefixes[i-1], remaining)
		d.multiply(remaining, remaining, &d.denominators[i])
		d.set(&d.denominators[i], &d.prefixes[i-1])
	}
	d.set(&d.denominators[0], remaining)
}
