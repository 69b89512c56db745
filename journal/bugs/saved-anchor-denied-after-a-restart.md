# A restarted gateway could call a round unanchored after serving its anchor

**Found by** a model that read the code. It was reproduced with nodes in one process, not on separate processes.

## Cause

A gateway serves an uncommitted anchor once a registry majority has [synced it](unsaved-countersignatures.md#the-third-fix). It saves the anchor, but not those acknowledgements.
After a restart it therefore waited for the commit, and after 1 s served the round as unanchored. A restarted gateway answers only once it has had a leader, so that took
a slow or lost proposal, or a new election. The SDKs ask the registry about such a round, but other callers of the API got the wrong answer.

## Fix

While a saved anchor of its own bid set is not committed, the gateway answers `unavailable` for that round.

Serving the anchor instead could show one that no majority has synced. Saving the acknowledgements would add a write before each opening.

**Cost.** That gateway serves the round later, and the other gateways are unaffected.

## Test

`gateway.TestRestartedGatewayDoesNotDenyASavedAnchorBeforeItsCommit` failed before the fix.
