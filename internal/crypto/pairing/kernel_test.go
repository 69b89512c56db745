//go:build goexperiment.simd && amd64 && !go1.28

package pairing

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"simd/archsimd"
	"slices"
	"strings"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/kernel"
)

// A kernel that gave up on every point would still pass the other tests, through PairReference.
func TestKernelLeavesOnlyTheIdentityToTheReference(t *testing.T) {
	random := rand.NewChaCha8([32]byte{8})
	points, q := drawPoints(random, 3*BatchSize), drawKey(random)
	points[10] = bls12381.G1Affine{}
	for _, k := range kernel.Supported {
		failedIndexes := k.PreparePairing(q)(points, make([]bls12381.GT, len(points)))
		if !slices.Equal(failedIndexes, []int{10}) || BatchSize%k.LaneCount != 0 {
			t.Errorf("%s: failed indexes are %v, expected only 10; BatchSize is %d for %d lanes", k.Name, failedIndexes, BatchSize, k.LaneCount)
		}
	}
}

// For the identity, the kernel's result after its division by zero happens to be right. This test
// therefore makes a lane fail with a wrong result, which only the fallback can correct.
func TestPairRecomputesTheLanesThatTheKernelFailed(t *testing.T) {
	if accelerated == nil {
		t.Skip("this CPU has no kernel")
	}
	random := rand.NewChaCha8([32]byte{9})
	q := drawKey(random)
	fixed := NewFixed(q)
	pair := fixed.getAccelerated()
	failLane := func(points []bls12381.G1Affine, results []bls12381.GT) []int {
		failedIndexes := pair(points, results)
		results[5] = bls12381.GT{}
		return append(failedIndexes, 5)
	}
	fixed.getAccelerated = func() kernel.PairFunc { return failLane }
	checkPair(t, fixed, q, drawPoints(random, BatchSize))
}

func TestImplementationFollowsCPUFeatures(t *testing.T) {
	expectedNames := map[string]string{
		"cpu.avx512f=off":              "avx2",
		"cpu.avx512f=off,cpu.avx2=off": "gnark-crypto",
		"cpu.avx512f=off,cpu.fma=off":  "gnark-crypto",
	}
	if expected, isChild := expectedNames[os.Getenv("GODEBUG")]; isChild {
		if name := GetImplementation(); name != expected {
			t.Errorf("implementation is %q, expected %q", name, expected)
		}
		return
	}
	if !archsimd.X86.AVX2() || !archsimd.X86.FMA() {
		t.Skip("this CPU has no AVX2 with FMA")
	}
	for setting := range expectedNames {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), "GODEBUG="+setting)
		if output, err := command.CombinedOutput(); err != nil || !strings.Contains(string(output), "--- PASS") {
			t.Errorf("GODEBUG=%s: error %v, output:\n%s", setting, err, output)
		}
	}
}
