# An independent check of the promises

A model that had not written the code made each check here. No third party has repeated them.

## Problem

The scenarios run on one machine, where a power loss is simulated, and their checker was written beside the system. This check started from the
documents instead: list the promises ([docs/promises.md](../docs/promises.md)), ask whether each has a check that can fail, and then run on separate
virtual machines where unsynced writes are really lost.

## Review of the checker

| Gap | Change |
|---|---|
| Nothing checked resubmission, ID conflicts, lookups, receipts or inclusion under faults | Sampled bids get these questions at single gateways, at once and up to 30 s later. Signatures and Merkle paths are verified without the `proof` package |
| Rounds were reopened through the SDK, which verifies and fails over, so one replica with other bids would have passed. `OpenRound` was never called | Each gateway reopens rounds through `OpenRound`, at the end and at random during the load |
| A node could pass with a wrong or missing part of its history, unless a random query met it | Every keyper and gateway streams all its releases at the end |
| One outage anywhere excused every `UNSCHEDULED` refusal of the run | Only those from its start until an epoch after its end |
| Retention was unchecked, and a running network could have no outage | `--bid-retention`, `early_expiry`, `--outages` |
| `invalid_share` and `crash` cannot fail against a running network, and the first reads counters that a restart resets | Documented. The runs below read the nodes' logs for crashes. Promise 1 rests on the simulation and the storage tests |

Each new check fails on a planted record, and five of them on a bug compiled into the gateway. Promise 5 cannot be observed by a client.

## Set-up

75 virtual machines with AMD EPYC cores: 64 keypers on one core each, five registry nodes on two, five gateways and one client on eight. They were in four
regions of 16 keypers, with 20 to 80 ms of added round trip. Their traffic runs through tunnels that use the same cores, so latencies are higher than on real links.

The load was 5,000 bids/s from 10,000 traders: 3,500 for up to 8 s ahead, 1,000 for every seventh round and 500 for up to 25 s ahead. There were 20 subscribers,
20 stalled ones and 10 follow-ups a second. Epochs lasted 30 s and the retention was 150 s.

Two sources of faults overlapped. A seeded timeline hit up to five keypers in every 10 s. Beside it ran faults of single nodes, roles and regions, drawn at random
about every 12 s, and some fixed sequences: the whole network loses power, the keypers lose it again during their recovery, the network splits in halves, a disk fills.
A region and five more keypers leave exactly 43. A registry node or gateway was wiped, restored or damaged only while its group was healthy, and killed otherwise.

Outages were computed from the times at which processes died and were spawned, not from when they were ready. So the 3 s of promise 3 include start-up.
The loss of all gateways was not counted as an outage.

## Results

| | First run | Final run |
|---|---|---|
| Commit | 548608b, with the new checks | 6bbe14f |
| Load, rounds, key changes | 31 minutes, 1,884, 61 | 30 minutes, 1,825, 59 |
| Power losses of a keyper, registry node, gateway | 384, 42, 62 | 349, 37, 58 |
| Of these, of the whole network | 3 | 2 |
| Wipes | 66, 4, 3 | 54, 2, 6 |
| Stale restores | 25, 3, 3 | 38, 1, 2 |
| Restarts with three flipped bits | 70, 5, 2 | 62, 3, 0 |
| Other kills | 163, 3, 10 | 163, 1, 8 |
| Pauses | 127, 15, 11 | 116, 10, 12 |
| Clock steps | 70, 2, 4 | 72, 6, 3 |
| Partitions, of which one-way | 25, 6 | 23, 7 |
| Slow disks, packet loss, full disk | 8, 1, 1 | 11, 2, 1 |
| Outages, longest | 10, 70 s | 8, 70 s |
| Bids acknowledged | 8,335,864 | 8,013,220 |
| Too late, refused, unknown | 663,732, 255, 306,089 | 712,016, 421, 274,913 |
| Follow-ups answered | 128,517 | 117,502 |
| Median release, open and acknowledgement latency | 108, 159, 139 ms | 120, 165, 105 ms |
| Longest time from the end of an outage to a release | 1.73 s | 1.86 s |
| Exits that no fault explains | 0 | 0 |
| Violations | 14, all of the check that was wrong (below) | 0 |

Every acknowledged bid opened. In the final run 225 bids with an unknown outcome opened too. About 11% of the bids were not acknowledged, which is roughly the share of
the time in which the gateways or the registry had no majority; the record was not split by cause. The generator also falls behind in an outage, by up to 24 s.
The p99 latencies are the lengths of the outages, so they say nothing about speed. Before the final run's load, four gateways exited once on a busy port, because the
script started them before their predecessors had gone. 8b09468, which keeps more schedule entries in memory, is later than the final run.

