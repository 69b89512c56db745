# One full gateway refuses auction bids although a majority has space

Found by a model-run tester, on separate processes. Still open.

- **How it showed.** With one of three gateways full, 7 to 11 of 30 calls of `bid submit --auction` failed with "too few free inodes or blocks". Every bid for a round was stored, and nothing acknowledged was lost.
- **Cause.** `admission.selectWithSpace` refuses an auction's bid if `Space.HasFewFiles` is set, which describes only the receiving gateway's disk. One gateway's verdict ends a submission, so the client tries no other. Rounds escape this, because the next 64 are always allowed.
- **Proposed fix,** not tried. Derive `HasFewFiles` from the disks of a majority, like `Space.IsLow`, which needs a new field in the replicas' status. Or refuse only a bid whose set has no file yet, though that leaves a set's first bid refused.
- **Test.** `gateway.TestGatewayWithANearlyFullDiskAcceptsAuctionBidsWhileAMajorityHasSpace` is an expected failure.
