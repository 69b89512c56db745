# A salvage could lose an anchor without a mark

A known limit of [the search for lost anchors](../lost-anchors.md). It was reproduced in a unit test, not on real processes.

## Cause

After a salvage, only the unanchored rounds next to the intact anchors around a gap were searched for at the registry, and marked if that search was undecided.
That missed an anchor that was stored out of order, and the only anchor of a segment.

## Fix

Those neighbours are the only suspects if they explain the gap's size exactly. Otherwise every earlier unanchored round of the segment is one.
In a segment without an intact anchor, that applies to a gap of exactly an anchor's size. Suspecting the rounds behind any larger gap there would mark up to 1,024 rounds of a market that has no anchors.

## Cost and limits

If the registry has forgotten them, a salvage can now mark rounds that never had an anchor. A gap that takes all of a segment's anchors together with other records still leaves no mark.

## Test

`TestSalvageSuspectsAnAnchorThatWasStoredLateOrAlone`.
