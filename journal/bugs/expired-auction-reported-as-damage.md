# `store verify` called an expired auction's file damage

**Found by** a model-run tester, on real processes.

**How it showed.** An auction expired on full disks, and the gateways were killed just after they had deleted its file. `store verify` reported that file as missing.

**Cause.** A full disk deletes expired files before it can store their expiry. The [marker](false-damage-on-a-full-disk.md) whose name records that had only the rounds.

**Fix.** The name also has the expired auctions' numbers, until the disk has had space for 30 s. A file for each auction was rejected, because a full disk may be unable to create one.

**Cost.** A name holds 12 ranges, so beyond that the smallest gaps are filled. Until they are cleared, `store verify` overlooks a deleted file of an auction in such a gap.

**Tests.** `segment.TestAuctionThatAFullDiskHasDeletedIsNotDamageAfterAStop` and `FuzzParseExpiryMarker`.
