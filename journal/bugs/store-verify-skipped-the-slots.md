# `store verify` called a registry node with damaged slots intact

**How it showed.** A test on real processes killed every registry node, and flipped a bit of `generations/records.0` and `records.1`, or cut them. `store verify` reported intact data.
The nodes themselves noticed the damage and caught up, and a simultaneous restore of the gateways was still detected.

**Cause.** The check skips foreign files by their names, and knew no name of [the slots](../leader-confirms.md#the-registrys-file).
The test that damages every file of a node stops it cleanly, which leaves no slot.

**Fix.** The pattern includes the slots. A deleted slot is still not reported: the sync record describes files that only grow, and a start treats such a directory like any old copy.
`quorum.TestVerifyFilesReportsADeletedSlot` is an expected failure.

**Test.** `quorum.TestVerifyFilesReportsEachDamagedSlot` failed before.
