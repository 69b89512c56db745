# An interrupted takeover never ended

A model-run tester crashed the registry between a record with substitute votes and the takeover's own record, and returned the replaced keypers first.
The handover never ended. An auction whose sharing was erased still took bids, and failed with `auction key lost` at its opening.

The approvals were only in memory, and new ones required an unreachable committee. `IsKeyLost` read only what the takeover's record sets.

The leader now asks, and keypers approve, also if substitute votes have already erased every sharing that the takeover would give up. The operator's setting is still required. An auction whose key's sharing is erased takes no more bids.

`IsHandoverVoid` was rejected as the condition. It is false before a handover has begun. And after a further change of the keypers, it would let a third committee give up the intact keys of a second one that it can reach.

One limit is known by reading. If the keypers change again before the takeover's record, the first committee must be stopped again.

Test: `auctionlog.TestInterruptedTakeoverIsApprovedAlthoughTheReplacedCommitteeIsReachable`.

## An auction that was reported as lost could open

Found by reading the first form of this fix, which counted an auction as lost as soon as substitute votes had erased its key's sharing.

**Cause.** That is not final. A resharing that was endorsed before the substitute votes can enter the log between the restart and the approvals, and its auctions then open.

**Fix.** A pending auction is lost only once the takeover's record has dropped its key, after which the log refuses every resharing of that key.
In between, waits continue, and bids are refused with `AUCTION_HALTED`, whose cause can pass, instead of `AUCTION_CANCELLED`.

| Option | Why not |
|---|---|
| The log refuses a resharing of an erased sharing | Validation would read the certificate, in which two nodes can differ |
| The leader omits that resharing | It gives up a key that could be saved, and a later leader may lack the substitute votes |
| Take bids until the takeover's record | It was the first bug: receipts for an auction that will almost surely not open |

A locked auction is unchanged. Its loss is [each gateway's current view](lost-auction-keys.md#which-locks-may-be-skipped), and its error says that it opens if a node with its release returns.

**Cost.** During an interrupted takeover, a wait learns of the loss only at the takeover's record or at the opening round.

**Tests.** `auctions.TestKeyIsNotReportedLostWhileAResharingCanStillSaveIt`, which failed before, `TestNoResharingFollowsTheReportOfALostKey`, and `admission.TestBidIsRefusedForGoodOnlyOnceTheLossOfItsKeyIsFinal`. The order was not forced on real processes.
