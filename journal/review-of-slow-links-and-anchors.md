# Review of slow links, anchors and the release path

A review by a model that wrote none of the change after c6f9ae5. It is no audit. It read the code against the promises,
and found no wrong answer, loss or halt. It found one slowdown and one unreliable test, and fixed both itself.

## Liars slowed a backlog

Once each combiner had blocks of 8 rounds, three liars' blocks in a row exceeded the 16 rounds that a stall escalates, and cost a further stall.
Each live member beyond the threshold now adds a block, up to 64 rounds. Nothing changes while exactly a threshold is live.

These are seconds of virtual time until the last honest keyper has the backlog: `releasetest`, 64 keypers, threshold 43, 21 faulty, one seed.

| Rounds | The faulty keypers | c6f9ae5 | Limit of 16 | Limit of 64 |
|---|---|---|---|---|
| 600 | send wrong shares and values | 2.3 | 3.4 | 2.6 |
| 600 | are silent | 1.9 | 2.3 | 2.1 |
| 900 | are silent | 2.7 | 3.4 | 2.6 |
| 600 | send their values to only 5 honest keypers | 3.3 | 3.6 | 3.3 |
| 30 | the same | 0.5 | 2.1 | 2.1 |

`TestFullCommitteeFinishesATenMinuteBacklogDespiteLiars` is the first row. The last two rows remain: selective liars push
a ten-minute backlog beyond 3 s, and delay a short one more than before. The cost of the further requests on real processes was not measured.

## An unreliable test

`TestReplicasThatStopAtDifferentIndexesCompleteEachOther` failed its own precondition in one run of eight, and always under the race detector.
The test cluster's `kill` stops a replica before it cuts the power, and a stopping replica flushes its state. The test now takes its disk images first,
and passed 20 runs and 3 under the race detector. Other tests that use `kill` may likewise lose less state than a power loss would.

## Suspicions that reading refuted

| Suspicion | Why it does not hold |
|---|---|
| A round that a rebuilding leader closed alone is unmarked after a second recovery | The first claim's start is at a registry majority, and the second recovery marks from there |
| Narrowed marks miss a reservation | The majority with complete reservations intersects the one that confirmed it |
| A caller depends on the order of a large and a small command | Concurrent proposals never had one. An overtaken bid is refused when it is applied |
| The append gate starves a command, or appends it in a later term | Each queue may always have one uncommitted command, and a leader change empties both |
| c75aba3 refuses a small relayed command, or a schedule without repeated epochs | Its followers accept any size, and it never asks for the omission |
| A wrong key passes the check against a keyper's own shares | Only shares from its store are used, and only those of due rounds |
| One zero spoils a shared inversion | The pairers then invert separately |

## Changed tests

| Test | Verdict |
|---|---|
| `burst-before-cutoff`, which c75aba3 lacks | A changed workload, with the same limits and seed. At least as strict: the whole burst now meets one cutoff |
| The checker's refusals of a resubmission | Allows one more, and rightly: for disk space, while disks are full, and never of an acknowledged bid |
| The registry's tests on the shared cluster | As strict: the same partitions, period and timeout |
| `TestRequestsBeforeTheScheduleNeedNoRepeat`, `TestRequestsBeforeTheFirstTriggerNeedNoRepeat` | As strict. Fewer requests exist, and each must still be answered or kept in the same time |
| `TestLyingGatewayGetsOneSetAnchoredAndNoneAfterTheKey` | As strict. It deletes the saved countersignatures, so it still tests the abstention |
| `TestEachMarketNameGetsOneCountersignaturePerRound` | The same check through another method |
| `TestAFlippedBitInAnyBlockIsCorrected`, and one case of `TestDamageThatNoReplicaCanReadPastIsRepaired` | Deleted with bit correction, so less is repaired than at c6f9ae5. It could yield wrong data, and c75aba3 lacks it |

## Checks

- The race detector reported no race in replication, the gateway, the registry, the compute packages, the release driver and the SDK's opening.
  With all replication tests in one process it crashed in its own runtime, while running a timer, so they ran in a process each.
  `TestGroupWithFullDisksRestartsAndRecoversByExpiry` failed under it on an overloaded machine, because its bids were shed. It passed 5 runs without it.
- New fuzz targets ran for 30 s each: `FuzzAddResponse`, `FuzzAddVersions` and `FuzzUrgentJob`. `FuzzApply` lacked the command that marks rounds.
- A new test fills the disk of the registry's leader, and then all its disks.
- `TestNothingUnsavedIsSentAndRoundsDoNotWaitForTheDisk` passes with one worker.
- The edits of all 92 mutations apply. This review did not run the mutants.
