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
// With a map of the buckets, a journal's keys took ten times as long to add.
type keySet struct {
	// buckets takes 1.5 MiB, so it is nil until the first key.
	buckets *[1 << 16][]uint64
}

func (p keyPrefix) splitBucket() (bucket uint16, remainder uint64) {
	return binary.BigEndian.Uint16(p[:]), binary.BigEndian.Uint64(p[2:])
}

func (s *keySet) addKey(prefix keyPrefix) {
	if s.buckets == nil {
		s.buckets = new([1 << 16][]uint64)
	}
	bucket, remainder := prefix.splitBucket()
	s.buckets[bucket] = append(s.buckets[bucket], remainder)
}

func (s *keySet) hasKey(prefix keyPrefix) bool {
	bucket, remainder := prefix.splitBucket()
	return s.buckets != nil && slices.Contains(s.buckets[bucket], remainder)
}
