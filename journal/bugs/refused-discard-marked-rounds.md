# A refused discard made the next recovery mark intact rounds

**Found by** a model-run tester, on real processes. `admin recover --discard-lost-rounds` was refused with "nothing was changed", because a registry node was down.
The operator restored the files and recovered without the flag. A round and an auction had every bid, but were marked for good.

**Cause.** The fix that keeps a discard's marks through a restore put the sets into the gateway's record before the recovery's last checks. Those checks send the record to the registry, and a record only grows.

**Fix.** The sets enter the record with the claim, after the last check. A working group's discard first confirms a record without them, so missing witnesses refuse it cleanly.
A failure after that is reported as an unknown outcome.

**What remains.** A discard that loses a race with another discard or recovery has still named its sets, and a later recovery marks them. They had no copy at that time, and a mark only errs toward caution.

**Test.** `operationstest.TestRefusedDiscardMarksNoRoundInALaterRecovery`, seen to fail. **Cost.** One more confirmation for each discard.
