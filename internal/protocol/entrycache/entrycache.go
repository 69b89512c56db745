// Package entrycache finds the schedule entry of a round in memory, by bisection.
// Entries are verified, never change and never overlap.
package entrycache

import (
	"cmp"
	"slices"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// capacity covers the short assignments of a long outage, which are all in use at once.
const capacity = 1024

// Cache holds the most recently added entries. The zero value is empty and safe for concurrent use.
type Cache struct {
	mutex sync.RWMutex
	// byRound and byAge hold the same entries.
	byRound, byAge []*network.ScheduleEntry
}

// findPosition returns the position of the first entry that does not end before round.
func findPosition(entries []*network.ScheduleEntry, round network.Round) int {
	position, _ := slices.BinarySearchFunc(entries, round, func(entry *network.ScheduleEntry, round network.Round) int {
		return cmp.Compare(entry.Assignment.LastRound, round)
	})
	return position
}

// FindEntry returns the one of the ascending entries that covers round, or nil.
func FindEntry(entries []*network.ScheduleEntry, round network.Round) *network.ScheduleEntry {
	if position := findPosition(entries, round); position < len(entries) && entries[position].Assignment.Contains(round) {
		return entries[position]
	}
	return nil
}

// FindEntry returns the entry that covers round, or nil.
func (c *Cache) FindEntry(round network.Round) *network.ScheduleEntry {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return FindEntry(c.byRound, round)
}

// AddEntry adds entry unless it is present. A full cache drops its oldest entry.
func (c *Cache) AddEntry(entry *network.ScheduleEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if FindEntry(c.byRound, entry.Assignment.LastRound) != nil {
		return
	}
	c.byRound, c.byAge = slices.Insert(c.byRound, findPosition(c.byRound, entry.Assignment.LastRound), entry), append(c.byAge, entry)
	if len(c.byAge) > capacity {
		position := findPosition(c.byRound, c.byAge[0].Assignment.LastRound)
		c.byRound, c.byAge = slices.Delete(c.byRound, position, position+1), c.byAge[1:]
	}
}
