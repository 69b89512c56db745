package dkg

import (
	"encoding/binary"
	"fmt"
	"io"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func appendIndex(output []byte, index network.KeyperIndex) []byte {
	return binary.BigEndian.AppendUint16(output, uint16(index))
}

// appendPoints does not compress, which saves every reader a square root per point.
func appendPoints(output []byte, points ...bls12381.G1Affine) []byte {
	for i := range points {
		encoded := points[i].RawBytes()
		output = append(output, encoded[:]...)
	}
	return output
}

func appendScalars(output []byte, scalars ...fr.Element) []byte {
	for i := range scalars {
		output = append(output, scalars[i].Marshal()...)
	}
	return output
}

// encodeDealerList joins items that each start with a dealer's index.
func encodeDealerList(items [][]byte) []byte {
	output := binary.BigEndian.AppendUint16(nil, uint16(len(items)))
	for _, item := range items {
		output = append(output, item...)
	}
	return output
}

// decoder reads the fields of an entry and keeps the first error.
type decoder struct {
	remaining   []byte
	dealerCount int
	err         error
}

func (d *decoder) recordError(err error) {
	if d.err == nil {
		d.err = err
	}
}

func (d *decoder) readBytes(size int) []byte {
	if len(d.remaining) < size {
		d.recordError(io.ErrUnexpectedEOF)
		return make([]byte, size)
	}
	field := d.remaining[:size]
	d.remaining = d.remaining[size:]
	return field
}

func (d *decoder) readIndex(memberCount int) network.KeyperIndex {
	index := binary.BigEndian.Uint16(d.readBytes(indexSize))
	if int(index) >= memberCount {
		d.recordError(fmt.Errorf("keyper index %d is not below the committee size %d", index, memberCount))
	}
	return network.KeyperIndex(index)
}

func (d *decoder) readPoint() bls12381.G1Affine {
	point, err := curve.ParseUncompressedG1((*[curve.UncompressedG1Size]byte)(d.readBytes(curve.UncompressedG1Size)))
	d.recordError(err)
	return point
}

func (d *decoder) readScalar() (scalar fr.Element) {
	d.recordError(scalar.SetBytesCanonical(d.readBytes(curve.ScalarSize)))
	return scalar
}

// readDealerList reads a count and that many items, in strictly ascending order of their dealers.
func (d *decoder) readDealerList(allowEmpty bool, readItem func(dealer network.KeyperIndex)) {
	count := int(binary.BigEndian.Uint16(d.readBytes(indexSize)))
	if count == 0 && !allowEmpty {
		d.recordError(fmt.Errorf("list has 0 dealers, expected 1 to %d", d.dealerCount))
	}
	for previous := -1; count > 0 && d.err == nil; count-- {
		dealer := d.readIndex(d.dealerCount)
		if int(dealer) <= previous {
			d.recordError(fmt.Errorf("dealer %d follows dealer %d, expected ascending order", dealer, previous))
		}
		previous = int(dealer)
		readItem(dealer)
	}
}

func (d *decoder) finish() error {
	if len(d.remaining) > 0 {
		d.recordError(fmt.Errorf("%d trailing bytes", len(d.remaining)))
	}
	return d.err
}
