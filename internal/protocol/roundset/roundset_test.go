package roundset

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestSetOperationsAgreeWithMembership(t *testing.T) {
	const highest = 24
	rapid.Check(t, func(t *rapid.T) {
		var members [3][]network.Round
		var sets []Set
		for index := range members {
			for _, round := range rapid.SliceOfN(rapid.IntRange(1, highest), 0, 2*highest).Draw(t, "rounds") {
				members[index] = append(members[index], network.Round(round))
			}
			sets = append(sets, CollectRounds(members[index]))
		}
		minimum := rapid.IntRange(1, 3).Draw(t, "minimum")
		check := func(name string, actual Set, isExpected func(a, b, c bool) bool) {
			var expected []network.Round
			for round := network.Round(1); round <= highest; round++ {
				isMember := isExpected(slices.Contains(members[0], round), slices.Contains(members[1], round), slices.Contains(members[2], round))
				if actual.Contains(round) != isMember {
					t.Fatalf("%s of %v is %v: wrong for round %d", name, sets, actual, round)
				}
				if isMember {
					expected = append(expected, round)
				}
			}
			if !slices.Equal(actual, CollectRounds(expected)) || actual.Count() != uint64(len(expected)) {
				t.Fatalf("%s of %v is %v, which is not canonical", name, sets, actual)
			}
		}
		check("union", sets[0].Union(sets[1]), func(a, b, _ bool) bool { return a || b })
		check("ranges", CollectRanges(slices.Concat(sets[1], Set{{First: 9, Last: 3}, {}}, sets[0])), func(a, b, _ bool) bool { return a || b })
		check("difference", sets[0].Subtract(sets[1]), func(a, b, _ bool) bool { return a && !b })
		check("intersection", sets[0].Intersect(sets[1]), func(a, b, _ bool) bool { return a && b })
		check("cover", FindCovered(sets, minimum), func(a, b, c bool) bool {
			return len(slices.DeleteFunc([]bool{a, b, c}, func(isMember bool) bool { return !isMember })) >= minimum
		})
		for _, r := range sets[1] {
			expected := sets[0].Intersect(Set{r})
			if actual := sets[0].IntersectRange(r); !slices.Equal(actual, expected) || sets[0].ContainsRange(r) != (expected.Count() == r.Count()) {
				t.Fatalf("%v within %v is %v, expected %v", sets[0], r, actual, expected)
			}
		}
		check("unchanged operand", sets[0], func(a, _, _ bool) bool { return a })
	})
}