Two runs of 100 bids/s shared the network with the first, for an early answer. One found no violation. The other reported two gateways as not recovered, because the faults went
on through its final wait. Between the long runs, bba1b22 passed 330 s with only the keypers' faults and 100 s with seven faults of gateways and regions.

The run of 67 minutes at the default settings was on 9935344. Gateway memory was still rising slowly at its end, as the collector's target follows the
block cache up to the memory limit. One key change cannot show whether anything grows with each epoch.

## Findings

- **The devnet did not start** on a machine whose ephemeral ports begin at 16384. Fixed; see [devnet-processes.md](devnet-processes.md).
- **14 conflicts were refused as `TOO_LATE` in the first run.** All came just after an outage, when the client's newest release was old, so it aimed the conflict at a
  round before the original's. A gateway that has applied that round's close but not yet the original finds no conflict, and `TOO_LATE` is true. The record lacked the conflict's
  round, so this is inferred from the times and the code. Catching up before every such refusal would add a round trip to each batch with a late bid, for a better message only. The check
  is unchanged, a second reader agreed with this, the conflict now goes to the same or a later round, where only `ID_CONFLICT` is right, and docs/design/gateway.md states the limit.
- **A wiped gateway can stay out for minutes.** Its 1.5 GB took 15 to 45 s, and the transfer starts over with each change of leader and each restart. With a fault every 12 s one
  needed 3 minutes. No promise bounds this, but the group has one spare member fewer meanwhile, and a state of terabytes would need hours under one leader.
- **With the gateways cut off from half of the keypers**, releases reached the client after 1.3 s instead of 0.1 s.

## Second check, at 0a23b16

Since the first check, snapshot transfers became resumable and incremental, and a keyper's return and a backlog's release were reworked. The checker and the six promises are the same.
Every test that docs/promises.md names exists, and every check of the record is listed there.

### Set-up

The same 75 machine sizes, now with 80 ms between every two regions. The client shares a region with two gateways.

The load and the seeds were new: 5,000 bids/s from 20,000 traders for 1,830 s. 3,000 were for up to 5 s ahead, 1,200 for every eleventh round, 700 for up to 18 s ahead, and 100 had payloads of up to 16 KiB in a
heavier mix. There were 25 subscribers, 15 stalled ones and 12 follow-ups a second. Epochs lasted 24 s and the retention was 150 s.

A seeded timeline again hit up to five keypers in every 10 s, except around a mass restart. Beside it ran 19 minutes of random faults of nodes, roles and regions, about one in 12 s, and 11 minutes of fixed sequences.
Outages were computed as before, and from the times of the partitions.

Two faults were not planned: the provider took away a gateway's machine and a keyper's. Each was replaced by an empty one. Their last minutes of logs were lost, so the counts are lower bounds.

### Results

| | |
|---|---|
| Load, rounds, key changes | 30.5 minutes, 1,848, 75 |
| Power losses of a keyper, registry node, gateway | 419, 36, 34 |
| Of these, of the whole network | 2 |
| Wipes | 50, 4, 3 |
| Stale restores | 30, 2, 0 |
| Restarts with three flipped bits | 64, 4, 1 |
| Other kills | 292, 13, 17 |
| Of these, restarts of 20, 21 and 22 keypers together | 7, 1, 1 |
| Pauses | 82, 4, 2 |
| Clock steps | 63, 2, 5 |
| Partitions, of which one-way | 16, 5 |
| Slow disks, packet loss | 6, 3 |
| Outages, longest | 7, 70 s |
| Bids acknowledged | 5,617,796 |
| Too late, refused, unknown | 456,560, 0, 3,075,379 |
| Follow-ups answered | 81,535 |
| Median release, open and acknowledgement latency | 141, 216, 247 ms |
| Slowest release in the 5 s after 20 or 21 keypers restarted | 172 ms |
| Longest time from the end of an outage to a release | 1.77 s |
| Exits that no fault explains | 0 |
| Violations | 0; two in a later run (below) |

Every acknowledged bid opened, and so did 484 with an unknown outcome. Each of the four errors in the nodes' logs reports a flipped bit. One keyper exited on a locked data directory, because the script had started it twice.

**The gateways acknowledged bids for only 20 of the 30 minutes** (first finding). They had a member in a snapshot transfer for most of the rest, so most planned wipes, restores and damage of gateways became plain kills.
Two short runs with new seeds followed on the same network, for the cases that this had left out. Neither was repeated.

| Load | Faults | Acknowledged bids, which all opened | Violations |
|---|---|---|---|
| 280 s | A gateway down for 85 s, then six kills of the leader and two power losses during its transfer; a restart of 20 keypers; a further gateway's kills and power loss | 1,376,232 | 0 |
| 50 s | A gateway restored from a backup of 2.5 minutes before | 248,106 | **2**, both `no_recovery` |

