# A takeover stalls if the lost committee's registers were never copied

**Found by** the test of the takeover, which hung in 3 of about 36 runs. One status was kept: `read the auction proposal: read the previous committee`.

**Cause.** A read of a register asks the replaced committee too, until the new one has copied its entries. The new keypers try that twice a second once they serve the rounds,
and the test sometimes cut the old keyper off before. The leader's ballot reads the proposal's register, so the takeover's record is never drafted.

**Still open.** No fix was tried. The takeover would have to give up that register, which may hold the only trace of a record that the registry has signed.
By reading, every other read of a register waits too.

**Tests.** `operationstest.TestKnownBugTakeoverNeedsTheRegistersOfTheLostCommittee` forces that order, and is the expected failure. The test of the takeover now forces the other one.
