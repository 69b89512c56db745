# The archiver dropped the opened bids of undecided rounds

A model-run tester found it, before a release. One of three registry nodes was down, ten bids opened, the gateways failed, and the archiver got SIGTERM 20 s later. After a recovery without those bids, the archive had at most one of them.

**Cause.** The new wait for a late anchor, of up to 15 s, came before the export, which needs a gateway for the round's proof.

**Fix.** The round and its auctions are exported first. The wait then only replaces that export by a decided one, and cannot fail.
Two more ways to the same loss are closed:

- The waiting rounds filled the pipeline of 32, which delayed the opening of later ones at short periods. They no longer count to it, and the wait ends when the pending bids reach 128 MiB.
- After an exit began, a file that became full was written with the ended context. That fails on a bucket, and dropped the rounds behind it. They now all go into the last file.

Dropping the wait would have fixed it too, but a file never changes, so a short delay of the registry would leave rounds undecided for good.

Cost: a round that is decided late is exported twice. With more than 128 MiB of bids or two rounds with auctions in 15 s, a late anchor has less time.
An exit that interrupts the write of a file still drops the rounds behind that file, which the next run repeats.

Tests: `archive.TestWaitForALateAnchorAlwaysReturnsAnExport` covers the wait, and `archive.TestWriterKeepsExportedRoundsAfterItsContextEnds` failed before. The order of export and wait was seen to fail only in the tester's script.
