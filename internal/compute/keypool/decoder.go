package keypool

import (
	"time"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
)

// A batch check finds a point outside G1 only after the trigger, and a retest of every worker follows. A faulty gateway
// could cause that in each round. So for pointCheckDuration after such a point, each one is checked as it is decoded.
const pointCheckDuration = 10 * time.Minute

// pointDecoder returns the points of concatenated encapsulations, with the identity for those that it finds invalid.
// A Verifier keeps one decoder, because it may decode a point twice and needs the same result.
type pointDecoder func(encapsulations, coordinates []byte) []bls12381.G1Affine

func (p *Pool) selectDecoder() pointDecoder {
	if foundAt := p.invalidPointTime.Load(); foundAt == nil || time.Since(*foundAt) > pointCheckDuration {
		return decodeEncapsulations
	}
	return func(encapsulations, coordinates []byte) []bls12381.G1Affine {
		points := decodeEncapsulations(encapsulations, coordinates)
		for _, index := range pairing.ListOutsideSubgroup(points) {
			points[index] = bls12381.G1Affine{}
			p.recordInvalidPoint()
		}
		return points
	}
}

func (p *Pool) recordInvalidPoint() { p.invalidPointTime.Store(new(time.Now())) }

// decodeEncapsulations leaves the subgroup check to the batch check.
func decodeEncapsulations(encapsulations, coordinates []byte) []bls12381.G1Affine {
	return pairing.DecompressConfirmed(listPoints(encapsulations, EncapsulationSize), coordinates)
}

func skipCoordinates(coordinates []byte, count int) []byte {
	return coordinates[min(count*CoordinateSize, len(coordinates)):]
}
