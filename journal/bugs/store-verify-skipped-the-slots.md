# `store verify` called a registry node with damaged slots intact

**How it showed.** A test on real processes killed every registry node, and flipped a bit of `generations/records.0` and `records.1`, or cut them. `store verify` reported intact data.
The nodes themselves noticed the damage and caught up, and a simultaneous restore of the gateways was still detected.

**Cause.** The check skips foreign files by their names, and knew no name of [the slots](../leader-confirms.md#the-registrys-file).
The test that damages every file of a node stops it cleanly, which leaves no slot.

**Fix.** The pattern includes the slots. The sync record shows a deleted slot.
For a while an expected failure said otherwise, but it called only the check of the existing files. `quorum.TestSyncRecordsShowADeletedSlotAfterACrash` replaces it, and needed no fix.

**Test.** `quorum.TestVerifyFilesReportsEachDamagedSlot` failed before.
