package session

import (
	"encoding/binary"
	"slices"
)

const keyPrefixSize = 10

// keyPrefix is the start of a record's key. After a billion client IDs, a new one has the prefix of an earlier
// one with a probability of 2^-50. It then gets ErrAnswerEvicted, which denies no bid and makes none.
type keyPrefix [keyPrefixSize]byte

// keySet takes about 10 bytes for each key. The first two bytes
// select a bucket, and a lookup scans it: 1,500 words at 100 million keys.
type keySet map[uint16][]uint64

func (p keyPrefix) splitBucket() (bucket uint16, remainder uint64) {
	return binary.BigEndian.Uint16(p[:]), binary.BigEndian.Uint64(p[2:])
}

func (s keySet) addKey(prefix keyPrefix) {
	bucket, remainder := prefix.splitBucket()
	s[bucket] = append(s[bucket], remainder)
}

func (s keySet) hasKey(prefix keyPrefix) bool {
	bucket, remainder := prefix.splitBucket()
	return slices.Contains(s[bucket], remainder)
}
