// Package roundset represents a set of rounds as ranges, so that its size
// depends on the number of gaps, not on the length of the history.
package roundset

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// Range is the rounds First to Last, inclusive. It is empty if First > Last.
type Range struct{ First, Last network.Round }

// Count returns the number of rounds in the range.
func (r Range) Count() uint64 {
	if r.First > r.Last {
		return 0
	}
	return uint64(r.Last-r.First) + 1
}

func (r Range) String() string {
	if r.First == r.Last {
		return fmt.Sprintf("round %d", r.First)
	}
	return fmt.Sprintf("rounds %d to %d", r.First, r.Last)
}

// Set is a set of rounds, as ascending ranges that are neither empty nor
// adjacent. A Set is immutable: every operation returns a new one. Rounds are
// between 1 and MaxRound.
type Set []Range

// MaxRound bounds the rounds of a Set, so that Last + 1 never overflows.
const MaxRound = network.Round(1 << 62)

// New returns the rounds first to last, inclusive.
func New(first, last network.Round) Set {
	if first = max(first, 1); first > last {
		return nil
	}
	return Set{{first, last}}
}

// All yields the rounds of the set in ascending order.
func (s Set) All() iter.Seq[network.Round] {
	return func(yield func(network.Round) bool) {
		for _, span := range s {
			for round := span.First; round <= span.Last; round++ {
				if !yield(round) {
					return
				}
			}
		}
	}
}

// CollectRounds returns the set of rounds, which may be in any order.
func CollectRounds(rounds []network.Round) (set Set) {
	for _, round := range slices.Sorted(slices.Values(rounds)) {
		set = set.extend(Range{round, round})
	}
	return set
}

// CollectRanges returns the union of ranges, which may be empty, overlap and be in any order.
func CollectRanges(ranges []Range) (set Set) {
	for _, span := range slices.SortedFunc(slices.Values(ranges), func(a, b Range) int { return cmp.Compare(a.First, b.First) }) {
		if span.First = max(span.First, 1); span.Count() > 0 {
			set = set.extend(span)
		}
	}
	return set
}

// FillSmallestGaps returns the smallest superset of s with at most rangeCount ranges.
func (s Set) FillSmallestGaps(rangeCount int) Set {
	if len(s) <= rangeCount {
		return s
	}
	gaps := New(s[0].First, s.GetHighest()).Subtract(s)
	slices.SortStableFunc(gaps, func(a, b Range) int { return cmp.Compare(a.Count(), b.Count()) })
	return s.Union(CollectRanges(gaps[:len(s)-rangeCount]))
}

// extend appends next, which must not start before the last range of s. It
// modifies s and is only for sets under construction.
func (s Set) extend(next Range) Set {
	if end := len(s) - 1; end >= 0 && next.First <= s[end].Last+1 {
		s[end].Last = max(s[end].Last, next.Last)
		return s
	}
	return append(s, next)
}

// FindIndex returns the index of the first range that ends at or after round.
func (s Set) FindIndex(round network.Round) int {
	return sort.Search(len(s), func(index int) bool { return s[index].Last >= round })
}

// Contains reports whether round is in the set.
func (s Set) Contains(round network.Round) bool { return s.ContainsRange(Range{round, round}) }

// ContainsRange reports whether every round of r, which must not be empty, is in the set.
func (s Set) ContainsRange(r Range) bool {
	index := s.FindIndex(r.First)
	return index < len(s) && s[index].First <= r.First && r.Last <= s[index].Last
}

// IntersectRange returns the part of s that lies in r, which must not be empty.
// Unlike Intersect, it visits only the ranges that overlap r.
func (s Set) IntersectRange(r Range) (result Set) {
	for index := s.FindIndex(r.First); index < len(s) && s[index].First <= r.Last; index++ {
		result = append(result, Range{max(s[index].First, r.First), min(s[index].Last, r.Last)})
	}
	return result
}

// Count returns the number of rounds in the set.
func (s Set) Count() (count uint64) {
	for _, item := range s {
		count += item.Count()
	}
	return count
}

// GetHighest returns the highest round of the set, or 0 if it is empty.
func (s Set) GetHighest() network.Round {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].Last
}

// Union returns the rounds that are in s or in other.
func (s Set) Union(other Set) (result Set) {
	for len(s)+len(other) > 0 {
		if len(s) == 0 || (len(other) > 0 && other[0].First < s[0].First) {
			s, other = other, s
		}
		result, s = result.extend(s[0]), s[1:]
	}
	return result
}

// Subtract returns the rounds of s that are not in other.
func (s Set) Subtract(other Set) (result Set) {
	for _, item := range s {
		for len(other) > 0 && other[0].First <= item.Last {
			if other[0].First > item.First {
				result = append(result, Range{item.First, other[0].First - 1})
			}
			item.First = max(item.First, other[0].Last+1)
			if item.First > item.Last {
				break
			}
			other = other[1:]
		}
		if item.First <= item.Last {
			result = append(result, item)
		}
	}
	return result
}

// Intersect returns the rounds that are in both s and other.
func (s Set) Intersect(other Set) Set { return s.Subtract(s.Subtract(other)) }

// FindCovered returns the rounds that are in at least minimum of the sets.
// minimum must be positive.
func FindCovered(sets []Set, minimum int) (result Set) {
	type boundary struct {
		round network.Round
		delta int
	}
	var boundaries []boundary
	for _, set := range sets {
		for _, item := range set {
			boundaries = append(boundaries, boundary{item.First, 1}, boundary{item.Last + 1, -1})
		}
	}
	slices.SortFunc(boundaries, func(a, b boundary) int { return cmp.Compare(a.round, b.round) })
	depth := 0
	for index, current := range boundaries {
		// A positive depth implies a later boundary that closes it.
		if depth += current.delta; depth >= minimum && boundaries[index+1].round > current.round {
			result = result.extend(Range{current.round, boundaries[index+1].round - 1})
		}
	}
	return result
}
