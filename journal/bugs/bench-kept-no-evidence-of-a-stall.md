# The bench kept too little evidence to explain a stall

Found by a model that read the journal for weaknesses of the tests.

**How it showed.** One of 12 runs of `peak` had a release of 28.5 s. Its logs were gone, and nothing said whether the bench itself had been running
([final figures](../final-figures.md)). In a fault check across regions, up to 1,641 final proofs of a gateway went unchecked ([final fault check](../final-fault-check.md)).

**Cause.** The bench deleted its temporary devnet after a missed expectation or an interruption, and its own test always deleted it. It did not measure its own scheduling.
The last read of the proofs allowed 2 s for 256 proofs, and once the wait for late attestations had ended, the first timeout ended the read.

**Fix.** Every run that fails keeps its devnet and names the directory. A goroutine reads the wall clock every 10 ms, and the report lists each gap of 100 ms or more.
A pause excuses no violation. A request for proofs gets 20 s, and is retried until the read's own limit of two minutes.

**Cost.** A failed run leaves its directory behind. A proof that is really missing is reported after two minutes instead of one, because a gateway
holds the request for such a proof, which looks like any other timeout.

**What it does not do.** It does not explain the release of 28.5 s. It makes the next one explainable.

Tests: `TestFailedRunKeepsItsLogsAndReportsItsOwnPause` in `cmd/tuvalo-bench`, and `scenario.TestProofCollectionRetriesAfterTheAttestationDeadline`. Both failed before the fix.
