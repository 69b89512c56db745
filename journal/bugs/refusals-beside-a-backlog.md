# Bids were refused after an outage, and a key change was missing

Found by a model-run tester in `quorum-outage-extensions`, which refused up to 8,770 bids and failed one run in three. The missing key change is fixed. The refusals are not.

## What the runs showed

All runs had 32 idle cores with AVX2 for the 74 nodes, the load and the exchange's client.

**Wrong guess.** The refusals were thought to be `UNSCHEDULED`. In eighteen runs none was: all were `GATEWAY_LOAD`.

1. **The key change.** A DKG took 2.5 to 4.8 s under the load, and the next began a second later. The schedule reached only 2.5 s ahead, so often no new epoch was waiting when the outage began.
2. **Late bids, from 70 to 78 s.** The generator seals for rounds up to 2.3 s ahead, and sent up to a second late once the keypers returned. That ended with the longer horizon, so it had been waiting for the extensions.
3. **Refusals, mostly from 85 s on.** With a DKG running all the time, the network fills 80 to 90% of the machine before any fault. The backlog of 300,000 bids then takes 8 to 16 s to open, and 21 keypers restart 11 s into it.
   The keypers alone then use 14 to 18 cores, receipts take over a second, and the gateways shed bids as they should. The runs whose backlog opened soonest refused the fewest.

## Fix

The schedule reaches at least 100 ms per keyper ahead, which is 6.4 s for 64. Longer epochs are not affected. The bound depends only on the genesis:
one that follows the measured time of a DKG would keep a restored registry from repeating the extensions that it has lost.

Three alternating runs, with the [new thread priority](low-priority-threads-paused-their-node.md):

| Version | Key changes in the outage | Refused | Too late | Backlog released after | Opened after |
|---|---|---|---|---|---|
| a511500d | 1, 1, 1 | 18,619; 9,255; 15,556 | 40,431; 35,006; 47,498 | 2,455; 1,904; 2,123 ms | 20.0, 14.9, 13.9 s |
| With the fix | 2, 2, 1 | 15,192; 2,831; 20,561 | 35,301; 21,699; 39,217 | **3,143**; 2,046; 2,949 ms | 9.5, 11.0, 11.3 s |

The key change was missing in 3 of 12 runs with the short horizon, and in none of 6 with the long one. The run that released late waited 43 CPU-seconds for its host, and had 323 late releases.

## What failed

A backlog's pairings were limited to nearly idle cores, in the gateways and in the client: a task that took over 1.2 times its CPU time took a thread out of use.
The commits "Leave a backlog's pairings only idle cores" and "Let a backlog's pairings use busy cores again" add and remove it. Three alternating runs each:

| Version | Refused before 84 s | Refused later | Too late | Backlog opened after |
|---|---|---|---|---|
| Niceness, horizon of 2.5 s | 1,013; 3,371; 402 | 1,289; 21,298; 159 | 73,410; 36,182; 31,931 | 15.9, 13.9, 8.2 s |
| No niceness, 6.9 s, and the limit | 715; 0; 118 | 29,936; 20,230; 6,366 | 41,782; 29,052; 21,494 | 26.0, 19.0, 16.5 s |

The limit protected the bids until the 21 keypers returned. But the backlog then still ran, and more were refused in all. One of its runs also missed the 3 s of the releases by 52 ms.

Not tried: postponing a DKG while the gateways shed bids, and making a returning keyper's catch-up cheaper. Neither phase was profiled. The scenario has not run on separate machines or with AVX-512.

## Test

`schedule.TestHorizonOfShortEpochsGrowsWithTheCommittee` failed before. Only the scenario shows the refusals.

## Profiled

A model then sampled the nodes' CPU profiles in full-size runs. The machine was 32 cores of an AMD EPYC.

| Waste | Share of the role's CPU time | Fix | Afterwards |
|---|---|---|---|
| The test tool's undo journal created a file for each record. The time was in those calls; we suspect ext4's search past recently deleted inodes | 20% of the keypers' and 27% of the registry's, before any fault | It reuses its files | 2% of the keypers'; the registry was not profiled again |
| The leader read and decoded the same 256 rounds of attestations for each of 21 returning keypers, four times a second | 30% of the gateways', from 85 to 90 s | The pulls of an interval share their reads | About 1% |
| The roster was hashed for each head that a node sent or compared | 3 to 5% of the keypers' | The chain's hash is used | Not in the profile |

`archive.TestPullsOfOneIntervalReadEachRoundOnce` and `registrysync.TestRosterIsNotHashedForEachHead` count that work, and each failed before its fix. Their gains were not measured separately.

**The first fix is undone.** It changed the undo journal's format, and the upgrade tests apply a power loss to journals that earlier versions have written. The figures below include it.

Two alternating runs each:

| Version | Refused | Backlog released after, ms |
|---|---|---|
| Before, niceness +10 | 25,740; 8,699 | 3,121; 2,143 |
| Before, `SCHED_BATCH` | 18,325; 32,373 | 4,909; 3,093 |
| With the three fixes, niceness +10 | 936; 890 | 3,028; 2,985 |
| With the three fixes, `SCHED_BATCH` | 10,767; 8,902 | 3,278; 3,287 |

The host withheld 140 to 245 CPU-seconds in three of the eight runs. Niceness is better here. It was also in a variant of `mass-restart` with four restarts in a run:
284 and 299 bids were too late with it, and 680 and 1,258 without. The second worst release after a restart took 56 to 111 ms with it, and 57 to 127 without.

**Wrong guess.** We expected bids of distant rounds to be shed in short stalls. But the median refusal came 300 to 600 ms after the last moment at which the generator sends a bid of that round.
With the fixes, over 80% are bids that miss their cutoff while the cores have no idle time. They are shed unchecked, and were `TOO_LATE` only if their round had closed, and then only 32 of a request.
That limit has since been [removed](late-bids-refused-as-overloaded.md).

Two forms between niceness and `SCHED_BATCH` were tried, in two alternating runs each. The host was contended, so they decide nothing, and neither was kept.

| With the three fixes | Refused | Too late | Backlog released after, ms | CPU-seconds withheld |
|---|---|---|---|---|
| Niceness only for the gateways' pairings | 1,558; 4,844 | 116,086; 26,417 | 9,144; 2,541 | 587; 104 |
| No niceness, and a pairing thread counts as starved once it waits a tenth of its time | 2,963; 7,022 | 66,619; 45,062 | 3,229; 3,369 | 400; 66 |

The process of the load and the client takes up to 15 cores during the backlog, at normal priority. On one machine it competes with the nodes under every variant.
