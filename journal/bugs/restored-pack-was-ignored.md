# A restored pack was ignored, and then overwritten

**Found by** a model-run tester, with processes.

**How it showed.** A pack and its index were zeroed at all gateways, and `status` advised restoring the files. After the operator had copied them back, the round stayed unavailable.
The next bid wrote a file header with a new salt over the restored one, so that a restart no longer helped. By the code, the scrub could also write headers into another gateway's pack of the same size.

**Cause.** The gateway reloaded a pack only if its size had changed, and never while the file was open for writing.

**Fix.** Each read, write and sync first compares the size and the inode's change time of the pack and of its index with those after the gateway's own last write. On a difference it syncs an open file, and loads both again.

**Options.** The modification time and the inode number miss `cp -p` over a file with latent damage, which keeps both. Comparing the file header misses a pack with the same salt, and an index.
Taking a lost salt from any chunk header was rejected, because a trader can put a valid header into a sealed bid.

**Cost.** One more `stat` for each opening of a round, and up to three for each write of up to 256 KiB. Outside Linux the modification time is used.

**Tests.** `pack.TestRestoredFilesOfTheSameSizeAreLoadedAndSurviveTheNextWrite`, `pack.TestRestoredIndexIsLoaded`, `pack.TestScrubWritesNoHeaderIntoThePackOfAnotherGateway`
