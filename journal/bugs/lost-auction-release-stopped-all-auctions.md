# After the loss of one old auction's release, no later auction opened

A model-run tester opened an auction, replaced a keyper, and wiped every keyper and gateway. After the recovery, a new auction was locked but never opened.

Keys are signed in order, and the machine skips only what an erasure covers. Nothing signed covered the erasure of a sharing, so it waited for lock 1 for good.

The auction log now records such an erasure, with a threshold of approvals, and the registry keeps the board until then. A wait for the lost auction fails with `auction key lost`, and the archiver records a loss.
[The design](lost-auction-keys.md) has the alternatives.

It costs one record per sharing that had a lock, and a replaced committee retires about a second later. A node of wire level 5 cannot read that record, so the first waits until every node has been seen upgraded.

Tests: `operationstest.TestAuctionKeyIsReleasedAfterTheReleaseOfAnEarlierOneIsLost`, `auction.TestErasureNeedsAThresholdAndASharingThatNoLockCanName`.
