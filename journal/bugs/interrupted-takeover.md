# An interrupted takeover never ended

A model-run tester crashed the registry between a record with substitute votes and the takeover's own record, and returned the replaced keypers first.
The handover never ended. An auction whose sharing was erased still took bids, and failed with `auction key lost` at its opening.

The approvals were only in memory, and new ones required an unreachable committee. `IsKeyLost` read only what the takeover's record sets.

The leader now asks, and keypers approve, also if substitute votes have already erased every sharing that the takeover would give up. The operator's setting is still required. An auction whose key's sharing is erased counts as lost at once.

`IsHandoverVoid` was rejected as the condition. It is false before a handover has begun. And after a further change of the keypers, it would let a third committee give up the intact keys of a second one that it can reach.

Two limits are known by reading. If the keypers change again before the takeover's record, the first committee must be stopped again.
And a resharing that was endorsed before the substitute votes can enter the log between the restart and the approvals; its auctions then open, although they were reported as lost until then.

Test: `auctionlog.TestInterruptedTakeoverIsApprovedAlthoughTheReplacedCommitteeIsReachable`.
