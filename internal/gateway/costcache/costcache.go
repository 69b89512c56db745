// Package costcache is a cache for values whose cost of loading differs by orders of magnitude.
//
// If the least recently used entry gave way, a few cheap lookups of other keys would evict a large round between
// any two of its reads, and each read would load the whole round again. So entries give way by the GreedyDual
// rule: an entry is evicted only after others, whose costs add up to at least its own, have been loaded.
package costcache

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// idleTimeout is far above the pause between two reads of a round that is being opened.
const idleTimeout = 10 * time.Second

// Limits bounds a cache. Sizes are in the caller's unit.
type Limits struct {
	Count int
	// Entries that have not been used for idleTimeout are evicted above IdleSize, and any entry above Size.
	IdleSize, Size uint64
}

// Cache is safe for concurrent use. Its zero value is empty.
type Cache[K comparable, V any] struct {
	mutex   sync.Mutex
	entries []*entry[K, V] // The most recently used is last.
	// floor is the highest priority that an entry had when it was evicted for Limits.Count or Limits.Size.
	floor uint64
}

type entry[K comparable, V any] struct {
	key   K
	value V

	// These are guarded by the cache's mutex. priority is the floor at the last use, plus the cost.
	size, priority uint64
	userCount      int
	usedAt         time.Time
}

// Use calls use with the value of key, which is the zero value in a new entry, and evicts others to make room.
// Concurrent calls share the value, so use must synchronize its loading.
func (c *Cache[K, V]) Use(key K, size, cost uint64, limits Limits, use func(*V)) {
	c.mutex.Lock()
	used := &entry[K, V]{key: key}
	if index := c.findIndex(key); index >= 0 {
		used = c.entries[index]
		c.entries = slices.Delete(c.entries, index, index+1)
	}
	used.size, used.priority = size, c.floor+cost
	used.userCount++
	c.evictEntries(size, limits)
	c.entries = append(c.entries, used)
	c.mutex.Unlock()

	use(&used.value)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	used.priority, used.usedAt = c.floor+cost, time.Now()
	used.userCount--
}

// evictEntries makes room for one more entry of addedSize. It requires the mutex.
func (c *Cache[K, V]) evictEntries(addedSize uint64, limits Limits) {
	totalSize, now := addedSize, time.Now()
	for _, cached := range c.entries {
		totalSize += cached.size
	}
	evict := func(index int) {
		totalSize -= c.entries[index].size
		c.entries = slices.Delete(c.entries, index, index+1)
	}
	for index := 0; index < len(c.entries) && totalSize > limits.IdleSize; {
		if cached := c.entries[index]; cached.userCount == 0 && now.Sub(cached.usedAt) > idleTimeout {
			evict(index)
		} else {
			index++
		}
	}
	for len(c.entries) > 0 && (len(c.entries) >= limits.Count || totalSize > limits.Size) {
		victim := slices.MinFunc(c.entries, func(a, b *entry[K, V]) int { return cmp.Compare(a.priority, b.priority) })
		c.floor = max(c.floor, victim.priority)
		evict(slices.Index(c.entries, victim))
	}
}

// findIndex requires the mutex.
func (c *Cache[K, V]) findIndex(key K) int {
	return slices.IndexFunc(c.entries, func(cached *entry[K, V]) bool { return cached.key == key })
}

// Contains reports whether key has an entry.
func (c *Cache[K, V]) Contains(key K) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.findIndex(key) >= 0
}

// Remove deletes the entry of key. Calls of Use that are in progress keep their value.
func (c *Cache[K, V]) Remove(key K) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := c.findIndex(key); index >= 0 {
		c.entries = slices.Delete(c.entries, index, index+1)
	}
}

// Clear is Remove for every key.
func (c *Cache[K, V]) Clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries = nil
}
