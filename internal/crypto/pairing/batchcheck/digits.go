package batchcheck

import (
	"encoding/binary"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
)

// LargeValueCount is the number of values from which a Check has its widest digits.
const LargeValueCount = 1 << 16

const (
	weightSize = len(curve.Weights{})
	// maxTestCount and minTestCount give digits of 8 and of at most 13 bits. The 2¹² magnitudes of the latter still differ modulo 4513.
	minTestCount, maxTestCount = 5, 8
	// The values of a digit of up to maxPlainWidth bits differ modulo 4513. A wider one needs a test of its sign as well.
	maxPlainWidth = 12
	// maxShardCount lets 20 or 24 threads multiply at once, which is about their share of the work of 32.
	maxShardCount = 4
)

// digit is a range of the bits of a weight. Their value n stands for the odd number 2n − (2^width − 1), so
// the weight with the little-endian value B, which is 2B − (2⁶⁴ − 1), is the sum of 2^offset times its digits.
type digit struct{ offset, width int }

// chooseTestCount trades a multiplication for each value and test against two for each bucket, which
// follow the last value. Wider digits save CPU time from about 5,000 values on, but delay the verdict by milliseconds.
func chooseTestCount(valueCount int) int {
	switch {
	case valueCount >= LargeValueCount:
		return minTestCount
	case valueCount >= 1<<14:
		return minTestCount + 1
	default:
		return maxTestCount
	}
}

// splitWeight returns digits of nearly equal width that have each bit of a weight once, least significant first.
func splitWeight(count int) []digit {
	digits, offset := make([]digit, count), 0
	for i := range digits {
		digits[i] = digit{offset, (8*weightSize - offset) / (count - i)}
		offset += digits[i].width
	}
	return digits
}

func (d digit) getBucketCount() int { return 1 << (d.width - 1) }

// getShardCount is the same for all digits of a weight. The 128 buckets of a byte are too few to divide.
func (d digit) getShardCount() int {
	if d.width == 8 {
		return 1
	}
	return maxShardCount
}

func (d digit) getShardSize() int { return d.getBucketCount() / d.getShardCount() }

// getBucket returns j and the sign for which the digit of weights is ±(2j + 1). isNegative is 0 or 1.
func (d digit) getBucket(weights *curve.Weights) (j, isNegative int) {
	bits := int(binary.LittleEndian.Uint64(weights[:]) >> d.offset)
	isNegative = ^bits >> (d.width - 1) & 1
	return (bits ^ -isNegative) & (d.getBucketCount() - 1), isNegative
}
