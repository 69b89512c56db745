# Generations: a witness for the gateways' history

## The problem

Nothing durable outside the gateways said which of their histories was current. Each of these tests failed first.

| Test | Fault |
|---|---|
| `TestRestoreIsDetectedAfterEveryNodeHasRestarted` | The keypers remembered the closed round only in memory, and a gateway waited for nobody else |
| `TestRestoreIsDetectedInsideTheRoundsOfAnEarlierRecovery` | A round with a receipt opened empty and unmarked |
| `TestOldDisksThatReturnAfterARecoveryDropNoBid` | Replicas of different generations took each other for unreachable, and gave different advice |
| `TestReturningDiskSharesNoUnsettledRoundWithAnotherGeneration` | Equal sequences passed for equal bids. So did equal fork IDs, which two restores of one backup produce |
| `TestRestoreRevivesNoRevokedTrader` | A revocation was only in the lost log |

## Where the record lives

Only the last option was built. The others were reasoned about.

| Option | Verdict |
|---|---|
| On the keypers' disks | They cannot fence a group, because no acknowledgement passes through them. 64 disks would sync every second for each market |
| In the registry's Raft log, as first planned | A gateway must start while the registry has no leader, so it would read the applied state of a majority. A follower stores its commit index lazily, so after a power loss a majority can hold a claim without having applied it. Reports would also stop with the leader, while bids go on |
| **A record that only grows, at a majority** | It works exactly when probes do, and needs no format activation. It needs its own catch-up, which Raft would have supplied |

The log would have decided between two concurrent claims, but not between a claim and one that follows it before the first recovery has finished.
Either way the higher claim must win, and must survey the gateways again after its fence. A Paxos-like split into promises and established
generations was dropped on paper: a dead promise at two registry nodes would have cost the working group its anchors for good.

The keypers' founding records stay, now per market. Without them, a wiped registry and wiped gateways would found an empty group
(`TestWipedMarketIsNotFoundedAgain`).

## Marking fewer rounds

"Nothing shorter is true" held only because nobody outside the group knew which rounds had bids.

| Option | Verdict |
|---|---|
| The highest round in each probe | The probe leaves before the bids are checked, so anybody could raise it. One day-ahead bid would mark a day |
| Reservations on the registry's disks | A bid would wait for another group's fsync, and a restored registry would understate them |
| **A set of reserved rounds in memory** | A restarted node says that it does not know, and the recovery marks the whole schedule as before |

With rounds of 200 ms and two hours of schedule, a first recovery of `recoverytest.TestSeeds` marked 278 to 288 rounds (five runs, each with one distant
bid). With the registry restarted it marked all 36,000. The effect on acknowledgement latency was not measured.

## What the random faults found

| Finding | Fix |
|---|---|
| Of three gateways, one returned with an older generation and one restarted. The restarted one waited for good, and a recovery was refused | An older generation counts as wiped |
| A restored registry, and restored gateways a second later, revived a trader | The leader repeats its revocations to a registry node that has started, instead of every 10 s |
| A rolled-back majority elected the survivor, and nothing was marked. The run passed, but a lagging survivor would have lost bids | The report has each voter's last synced entry, and a replica behind its own gives up its vote |
| Gateways logged an emptied round's anchor as another gateway's lie | A marked round raises no such alert |

Of the seeds 1 to 30, 28 then passed. In the other two a revoked trader was refused, but the test's own dialer made the SDK report an unknown outcome.
Each of six mutations was found by seed 1 or 2.

## What a review by a model found

The first version let any registry node answer at once, on the guess that catching up added nothing to a majority read. The review had three failing
tests, now in `deploy/operationstest/witness_test.go`.

- A wiped node and one that had been down are a majority of three, and vouched for a restored gateway.
- Revocations were lost when the registry nodes were wiped in turn while the gateways were down.
- Restoring both groups from one backup passed, which the keypers' memory had caught. So the keypers again hold something in
  memory: an opaque copy for each registry node.
