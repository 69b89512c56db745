# A takeover stalls if the lost committee's registers were never copied

**Found by** the test of the takeover, which hung in 3 of about 36 runs. One status was kept: `read the auction proposal: read the previous committee`.

**Cause.** A read of a register asks the replaced committee too, until the new one has copied its entries. The new keypers try that twice a second once they serve the rounds,
and the test sometimes cut the old keyper off before. The leader's ballot reads the proposal's register, so the takeover's record is never drafted.

**How long.** The keypers vote for the hourly erasure after 48 hours also without the registers, and reads then stop asking the lost committee.
With that deadline set to 25 s in a patched build, the test's takeover finished after 26 s. By reading, every other read of a register waits as long.

**Still open.** The takeover would have to give up that register at once. These options were judged by reading, and none was built:

| Option | Why not |
|---|---|
| With the approvals, the leader reads only the new committee | An acknowledged cancellation can be forgotten. If the old committee has finished it and the registry is then restored, the register may be its only trace outside the gateways. The takeover's record would take its index, and a gateway that has it could follow the log no further |
| The same, but only if the registry has caught up (L10) | During a takeover a node catches up from the new keypers, so that does not exclude a restore |
| Also ask the gateways | A market that is down would stall the takeover, and a gateway need not have the record |

Each also starts the ballots again. If the old committee returned, its higher ballot would hide a newer proposal when the registers are merged.

**Tests.** `operationstest.TestKnownBugTakeoverNeedsTheRegistersOfTheLostCommittee` forces that order, and is the expected failure. The test of the takeover now forces the other one.
