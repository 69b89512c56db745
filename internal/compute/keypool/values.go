package keypool

import (
	"context"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
)

// ValueSize is the size of a pairing value e(U, round key), from which a Verifier derives the bid key.
const ValueSize = pairing.ValueSize

// AppendValues appends the pairing value of each request's point to values, on the calling goroutine.
func AppendValues(values []byte, opener *bid.Opener, requests []bid.KeyRequest) []byte {
	points := make([]bls12381.G1Affine, len(requests))
	for i := range requests {
		if point, err := curve.ParseUncompressedG1((*[curve.UncompressedG1Size]byte)(&requests[i].Point)); err == nil {
			points[i] = point
		}
	}
	return opener.GetPairing().AppendValues(values, points)
}

// ComputeValues is DeriveKeys for concatenated points U, and returns their pairing values. An encoding that is no point
// of the curve gets zeros. There is no subgroup check: a Verifier makes its own, and then ignores the value.
func (p *Pool) ComputeValues(ctx context.Context, priority Priority, encoded []byte, waitOpener OpenerWaiter) ([]byte, error) {
	count := len(encoded) / PointSize
	release, err := p.ReserveStaging(ctx, count, waitOpener)
	if err != nil {
		return nil, err
	}
	defer release()
	points := make([]bls12381.G1Affine, count)
	err = p.RunRanges(ctx, priority.forDecoding(), count, p.GetTaskSize(count), func(first, end int) {
		pairing.DecompressPoints(listPoints(encoded[first*PointSize:end*PointSize], PointSize), points[first:end])
	})
	if err != nil {
		return nil, err
	}
	return p.pairPoints(ctx, priority, count, waitOpener, func(first, end int) []bls12381.G1Affine { return points[first:end] })
}

// listPoints returns the point at the end of each of the concatenated records.
func listPoints(records []byte, recordSize int) [][PointSize]byte {
	points := make([][PointSize]byte, len(records)/recordSize)
	for i := range points {
		points[i] = [PointSize]byte(records[(i+1)*recordSize-PointSize:])
	}
	return points
}

// pairPoints allocates the values of count points, waits for the round key, and computes them.
func (p *Pool) pairPoints(ctx context.Context, priority Priority, count int, waitOpener OpenerWaiter,
	getPoints func(first, end int) []bls12381.G1Affine,
) ([]byte, error) {
	values := make([]byte, count*ValueSize)
	opener, err := waitOpener(ctx)
	if err != nil {
		return nil, err
	}
	err = p.RunRanges(ctx, priority, count, p.GetTaskSize(count), func(first, end int) {
		opener.GetPairing().AppendValues(values[:first*ValueSize], getPoints(first, end))
	})
	if err != nil {
		return nil, err
	}
	return values, nil
}
