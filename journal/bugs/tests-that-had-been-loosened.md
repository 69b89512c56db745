# Tests that had been loosened

Found by a model that compared the tests with their history. Another model, which had written none of them, went through the list. No stricter form showed a bug in the product.

| Test | What had changed | Now |
|---|---|---|
| `TestGroupThatThePreviousVersionRecoveredKeepsItsGeneration` | It tried `admin recover` at each gateway until one accepted | It waits until `status` names one node for all gateways, and runs the command there once |
| `TestRollingUpgrade` | 70f5151 dropped the checks of the migration, of the board's version, and of a keyper's downgrade | The board check is back. A keyper's format is the same in both versions, so a downgraded keyper must now serve as one of a bare threshold. Only format 1 migrates, and `TestPowerLossDuringTheMigrationFromFormat1` checks that in CI, with a power loss that cannot miss the copying |
| The same, with `-full-size` | It ignores its two expectations after a total power loss | Unchanged. They are "no refusal" and "no release later than 1 s" over the whole run, which no network without power can meet. Every promise is still checked, and `-total-power-loss=false` enforces both |
| `TestKeyperThatRestartsInABacklogGetsItsKeysWithoutAStall` | 7d47eb6 moved the crash from 450 ms to 1,200 ms, and stopped requiring 600 keys within 600 ms | The first form never passed: at 105c45a, which added it, it has 560 keys, as it does today. The rest arrive within the next 100 ms, and nothing promises 600 ms. `TestBacklogIsReleasedWithinTheDeadlineOfARestartAtAnyStage` crashes the keyper at 450 ms and four other times, and requires promise 3 |
| The simulation | It made its liars honest in 1,108 of 10,000 seeds | 9 of the default 100 seeds still do. A seed now fails if it needs that without a victim of a board from before coverage proofs, which is the first limit of promise 3 |
| `TestHistoryUnderRandomFaults` | Damage to a segment without parity counts toward the minority | Unchanged. Such damage destroys a copy. Beside a wiped minority it can destroy every copy of an entry that a bare majority committed, and promise 4 then allows a recovery. The test therefore does not cover damage beyond the minority |
| `burst-before-cutoff.toml` | The burst ends 10 ms earlier, and has `last_trigger` | Unchanged. Its rate, length and expectations are the original ones. Before, the last bids aimed at a round beyond the schedule, whose refusal is correct. Now all of them aim at the contested round |
