# One full gateway refused auction bids although a majority had space

Found by a model-run tester, on separate processes.

- **How it showed.** With one of three gateways full, 7 to 11 of 30 calls of `bid submit --auction` failed with "too few free inodes or blocks". Every bid for a round was stored, and nothing acknowledged was lost.
- **Cause.** `Space.HasFewFiles` described only the receiving gateway's disk. One gateway's verdict ends a submission, so the client tried no other. `Space.LastRound` had the same mistake for rounds more than 64 ahead.
- **Fix.** Each replica's status has its number of free files. Both limits use what a running majority has, unless the gateway's own disk has more.
- **Options.** Ignoring a disk that is already nearly full needs no new field. It would still refuse within the last 128 files before that, and let a trader fill a short majority through the full gateway. Refusing only a set's first bid leaves that bid refused.
- **Cost.** One field in the replicas' status, which earlier releases ignore. They count as full, so a gateway refuses as before until a majority is upgraded, and for a moment after its start.
- **Not changed.** The byte rate on a scarce disk is still each gateway's own, like the other rates.
- **Tests.** `gateway.TestGatewayWithANearlyFullDiskAcceptsAuctionBidsWhileAMajorityHasSpace`, which was an expected failure, and `replication.TestFreeFileCountIsThatOfARunningMajority`.
