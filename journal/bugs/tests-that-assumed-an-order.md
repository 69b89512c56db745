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

## The test of a late anchor needed a slow gateway

`gateway.TestRoundThatGetsItsAnchorLateOpensAsUndecided` repeats until a round opens before its anchor. It timed out in a CI run, and 4 of 10 further runs took over 45 s.
An opening asks the registry for the anchor and waits briefly for its commit, so a fast gateway nearly always has it. The test now slows the gateway's syncs after the close, and 20 of 20 runs passed at the first attempt.

Three guesses were wrong: real disks instead of those in memory, a period that is no multiple of the search interval, and cutting the gateway off from the third registry node.
