# A full disk cost new auctions their anchors

**Found by** two model-run testers, independently, on real processes.

**How it showed.** With two of five registry disks full, rounds stayed anchored, but an auction that was created meanwhile never got an anchor. One full disk sufficed while another node was down.

**Cause.** A node countersigns on a full disk, because its peers store the signature. For an auction it needs that auction's record. The goroutine that fetches records also synced them, and waited there for space.

**Fix.** The fetcher only applies records, and another goroutine syncs them. Readers have always seen a record before its sync, and each act that depends on one syncs first: a vote, an acknowledgement and an erasure.

**Test.** `auctionlog.TestStalledDiskDelaysNoFetchedRecord`.
