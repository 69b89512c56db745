package main

import (
	"bytes"
	"errors"
	"math"
	"math/big"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

func TestGeneratedCodeIsCurrent(t *testing.T) {
	for _, target := range targets {
		expected, err := generateSource(target, definitions)
		if err != nil {
			t.Fatal(err)
		}
		for _, dialect := range dialects {
			name := dialect.getFileName(target)
			actual, err := os.ReadFile(filepath.Join("..", name))
			if err != nil {
				t.Fatal(err)
			}
			if !bytes.Equal(actual, dialect.translate(expected)) {
				t.Errorf("%s differs from the generator's output: run go generate ./internal/crypto/pairing/kernel", name)
			}
		}
	}
}

// archsimd also offers AVX-512 instructions on 256-bit vectors, which no other test would notice on a CPU
// that has them. Mul is one of those for integers, so it is allowed only on a float that was just loaded.
func TestAVX2CodeNeedsNoAVX512(t *testing.T) {
	source, err := generateSource(avx2Target, definitions)
	if err != nil {
		t.Fatal(err)
	}
	allowed := regexp.MustCompile(`\.(LoadFloat64x4\(&f\[\d+\]\)\.Mul|(Load|As|Broadcast)(Float|Uint|Int)64x4|Store|Add|Sub|MulAdd|And|Or|Xor|Shift(Left|Right)|` +
		`Interleave(Lo|Hi)Grouped|Select128FromPair|Pointer|LoadUint32x8)\(|halves\.Permute\(`)
	if call := regexp.MustCompile(`\.[A-Z]\w*\(`).Find(allowed.ReplaceAll(source, nil)); call != nil {
		t.Errorf("%s calls %s), which is not known to need only AVX2 and FMA", avx2Target.name, call)
	}
}

func TestProofRejectsUnsafeFormulas(t *testing.T) {
	normalizeScaled := func(factor int) func(f *formula, x, y vector) {
		return func(f *formula, x, _ vector) { f.normalize(scale(factor, x)) }
	}
	multiplyScaled := func(factor int) func(f *formula, x, y vector) {
		return func(f *formula, x, y vector) { f.call(multiplyPrimitive, nil, scale(factor, join(x, y))) }
	}
	reduceScaled := func(factor int) func(f *formula, x, y vector) {
		return func(f *formula, x, y vector) { f.reduce(scale(factor, f.multiply(x, y))) }
	}
	for _, test := range []struct {
		target *target
		name   string
		define func(f *formula, x, y vector)
	}{
		{avx512Target, "sum overflows", normalizeScaled(512)},
		{avx512Target, "estimate is too coarse", multiplyScaled(4)},
		{avx512Target, "product sum overflows", reduceScaled(16)},
		{avx512Target, "top limb is too large", func(f *formula, x, y vector) { f.multiply(scale(400, x), scale(400, y)) }},
		{avx512Target, "reduction has no margin", func(f *formula, x, y vector) { f.reduce(add(f.multiply(x, y), scale(400, x))) }},
		{avx2Target, "float sum is inexact", normalizeScaled(33)},
		{avx2Target, "sum is outside the range of conversion", normalizeScaled(8)},
		{avx2Target, "limb product is outside the range of a chain", multiplyScaled(3)},
		{avx2Target, "product sum overflows", reduceScaled(4096)},
		{avx2Target, "quotient is too large", func(f *formula, x, _ vector) {
			large := f.normalize(scale(6, f.normalize(scale(6, f.normalize(scale(6, x))))))
			f.reduce(f.square(large))
		}},
	} {
		_, err := generateSource(test.target, []definition{{name: "unsafe", define: func(f *formula) {
			test.define(f, f.getParameter("x"), f.getParameter("y"))
		}}})
		if !errors.As(err, &boundError{}) {
			t.Errorf("%s: %s: error is %v, expected a failed proof", test.target.name, test.name, err)
		}
	}
}

// The proof rests on its model of float64 rounding, so this test holds the model against the hardware.
func TestEstimateStaysWithinProvedDeviation(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, limbBound := range []int64{1 << 50, 1 << 54, 1<<55 + 200, 3 << 54} {
		e := mixedEmitter{newEmitter(&program{target: avx512Target})}
		factor := e.convert(exact{code: "x", bound: big.NewInt(limbBound)})
		model := startEstimate(new(big.Int))
		for range e.limbCount {
			model = e.accumulateHigh(model, factor, factor)
		}
		largest := new(big.Int)
		for range 5000 {
			total, approximation := new(big.Int), 0.0
			for range e.limbCount {
				a, b := limbBound-random.Int64N(limbBound/64), limbBound-random.Int64N(limbBound/64)
				total.Add(total, multiplyIntegers(big.NewInt(a), big.NewInt(b)))
				approximation = math.FMA(float64(a), float64(b), approximation)
			}
			deviation, _ := big.NewFloat(approximation).Int(nil)
			if deviation.Sub(deviation, total).CmpAbs(largest) > 0 {
				largest.Abs(deviation)
			}
		}
		if largest.Cmp(model.deviation) > 0 || shiftUp(largest, 2).Cmp(model.deviation) < 0 {
			t.Errorf("limbs up to %d: largest deviation is %d, expected within a factor of 4 below %d", limbBound, largest, model.deviation)
		}
	}
}
