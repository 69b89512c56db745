# Two tests assumed an order that nothing promises

Each had failed once without an explanation. A model forced the suspected order in a new test. The product was right in both.

## An anchor during a stall of the registry

**How it showed.** In `gateway.TestRoundThatGetsItsAnchorLateOpensAsUndecided`, a round opened anchored while two of three registry nodes synced nothing. That looked like an anchor without a durable copy.

**Cause.** The third node syncs all three countersignatures. The gateway asks for them every 250 ms from the trigger on, commits the anchor to its log, and serves it from there.
That can happen before the release, all the more on a busy machine.

**Test.** `TestAnchorThatIsServedDuringAStallOfTheRegistryIsCommitted` waits for such an anchor with slow syncs at the gateway. It then drops every unsynced write of the registry and the gateway,
and the third node's copies, and requires the anchor. A gateway that takes one node's copies for a majority's fails it in 3 runs of 3. Without the slow syncs that mutation passed, because the commit followed within milliseconds.

## An approval at a removed registry node

**How it showed.** In `registry.TestRegistryMajorityIsReplacedWhileAKeyperIsAway`, a roster had committed, but an approval at the node that it removed stayed `unavailable`.

**Wrong guess.** The removed node was thought never to learn that the roster is confirmed. The call does not get that far.

**Cause.** The test sent four approvals to that node, and the third commits the roster. If the node leaves the Raft group before the fourth, it has no leader to ask for the current state, and says so.
With that order forced, the test's helper timed out with the same symptom. A client goes on to another registry node.

**Fix.** The helper does so too, but only after the removed node reports the new roster and no leader. Every approval must still be accepted.

**Test.** `TestApprovalThatARemovedNodeCannotServeSucceedsAtAListedOne`.
