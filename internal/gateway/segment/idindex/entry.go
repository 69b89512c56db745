package idindex

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// prefixSize bytes of a bid ID are the timestamp of a time-ordered one.
	prefixSize = 6
	entrySize  = 24
	offsetBits = 40
)

// Key stands for a (trader, bid ID): the first 6 bytes of the ID, then 6 bytes of a hash of both.
// Different pairs can share a key, so the caller compares the bid at each Location.
type Key struct {
	high uint64
	low  uint32
}

// ComputeKey returns the key of a (trader, bid ID).
func ComputeKey(trader network.Identity, id bid.ID) Key {
	var pair [len(trader) + len(id)]byte
	copy(pair[copy(pair[:], trader[:]):], id[:])
	hash := sha256.Sum256(pair[:])
	copy(hash[:prefixSize], id[:])
	return decodeKey(hash[:])
}

// GetFingerprint shortens the key to 64 bits.
func (k Key) GetFingerprint() uint64 { return k.high ^ uint64(k.low)<<32 }

func decodeKey(data []byte) Key {
	return Key{binary.BigEndian.Uint64(data), binary.BigEndian.Uint32(data[8:])}
}

func (k Key) isBelow(other Key) bool {
	return k.high < other.high || k.high == other.high && k.low < other.low
}

// Location is the position of a bid's record in the segment of its round.
type Location struct {
	Round  network.Round
	Offset uint64
}

// entry is key (12) | round (7) | offset (5), as three big-endian words.
type entry struct{ first, second, third uint64 }

func makeEntry(key Key, location Location) entry {
	round := uint64(location.Round)
	return entry{key.high, uint64(key.low)<<32 | round>>(64-offsetBits), round<<offsetBits | location.Offset}
}

func decodeEntry(data []byte) entry {
	return entry{binary.BigEndian.Uint64(data), binary.BigEndian.Uint64(data[8:]), binary.BigEndian.Uint64(data[16:])}
}

func (e entry) encode(data []byte) {
	binary.BigEndian.PutUint64(data, e.first)
	binary.BigEndian.PutUint64(data[8:], e.second)
	binary.BigEndian.PutUint64(data[16:], e.third)
}

func (e entry) getKey() Key { return Key{e.first, uint32(e.second >> 32)} }

func (e entry) getLocation() Location {
	round := uint64(uint32(e.second))<<(64-offsetBits) | e.third>>offsetBits
	return Location{network.Round(round), e.third & (1<<offsetBits - 1)}
}

func compareEntries(left, right entry) int {
	if left.first != right.first {
		return cmp.Compare(left.first, right.first)
	}
	return cmp.Or(cmp.Compare(left.second, right.second), cmp.Compare(left.third, right.third))
}

// 2^bucketBits buckets take 512 KiB, which stays in a core's cache. A Go map of as many keys takes ten times that.
const bucketBits = 17

// bucketMultiplier is secret, so that no trader can choose IDs that share a bucket.
var bucketMultiplier = rand.Uint64() | 1

// memtable holds the entries that are in no run yet, as a hash table with chaining.
type memtable struct {
	entries []entry
	// latest and previous chain the entries of one bucket. They hold indexes plus 1, so that 0 ends a chain.
	latest, previous []uint32
}

func (k Key) getBucket() uint64 { return k.GetFingerprint() * bucketMultiplier >> (64 - bucketBits) }

func (m *memtable) add(key Key, location Location) {
	if m.latest == nil {
		m.latest = make([]uint32, 1<<bucketBits)
	}
	latest := &m.latest[key.getBucket()]
	m.entries, m.previous = append(m.entries, makeEntry(key, location)), append(m.previous, *latest)
	*latest = uint32(len(m.entries))
}

func (m *memtable) find(key Key, locations []Location) []Location {
	if m.latest == nil {
		return locations
	}
	for link := m.latest[key.getBucket()]; link != 0; link = m.previous[link-1] {
		if found := m.entries[link-1]; found.getKey() == key {
			locations = append(locations, found.getLocation())
		}
	}
	return locations
}
