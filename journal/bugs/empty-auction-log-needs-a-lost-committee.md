# An empty auction log needs a lost, replaced committee

**Found by** a model-run tester, in a network that had never had an auction. Its keypers were replaced while the gateway was down, and the old ones were lost after their last round but before their retirement.
No first auction could be created then. After a plain restart of the registry, `auction list` timed out too, and `archive run`, which needs that list, archived no round. Bids went on.
`status` showed no warning, and `take_over_auctions` changed nothing. a511500d stalls even without the restart. With one auction before the change, the same faults passed.

**Cause.** A log without a record does not say which committee keeps it. So a node that catches up asks a threshold of the oldest roster that is not retired (`listSurveyedRosters`).
`FindUnreachableCommittee` knows only the committees of sharings, and finds none. Without one there is no warning, and the keypers approve no takeover.

**How long.** By reading, until the erasure of that roster's last epoch, after up to 48 hours. That was not run.

**Still open.** These options were judged by reading, and none was built:

| Option | Why not |
|---|---|
| Ask only the newest committee while the log is empty | A restored registry has an empty log too, and would then deny auctions that only the old committee knows |
| Report the oldest roster as unreachable, and allow a takeover as the log's first record | The likely fix. It changes which logs are valid, so it needs a gate for mixed versions and fault tests of its own |

**Test.** `operationstest.TestKnownBugEmptyAuctionLogNeedsALostReplacedCommittee` is the expected failure.
