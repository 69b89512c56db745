# Fault check with lying keypers and roster changes

The [earlier checks](independent-fault-check.md) had no lying keyper, roster change, overload or trader on its own connection, and came before segments,
backfill, anchors, openers and coverage proofs. A model that had written none of the code listed the [promises](../docs/promises.md) and checked 5ee5f7a against them.

## Set-up

90 virtual machines in four regions 80 ms apart, joined by tunnels: 64 keypers with one core, five gateways with six, five registry nodes and three
openers with two, ten replacements and three clients. Epochs lasted 30 s, the retention was 400 s and the cutoff margin 200 ms.
Three `tuvalo-bench run --network` recorded side by side for 30 minutes, with follow-ups, and each opened every round.

Each machine followed a seeded timeline. Outages were computed from the times at which processes were spawned and killed, before any verdict, so the 3 s of promise 3
include start-up. There were six, of 15, 21, 12, 3.5, 3.4 and 0.1 s. No partition counted as one.

| Fault | Keypers | Registry | Gateways | Openers |
|---|---|---|---|---|
| Power losses, twice of the whole network | 161 | 22 | 22 | 6 |
| Kills and stops | 310 | 43 | 37 | 60 |
| Of these, with a wipe, flipped bits, an old backup | 64, 50, 0 | 5, 4, 1 | 10, 4, 1 | |
| Pauses | 62 | 4 | 5 | 72 |
| Clock steps of 2 s to an hour | 54 | 3 | 2 | |

- **Liars.** Five keypers lied throughout, and 21 for two separate minutes: old and corrupt shares, false combined values, false claims of rounds, false range sync, and attestations an hour off.
  For 38 s, 16 others were down beside the five. The five also cheated absent keypers in DKGs, until the first committee change, after which they dealt nothing. Coverage proofs replaced 155 bad shares.
- **Rosters.** Two committee changes of four keypers each. A live gateway was replaced, and a dead registry node.
- **Staggered registry outages.** Overlapping pairs, then three nodes, then 21 s in which a changing minority was up.
- **Backfill.** During its backfill a gateway was damaged and wiped again, a second was wiped, the leader was killed, and 30 segments were damaged at each of three running gateways.
  The replacement gateway lost power in its backfill, and the whole network did in another.
- **Partitions.** Three regions in turn, one of them one-way, and one with two gateways and two registry nodes.
- **Overload.** Twice 40,000 more bids/s for 20 s, for 15 s of which the gateways were confined to one core; once with a leader kill.

## Results

| Recorder | SDK, 3,000 bids/s, openers | 8,000 traders on own connections, 2,000 bids/s, in another region | Overload, openers |
|---|---|---|---|
| Rounds, key changes | 1,810, 61 | 1,804, 60 | 1,808, 61 |
| Acknowledged bids, which all opened | 5,221,651 | 3,389,495 | 425,242 |
| Too late, refused, unknown | 128,562, 36,906, 10,923 | 190,006, 10,291, 10,668 | 421,475, 789,712, 49 |
| Follow-ups answered | 137,753 | 82,594 | 25,362 |
| Median release and open latency | 183, 213 ms | 160, 183 ms | 176, 202 ms |
| Longest time from the end of an outage to a release | 1.53 s | **3.26 s** | 1.58 s |
| Violations | 0 | **6**, all `late_release` | 0 |

No node exited by itself, and 90.3% of the rounds were anchored. Away from the outages, the third recorder got every release within 0.7 s, and within 0.39 s while 21 keypers lied or were down.
A backfill of 400 s of history took 15 to 36 s. The gateways lacked a leader for over 2.5 s only in the two whole power losses, for 7 and 8 s.
Clients see little of promise 1 and nothing of promise 5, and no gateway, registry node or opener lied.

## Findings

- **Three violations: the SDK polled a backlog.** After the first registry outage, one recorder got the 15 missed rounds 83 ms apart, which is one round trip; the last after 3.25 s.
  The outage had ended between a stream's timeout and the question whether the node held the round, which the [rule for buffering proxies](proxies.md) took as proof of one.
  That is inferred from the spacing, and a test reproduces it. 600 rounds would have taken 50 s (computed). Both SDKs now poll only if a further stream at that node is silent too,
  which costs a client behind such a proxy one more timeout. Concurrent polling would have hidden the wrong conclusion and added code.
- **Three violations: 3.26 s after the first whole power loss**, at the same recorder. The other two had those releases after 1.6 s, so the network kept the promise. That process was also
  reconnecting thousands of traders over TLS, and its openings were 1.8 to 2.8 s later than the third recorder's after both power losses. CPU starvation of the recorder is the likely cause, but was not measured.
- **A false damage alert**, in a rehearsal. A crash can leave a stored state that is older than an expiry, and a read during the replay then counted the deleted segment as damaged. Fixed before the run.
- **An overdue round blamed an opener** that had failed earlier, while the cause was a registry outage. Fixed.
- A node that restarted four times in 15 s was briefly reported as running but not diallable, in a rehearsal. Not changed.

The 30 minutes were not repeated after the SDK fixes. Two rehearsals on one machine, with 8 keypers and the timeline compressed five and ten times, had no violation, and neither had a third after the fixes.

## Scenarios

These ran at 5ee5f7a on 32 cores that other work kept busy, so the load average is given. Every acknowledged bid opened in every run.

| Scenario | Load average | Violations | Missed expectations |
|---|---|---|---|
| `threshold` | 150 to 140 | 0 | None |
| `clock-skew` | 130 to 150 | 0 | Slowest release 406 ms, for 250 |
| `peak-faults` | 190 to 290 | 0 | Slowest opening 2,238 ms, for 1,935 |
| `partitions` | 270 to 180 | 0 | 2,092 refusals |
| | 30 to 90 | 0 | None |
| `disk-loss` | 320 to 360 | 7 `late_release`, up to 6.7 s after the whole network's restart | 7,326 refusals |
| | 50 to 200 | 2 `late_release`, 3.05 s | 9,337 refusals |
| | 150 to 80 | 0 | None |

The last run of each was made to record the refusals' reasons, and had none, so they stay unknown. In the failed runs of `disk-loss` the generator itself lagged by up to 28 and 4 s.
On a 6-core machine, where under 4% of the bids were sent in time, `disk-loss` had 4 late releases, `partitions` 1 and `peak-faults` none.
