package bid

import (
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	kyberbls "github.com/drand/kyber-bls12381"
	"github.com/drand/kyber/encrypt/ibe"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
)

func BenchmarkSeal(b *testing.B) {
	f := newFixture(b)
	payload := make([]byte, 32)
	b.Run("fresh", func(b *testing.B) {
		for b.Loop() {
			sealBid(b, f.sealer.Encapsulate(f.trader), payload)
		}
	})
	b.Run("prepared", func(b *testing.B) {
		encapsulation := f.sealer.Encapsulate(f.trader)
		for b.Loop() {
			sealBid(b, encapsulation, payload)
		}
	})
	b.Run("first-of-round", func(b *testing.B) {
		for b.Loop() {
			sealer, err := NewSealer(f.target)
			if err != nil {
				b.Fatal(err)
			}
			sealBid(b, sealer.Encapsulate(f.trader), payload)
		}
	})
	suite := kyberbls.NewBLS12381Suite()
	b.Run("kyber-key-in-G2", func(b *testing.B) {
		publicKey := suite.G1().Point().Pick(suite.RandomStream())
		for b.Loop() {
			if _, err := ibe.EncryptCCAonG1(suite, publicKey, payload, payload); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("kyber-key-in-G1", func(b *testing.B) {
		publicKey := suite.G2().Point().Pick(suite.RandomStream())
		for b.Loop() {
			if _, err := ibe.EncryptCCAonG2(suite, publicKey, payload, payload); err != nil {
				b.Fatal(err)
			}
		}
	})
	scalar := curve.NewScalar()
	b.Run("raise-comb", func(b *testing.B) {
		for b.Loop() {
			f.sealer.powers.Raise(&scalar)
		}
	})
	b.Run("raise-reference", func(b *testing.B) {
		for b.Loop() {
			new(bls12381.GT).ExpGLV(f.sealer.powers[0], curve.ToInteger(&scalar))
		}
	})
}

// BenchmarkDeriveKeys times one task of a worker.
func BenchmarkDeriveKeys(b *testing.B) {
	f := newFixture(b)
	requests := make([]KeyRequest, 2*BatchSize)
	for index := range requests {
		points, _ := DecodePoints([]*Sealed{sealBid(b, f.sealer.Encapsulate(f.trader), nil)})
		requests[index].Point = points[0]
	}
	b.ReportAllocs()
	for b.Loop() {
		f.opener.DeriveKeys(requests)
	}
}