### Findings

- **The gateways had no leader for 632 s.** One gateway was wiped and still in its transfer, a second lost its machine, and then a fault killed the leader. Three of five were up with all their data, but the restarted one
  needs four witnesses, or an answer from all five. This is the documented wait, and nobody ran `tuvalo admin declare-lost`. A leader was elected 1.1 s after the empty replacement started, and no bid was lost. Keys were released
  throughout. The waiting gateways' logs do not give the reason. Unknown outcomes are about the bids of this interval; the record was not split by cause.
- **A snapshot transfer across 80 ms ran at 12.6 MB/s**, a quarter of the 50 MB/s that had been computed, and at 46 MB/s within a region. A 4 MiB chunk took four round trips: the sender's one CUBIC connection retransmitted 1% of its bytes in the tunnels
  and kept a window of about 1.8 MB. The load's own changes take about half of that rate, so a gateway in another region stays out for minutes, which is what made the first finding possible. At twice the load the transfer would hardly end (computed). [Fixed later](transfer-between-regions.md).
- **The two violations** are that slow transfer. The restored gateway had not caught up 60 s after the run, and so could not reopen a round. It installed its snapshot seconds after the final checks, and voted again.
- **A gateway's state took 3.7 to 4.8 GB** at the end, for about 1.2 GB of retained bids (computed). Expiry fell behind the load: see [disk-space.md](disk-space.md). One receiver logged that its disk of 8 GiB was nearly full, and finished its transfer.
- **Transfers do resume.** None started over, through any change of leader or power loss.

| Gateway | Leader's region | Raft terms | Receiver's restarts | Received | Time |
|---|---|---|---|---|---|
| Wiped | The same | 1 | 0 | 0.65 GB | 14 s |
| Wiped | The same | 1 | 0 | 1.10 GB | 23 s |
| Damaged | Another | 6 | 2 | 2.62 GB | 237 s |
| Replaced, beside the next row's transfer | Another | 13 | 0 | 4.85 GB | 499 s |
| Wiped | Another | 16 | 10 | 5.21 GB | 1,218 s, with the 632 s |
| Down for 85 s; incremental | Another | 11 | 2 | 1.89 GB | 191 s |
| Restored; incremental | Another | 1 | 0 | 1.00 GB | 109 s |

