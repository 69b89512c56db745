package threshold

import (
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/consensys/gnark-crypto/ecc"
	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func BenchmarkCombine(b *testing.B) {
	for _, size := range [][2]int{{64, 43}, {256, 171}} {
		s := newSharing(b, size[0], size[1])
		indexes, shares := s.signSubset(newRandom(), HashRound(1), size[1])
		b.Run(fmt.Sprintf("%d-of-%d", size[1], size[0]), func(b *testing.B) {
			for b.Loop() {
				if _, err := s.committee.Combine(indexes, shares); err != nil {
					b.Fatal(err)
				}
			}
		})
		b.Run(fmt.Sprintf("%d-of-%d-batch-8", size[1], size[0]), func(b *testing.B) {
			for b.Loop() {
				if _, err := s.committee.CombineAll(indexes, slices.Repeat([][]Share{shares}, 8)); err != nil {
					b.Fatal(err)
				}
			}
		})
		b.Run(fmt.Sprintf("%d-of-%d-weights", size[1], size[0]), func(b *testing.B) {
			var weights []big.Int
			for b.Loop() {
				weights, _ = ComputeLagrangeWeights(indexes)
			}
			var bitCount int
			for i := range weights {
				bitCount += weights[i].BitLen()
			}
			b.ReportMetric(float64(bitCount)/float64(len(weights)), "bits/weight")
		})
		// The reference is the library's multi-exponentiation with full-size coefficients.
		points, scalars := make([]bls12381.G2Affine, len(shares)), make([]fr.Element, len(shares))
		for i := range shares {
			points[i], _ = curve.ParseUncompressedG2((*[ShareSize]byte)(&shares[i]))
			scalars[i] = curve.NewScalar()
		}
		b.Run(fmt.Sprintf("%d-of-%d-reference", size[1], size[0]), func(b *testing.B) {
			for b.Loop() {
				if _, err := new(bls12381.G2Jac).MultiExp(points, scalars, ecc.MultiExpConfig{NbTasks: 1}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func BenchmarkStep(b *testing.B) {
	s := newSharing(b, 4, 3)
	messages, signatures := s.signRounds(64)
	encoded := signatures[0].Bytes()
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"hash", func() { HashRound(1) }},
		{"sign", func() { s.secret.Sign(messages[0]) }},
		{"parse-signature", func() { _, _ = ParseSignature(encoded) }},
		{"verify", func() { s.committee.Verify(messages[0], signatures[0]) }},
		{"verify-batch-2", func() { s.committee.VerifyBatch(messages[:2], signatures[:2]) }},
		{"verify-batch-64", func() { s.committee.VerifyBatch(messages, signatures) }},
	} {
		b.Run(step.name, func(b *testing.B) {
			for b.Loop() {
				step.run()
			}
		})
	}
}

// BenchmarkRelease is all curve arithmetic of one keyper in one round at 43 of 64.
func BenchmarkRelease(b *testing.B) {
	s := newSharing(b, 64, 43)
	indexes, keyShares := s.signSubset(newRandom(), HashRound(1), 43)
	_, signatureShares := s.signSubset(newRandom(), HashRelease(network.Hash{}), 43)
	for b.Loop() {
		for message, shares := range map[*Message][]Share{HashRound(1): keyShares, HashRelease(network.Hash{}): signatureShares} {
			s.shares[0].Sign(message)
			if signature, err := s.committee.Combine(indexes, shares); err != nil || !s.committee.Verify(message, signature) {
				b.Fatalf("combined value does not verify (error %v)", err)
			}
		}
	}
}
