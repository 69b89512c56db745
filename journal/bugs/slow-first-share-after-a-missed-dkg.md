# A keyper that had missed a DKG was slow to its first share

Found by a model-run tester: in `mass-restart`, twenty keypers were live after 1.7 to 2.0 s, where c8ecc101 took 1.1 to 1.4.

## Cause

The guess was the registers, which every keyper copies at its start. The logs showed something else: some keypers had their secret share after 0.2 s, and others after 1.1 to 1.8.
The registry's list of boards arrives before the missed schedule entries. Without its entry a board does not look urgent, and has no record to check the share against.
So the keyper verified the whole board, at a low priority and pausing for every round.

Two smaller causes: the erasure vote fails before the registry is connected, which paused the worker for 200 ms, and an urgent derivation also ran at a low priority.

## Fix

For up to 1 s after its first list of boards, a keyper waits for the entry of each finished DKG whose share it lacks. A failed vote delays no board, and an urgent derivation has the normal priority.

With the two smaller changes alone, three runs on 32 cores with AVX2 were live after 2,074, 1,706 and 1,759 ms, and one met every expectation.
With 7 of 22 keypers restarting on five cores, the wait took the median time to the share from 746 to about 420 ms, in one run each.

## Test

`epochkeys.TestLedgerIsBehindUntilItHasTheEntryOfEachMissedDKG` covers the condition. Only the scenario shows the time.
