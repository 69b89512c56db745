# One seed of the history test read a round without an applied bid

**Found by** `TestHistoryUnderRandomFaults`, once, with a check that read the bid store directly. [The cause was inferred](../bid-path-review.md#the-round-that-lacked-a-bid):
a repair loaded an older state between the test's look at the status and its read.

**A second search did not reproduce it.** A model restored the original check at 8416888, the commit that added damage to the test and changed the check.
About 100 seeds, and about 330 with many more reads after each restart of a damaged replica, showed nothing. The seed was never recorded, and seeds do not fix the order of goroutines.

**What is now shown.** The inferred mechanism exists, and a gateway's read path guards against it. Without that guard, a read during which an older state is
loaded lists one of two bids and reports no error. That this was the cause of that one failure remains an inference.

**Test.** `bidlog.TestReadFailsIfARepairLoadsAnOlderStateMeanwhile`
