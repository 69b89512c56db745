# A salvage could lose an anchor without a mark

A known limit of [the search for lost anchors](../lost-anchors.md). It was reproduced in a unit test, not on real processes.

## Cause

After a salvage, only the unanchored rounds next to the intact anchors around a gap were searched for at the registry, and marked if that search was undecided.
That missed an anchor that was stored out of order, and all anchors of a segment that had no intact one left.

## Fix

Those neighbours are the only suspects if they explain the gap's size exactly. Otherwise every earlier unanchored round of the segment is one.
In a segment without an intact anchor, that applies to any gap with room for one, and to as many later rounds as fit into the gap.

A first fix took only a gap of exactly an anchor's size there, to spare markets without anchors. It missed a gap that took the anchors together with other records.
Now only a market whose cutoff margin has always been 0 is exempt.

## Cost and limits

If the registry has forgotten them, a salvage can now mark up to a segment's 1,024 rounds that never had an anchor. That includes rounds from a time when the margin was 0, because the log keeps no history of it.

## Test

`TestSalvageSuspectsAnAnchorThatWasStoredLateOrAlone` and `TestSalvageSuspectsAnchorsThatWereAllLostWithOtherRecords`. `TestSalvageSuspectsNoAnchorInAGapThatIsTooSmall` guards against needless marks.
