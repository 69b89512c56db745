# Slow disks at the keypers stopped all openings

**Found by** a model-run tester. With fsyncs of 2.5 s at all keypers, released rounds stayed unwitnessed, and the error blamed the links.

**Cause.** A keyper syncs a position before it confirms it, and a call timed out after 2 s. Each repetition had a newer position, which needed another fsync.

**Fix.** After a failure or 1 s, a gateway with readers also writes its position with a timeout of 2 minutes, at most four times at once.
A keyper's `status` warns of an fsync of 1 s or more, and that of the other nodes counts the keypers that are connected but time out.
A longer timeout for all calls was no option: paused keypers would fill the limit on concurrent calls, and delay every receipt.

**Cost.** With fsyncs of 2.5 s, rounds opened 3.7 to 5.4 s after their release. Bids still get no receipt from keypers that need more than 2 s, and the relay through the registry keeps that timeout too.

**Tests.** `gateway.TestRoundIsWitnessedWhileTheKeypersFsyncsExceedTheCallTimeout`, `quorum.TestWriteToSlowKeypersWaitsForTheMinimumOfFsyncs`
