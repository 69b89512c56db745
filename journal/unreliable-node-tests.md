# Tests of the nodes that could fail now and then

One test that fails once in 50 runs can refuse a whole release. So a model read the newer tests of the node packages for assumed orders,
and repeated their binaries on four overloaded cores, partly with pauses of the process of 0.5 to 2 s.
It also built them with slow syncs at in-process nodes: one in 300 took up to 500 ms, and a quarter of the nodes needed 60 ms for each in their first second.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `sequencer.TestRestoredRegistryFinishesTheFirstRecord` | Timed out in 1 of 22 runs | It copied the registry's disks once the auction log answered, which two nodes do before the third has founded the group. Those copies rightly need a recovery | The fixture waits until all three vote. With the founder delayed, the old test failed at once and the new one passed 3 of 3 |
| `sequencer.TestRestoredRegistryFinishesTheRecordThatItHasSigned` | Read `scheduled` in 1 of 3 runs with slow syncs | A refusal needs the cancellation only at the leader, and `WaitCurrent` includes only acknowledged records | It waits for `WaitDecided`, as a gateway's read does |
| `keyper.TestOutageAndPowerLossAcrossKeyChanges` | A later attestation after the power loss, once on starved cores with pauses | After the timeout of a clock query, a release is saved without a time, and each process attests it with its own | It takes a round whose synced record has its time, and requires that record. With the first queries failing, the old test failed 2 of 2 and the new one passed 2 of 2 |
| `keyper.TestNothingUnsavedIsSentAndRoundsDoNotWaitForTheDisk` | Timed out in the same run | Probably that it counted 48 key shares since the start, which is no lead if computing them takes 48 rounds | It waits for a lead of 48 rounds |
| The tests of `recoverytest` that copy running nodes | By reading. After 18 of 56 signals, a thread still ran at the first check | `SIGSTOP` returns before the threads stop, so a copy could miss a renamed file or be torn | `pauseAndWait` checks every thread, and precedes each copy |
| The tests of a deposed leader in `recoverytest` | By reading | An election or a close before the second bid leaves that bid in no log. Most tests then pass without their subject, and the expected failure does not show | The set-up repeats until the leader's log has the bid |

A first attempt to force the order of the first test slowed the syncs of all registry nodes, and did not fail. Only the founder must be slow.

`priority.TestLowPriorityThreadIsNotStarvedByABusyThread` was suspected because it compares CPU times. In 50 runs on busy cores the thread had 292 to 306 ms, for a limit of 150, so it is unchanged.

`gateway.TestStrayEntriesInEveryDirectoryAreIgnored` passed 15 of 15 and `TestGroupWithFullDisksRestartsAndRecoversByExpiry/inodes` 20 of 20, with pauses on overloaded cores. Their earlier failures remain undiagnosed.
The latter hung in the build with slow syncs, which looked like a bug of the product. But `errorfs` reports the removal of a missing file as a success, so the reserve never ran out. A `QuotaFS` must not be wrapped in it.

Networks with ten rounds a second still stall when they get too little CPU time. `TestTokenThatExpiresAfterTheYear9999Writes` timed out once in that way, while the node simulation and the loops of that hang shared its cores.

## Two checks that were too weak

- The checker compared an opening of a new generation only with the first one delivered, so it missed an unmarked change among three generations. It now compares every pair. `TestUnmarkedOpeningMustEqualThoseOfAllEarlierGenerations` failed before.
- The history test counted every incomplete voter as a holder of every bid. A wiped one now counts only for the bids from before its wipe. 40 seeds of each history test passed.
  A voter with a damaged log or state still counts for all, because it may find the damage, and drop later entries, at any time.