The true ten-minute outage ran on the same machines, and with one core per keyper still broke promise 3: see [scale-on-separate-machines.md](scale-on-separate-machines.md#the-true-ten-minute-outage).

## Third check, at 2b01268 and 42ac1e7

Since the second check, snapshot transfers and bid expiry were pipelined, and a waiting replica logs its reason. The checker is the same. Every test that docs/promises.md names exists, and every check of the record is listed there.
The second run is not a repeat of a failure: a fix of committee changes landed during the first, and the last commit of the product had to be checked.

### Set-up

The same 75 machine sizes, with 80 ms between every two regions. The client is beside two gateways and on no side of a partition. The retention was 150 s.

| | 2b01268 | 42ac1e7 |
|---|---|---|
| Traders | 15,000 | 12,000 |
| Bids/s, and how far ahead | 2,700 for 3 s, 920 for 15 s, 1,300 for every 13th round, 80 large | 3,300 for 6 s, 510 for 20 s, 1,100 for every 9th round, 90 large |
| Subscribers, stalled ones, follow-ups a second | 30, 10, 15 | 20, 20, 14 |
| Epoch | 27 s | 23 s |

Each run's whole timeline was generated from a new seed before it began: up to five keypers in every 10 s, a random fault of a node or region about every 12 s, and fixed sequences. The runs share those sequences, on different gateways.
No random fault of a gateway or region was drawn during a transfer, so that the faults stayed within the model and none had to be skipped. Faults ended about 100 s before the load.
Outages were computed as before, and written down before the checker's verdict.

### Results

Three counts are of keypers, registry nodes and gateways.

| | 2b01268 | 42ac1e7 |
|---|---|---|
| Load, rounds, key changes | 30.5 minutes, 1,844, 67 | 30.1 minutes, 1,823, 79 |
| Power losses | 246, 28, 28 | 251, 27, 28 |
| Of these, of the whole network | 2 | 2 |
| Wipes | 54, 4, 6 | 42, 4, 6 |
| Stale restores | 57, 2, 2 | 58, 2, 2 |
| Restarts with flipped bits | 46, 2, 2 | 40, 2, 2 |
| Other kills | 240, 7, 18 | 584, 14, 18 |
| Of these, restarts of 20 keypers within 1 s | 5 | 22 |
| Pauses | 48, 13, 6 | 52, 8, 4 |
| Clock steps | 43, 3, 2 | 37, 3, 5 |
| Partitions, of which one-way | 11, 2 | 14, 3 |
| Slow disks, packet loss | 21, 4 | 5, 9 |
| Outages, longest | 6, 39 s | 6, 39 s |
| Time without a gateway leader, in gaps of over 1.5 s | 63 s | 49 s |
| Bids acknowledged, which all opened | 8,813,057 | 8,734,952 |
| Too late, refused, unknown | 328,285, 0, 8,406 | 270,045, 0, 13,394 |
| Fewest bids in a minute's rounds | 226,525 | 216,385 |
| Follow-ups answered | 196,617 | 184,593 |
| Median release, open and acknowledgement latency | 134, 209, 251 ms | 141, 203, 252 ms |
| Slowest release in the 7 s after 20 keypers restarted; once, with a region cut off too | 175 ms; 630 ms | 210 ms; 653 ms |
| Longest time from the end of an outage to a release | 1.45 s | 1.56 s |
| A gateway's data directory: medians of 3 minutes, after the first; maximum | 1.5 to 2.0 GB; 3.3 GB | 1.5 to 2.0 GB; 3.1 GB |
| Exits that no fault or script explains | 0 | 0 |
| Violations | 0 | 0 |

Every transfer came from another region, and none started over. Times are from the gateway's start until it voted and had caught up.

| Gateway | During its transfer | Received, GB | 2b01268 | 42ac1e7 |
|---|---|---|---|---|
| Wiped | No fault | 1.0 | 19 s | 12 s |
| Wiped | Leader kills; it lost power | 1.2 to 1.3 | 29 s | 27 s |
| Wiped | The whole network lost power | 1.2 | 36 s | 26 s |
| Wiped | Its region was cut off; a leader kill; a slow disk | 1.3 to 1.4 | 48 s | 39 s |
| Two wiped together | No fault of a gateway | 1.2 to 1.3 each | 20, 26 s | 15, 17 s |
| Damaged, found at start | Leader kills; it lost power | 1.3 | 40 s | 31 s |
| Damaged table | No fault of a gateway | 1.3 | 30 s | 27 s |
| Restored, twice; incremental | A leader kill; it lost power | 0.8 to 1.0 | 28, 27 s | 24, 31 s |
| Down for 90 s; incremental | A leader kill | 0.8 | 22 s | 22 s |

### Findings

- **The second check's findings are resolved.** Transfers take seconds instead of minutes, and a gateway's state stays at 1.1 to 1.6 GB instead of growing to 4.8.
- **`replica is waiting` gives the cause.** With two gateways down, a third that restarted named both as unreachable, and so did a registry node. It also reported catching up, replaying the log, and a voter without data.
- **Replaying the log can delay an election.** After the whole network lost power during a transfer, all four gateways with data were needed. In the first run one of them replayed for over 5 s, and the group had no leader for 15 s in all. No promise bounds this.
- **The provider took away a keyper's machine** in the second run. It was replaced by an empty one, at least 3 minutes later, and recovered. Its earlier logs were lost, so the counts are lower bounds.
- **The fault script started four nodes twice** in the second run, because it read a new process's command line too early. The extra process exited on the locked data directory each time. On one keyper the script
  kept the wrong process ID and retried every second, so that keyper ran undisturbed for the last 4 minutes.
- **The first four or five rounds of each run had no bids**, and the generator's own lag reached 4 to 6 s. This was not investigated.

The long run was repeated at 2b01268; the next section has its plot. Gateway memory, which was still rising at the end of the first one, stayed at 760 MiB for the last 30 minutes. A gateway's open files rose from 250 to 299 as its state grew.
The true ten-minute outage [meets promise 3 with two cores per keyper](scale-on-separate-machines.md#the-true-ten-minute-outage).

## A long run

One `tuvalo devnet` of commit 2b01268, at the default settings, ran for 68 minutes on an 8-core AMD EPYC virtual machine, with 300 bids/s from `tuvalo-bench`. All 1,233,712 acknowledged
bids opened, and no check failed. The key changed after 66 minutes, because the first epoch is extended by one step while the second DKG runs. 42ac1e7 differs only in the wait after a committee change.

![Memory, disk and goroutines of each role over 68 minutes](soak.png)

The table has each role's median node.

| | Keyper | Registry node | Gateway |
|---|---|---|---|
| Memory | 56 to 64 MiB, with 24 MiB of heap ballast | 62 MiB, and 67 after the next DKG | Rises to 760 MiB in 35 minutes and stays there, under its limit of 800 |
| Disk | 0.6 KB a round. Half of it is key shares, which are deleted when their epoch is erased | 0.9 MiB of Raft log for each DKG, until the log is compacted | 1.2 KB a bid, until the retention ends |
| Goroutines | 418 throughout | 551, and 567 after the next DKG | 585 to 586 |

One key change cannot show whether anything grows with each epoch.
