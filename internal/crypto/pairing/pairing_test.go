package pairing

import (
	"fmt"
	"log/slog"
	"math/big"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/kernel"
)

// forEachImplementation runs test with every kernel that this CPU supports, and with gnark-crypto.
func forEachImplementation(t *testing.T, test func(t *testing.T)) {
	original := accelerated
	defer func() { accelerated = original }()
	for _, accelerated = range append(slices.Clone(kernel.Supported), nil) {
		t.Run(GetImplementation(), test)
	}
}

func drawScalar(random *rand.ChaCha8) *big.Int {
	var bytes [fr.Bytes]byte
	_, _ = random.Read(bytes[:])
	return new(big.Int).SetBytes(bytes[:])
}

func drawPoints(random *rand.ChaCha8, count int) []bls12381.G1Affine {
	points := make([]bls12381.G1Affine, count)
	for i := range points {
		points[i].ScalarMultiplicationBase(drawScalar(random))
	}
	return points
}

func drawKey(random *rand.ChaCha8) *bls12381.G2Affine {
	return new(bls12381.G2Affine).ScalarMultiplicationBase(drawScalar(random))
}

// checkPair compares fixed with gnark-crypto's general pairing, which shares no lines with it.
func checkPair(t *testing.T, fixed *Fixed, q *bls12381.G2Affine, points []bls12381.G1Affine) {
	t.Helper()
	results := make([]bls12381.GT, len(points))
	fixed.Pair(points, results)
	for i := range points {
		expected, err := bls12381.Pair(points[i:i+1], []bls12381.G2Affine{*q})
		if err != nil || results[i] != expected {
			t.Errorf("%s: result %d of %d differs from gnark-crypto (error %v)", GetImplementation(), i, len(points), err)
		}
	}
}

func TestPairMatchesGnarkAtEveryLength(t *testing.T) {
	forEachImplementation(t, func(t *testing.T) {
		random := rand.NewChaCha8([32]byte{1})
		for count := range 26 {
			q := drawKey(random)
			checkPair(t, NewFixed(q), q, drawPoints(random, count))
		}
	})
}

func TestPairHandlesEdgePoints(t *testing.T) {
	forEachImplementation(t, func(t *testing.T) {
		random := rand.NewChaCha8([32]byte{2})
		points := drawPoints(random, 20)
		for i, scalar := range []int64{0, 1, -1, 2, 0, 1} {
			points[3*i].ScalarMultiplicationBase(big.NewInt(scalar))
		}
		_, _, _, generator := bls12381.Generators()
		for _, q := range []*bls12381.G2Affine{drawKey(random), &generator, new(bls12381.G2Affine).Neg(&generator), {}} {
			checkPair(t, NewFixed(q), q, points)
		}
	})
}

func TestOnlyAMissingKernelIsLoggedAsAWarning(t *testing.T) {
	forEachImplementation(t, func(t *testing.T) {
		var output strings.Builder
		LogImplementation(slog.New(slog.NewTextHandler(&output, nil)))
		require.Contains(t, output.String(), "pairing_kernel="+GetImplementation())
		require.Equal(t, accelerated == nil, strings.Contains(output.String(), "level=WARN"))
	})
}

func TestPairReferenceKeepsItsLines(t *testing.T) {
	random := rand.NewChaCha8([32]byte{3})
	q, points := drawKey(random), drawPoints(random, 1)
	expected, err := bls12381.Pair(points, []bls12381.G2Affine{*q})
	fixed := NewFixed(q)
	for call := range 2 {
		if err != nil || fixed.PairReference(&points[0]) != expected {
			t.Errorf("call %d differs from gnark-crypto (error %v)", call, err)
		}
	}
}

// Each collection interrupts the workers with a signal, which must preserve their vector registers.
func TestPairSurvivesConcurrencyAndPreemption(t *testing.T) {
	forEachImplementation(t, func(t *testing.T) {
		random := rand.NewChaCha8([32]byte{4})
		q := drawKey(random)
		fixed := NewFixed(q)
		var collector, workers sync.WaitGroup
		done := make(chan struct{})
		collector.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
					runtime.GC()
				}
			}
		})
		for range 4 {
			points := drawPoints(random, 64)
			workers.Go(func() { checkPair(t, fixed, q, points) })
		}
		workers.Wait()
		close(done)
		collector.Wait()
	})
}

func FuzzPair(f *testing.F) {
	f.Add([]byte{1}, []byte{}, uint8(8))
	f.Add(fr.Modulus().Bytes(), []byte{7}, uint8(2))
	f.Add([]byte{0xff, 0xff}, fr.Modulus().Bytes()[:31], uint8(11))
	f.Fuzz(func(t *testing.T, keyScalar, pointScalar []byte, count uint8) {
		forEachImplementation(t, func(t *testing.T) {
			q := new(bls12381.G2Affine).ScalarMultiplicationBase(new(fr.Element).SetBytes(keyScalar).BigInt(new(big.Int)))
			scalar := new(fr.Element).SetBytes(pointScalar).BigInt(new(big.Int))
			points := make([]bls12381.G1Affine, count%12)
			for i := range points {
				points[i].ScalarMultiplicationBase(scalar)
				scalar.Add(scalar, big.NewInt(1))
			}
			checkPair(t, NewFixed(q), q, points)
		})
	})
}

func BenchmarkPair(b *testing.B) {
	random := rand.NewChaCha8([32]byte{})
	fixed := NewFixed(drawKey(random))
	for _, count := range []int{1, 2, 8, 64} {
		points, results := drawPoints(random, count), make([]bls12381.GT, count)
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				fixed.Pair(points, results)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*count), "µs/point")
		})
	}
}

func BenchmarkNewFixed(b *testing.B) {
	q := drawKey(rand.NewChaCha8([32]byte{}))
	for b.Loop() {
		NewFixed(q).Prepare()
	}
}
