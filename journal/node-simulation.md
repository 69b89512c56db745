# Simulating whole nodes

## The problem

Most of the last 150 bugs were in replication, recovery and repair, and testers found them one at a time on real processes.
The [protocol simulation](simulation.md) reaches none of that code. We wanted the real servers and the Go SDK under one seed, with exact replay.

## Determinism

`testing/synctest` supplies virtual time, but not an order of goroutines.

| Option | Result |
|---|---|
| Rewrite the servers as state machines | Not tried: it would test other code than we ship |
| One P, no garbage collection, no preemption, seeded `select` and timers | The prototype. Four of four runs matched. A goroutine that waits for a mutex stops virtual time, and the product needed special cases for spin loops and locked threads |
| A second run queue in the runtime, with one **owner** | Chosen |

Go's scheduler sees one goroutine of the simulation at a time. It stays the owner through preemptions, system calls and collections, and only when it blocks does the seed pick the next.
So the collector stays on, and every seed explores another interleaving. The same hook gives real faults of processes: goroutines and timers inherit a process,
a pause keeps them out of the queue, and a kill is a pause without an end, which runs no deferred call. A wait for a mutex counts as idle, and `Gosched` takes 200 µs.
The product needed only four seams: the HTTP listeners, the CPU meter, the log output and the admin client's dialer.

We compared one seed under `GOGC` from 15 to off. These leaks showed:

| Leak | How it showed | Fix |
|---|---|---|
| A `select` starts its timers in the order of the channels' addresses | Five settings gave five hashes, and the same few hashes recurred | Channels sort by a serial number |
| An admin call carries the absolute path of a key | A run with a recovery had the same events and another hash in another directory | Local traffic is not traced |

Our first guess for the first leak was that maps in refilled weak caches consumed randomness. Changing that made no run match, but it stays as a precaution.
We closed three more by reading the runtime: maps with pointer keys, which order a context's children; `sync.Pool`, which a collection empties; and `NumCPU`.

## The disk

`faultfs.CrashFS` copies a whole file at each sync, and each Raft log is preallocated with 32 MiB. It also never applies an unsynced removal.
`simdisk` shares immutable blocks and stores no zeros, so a backup of every node every 4 s is free.

## Finding bugs

| Plans | Seeds | Product bugs |
|---|---|---|
| Faults of processes, links and disk speed, at random times | 150 | None |
| With lost disks and an operator | 113 | [Marks after a registry restart](bugs/marks-after-a-registry-restart.md), already known, in 24. [Serial clock queries](bugs/serial-clock-queries.md) in one |
| With more kinds of damage, steps that follow another's end, and steps that wait for a node's next log line | About 550 | Those below |

- [A fetch from the first announcer](bugs/fetch-from-the-first-announcer.md), which needs a power loss within milliseconds of a commit
- [A handshake with a rebooted peer](bugs/handshake-with-a-rebooted-peer.md)
- [An opening time that rose while the gateways were down](bugs/serial-clock-queries.md#a-second-cause)
- [A registry restored to before a recovery](bugs/registry-restored-to-before-a-recovery.md)
- ["Too late" for a bid that had opened](bugs/too-late-from-a-marked-round.md)
- [A flush loop on a full disk](bugs/flush-loop-on-a-full-disk.md)

Four of the seven new ones showed only as `late_opened_at`, whose bound of 1 s is the checker's tightest.

Seeds also reach two behaviours that are not fixed here. If every replica is wiped or damaged beyond its parity, the group can wait for good, and advises starting members that already run.
And if both groups are restored to before a trader's revocation, the automatic recovery revokes every trader, which the checker reports as `wrong_refusal`.

Two failures in a later batch of 70 seeds are not explained. A round opened 8.7 s after its release, in a run that dropped the clients' connections silently.
And after bit rot at all three gateways, a recovery found no whole copy of two rounds.

### The last sweep

The aim was 10,000 seeds. The host withheld about 40% of the CPU time and other jobs used most of the rest, so about a hundred ran. That cannot show a failure rate below a few percent.

| Commit | Seeds | From 1,000,000 | Core-seconds per seed | Failures |
|---|---|---|---|---|
| 32e8e446 | 57 | 16 | About 50 | None. Two further seeds were starved beyond the runner's five minutes, and passed in the last row |
| 1f22085e | Seed 179, which had failed earlier | 0 | 39 | [Handshakes that were dropped in both directions](bugs/handshakes-dropped-in-both-directions.md) |
| 4a949bfe with 9c858696 and ec870a7f | 46 | 7 | 38 | Seed 233: the repeated postponement below |

A new profile was as flat as the one under "Speed": no function took over 4.2% by itself, allocation 11%, and the verification of pairings and signatures about 7%.
The run that opened a round 9.7 s late during the replacement of a registry node did not recur.

## Flaws of the harness

- Bit rot hit the same record at every gateway. Nothing is promised for that, so only a minority's copies of a segment are damaged now.
- A recovery is counted when a poll sees a new generation. One that a further loss interrupted had already answered a client.
- The SDK's send margin withheld bids that a market with a cutoff margin of 0 accepts.
- A postponement at an auction's latest round could repeat the previous one. The SDK answers that as documented, without a new version, but the harness recorded one, and reported `lost_auction_change`. It now skips such a draw.
- The checker lacked two documented conditions: an opening time may be late if most signers were absent, and a round may stay undecided if a registry majority lost its records.
  About 7% of the seeds failed for those. Both are computed from the injected faults, and scenarios use neither.

## Speed

The aim was 11.5 core-seconds per virtual minute, or 10,000 runs an hour on 32 cores. **It is not met.** All figures are from five cores of a heavily loaded machine:

| Plans | Seeds | Core-seconds per run | Runs per hour, extrapolated to 32 cores |
|---|---|---|---|
| Basic faults | 12 | 14.8 | 7,800 |
| With recoveries, after which every gateway opens every round again | 60 | 21.4 | 5,400 |
| All actions and clients, with the keypers as witnesses | 12 | 28.0 | 4,100 |

The profile is flat. Curve arithmetic is about a third, and the rest is TLS, HTTP/2, allocation and the nodes' timers. The collector hardly matters: one seed took 17.5 s with `GOGC=400`, 18.9 s with 200 and 19.0 s without it.
Every node verifies the same signatures, so a shared cache could save a part of that third. We did not try it, because the simulation would then no longer run the shipped verification.

## The older tests

The simulation has the checks of `recoverytest`'s seeded runs: a bid opens or is marked, also in a distant round; a survivor's bids stay; all gateways agree; revoked keys stay revoked.
Those runs remain, because only they use real processes and files, and the race detector.
The protocol simulation remains too. Its liars, and its checks of shares, erasure and secrecy, see messages that no client does.

## Thousands of seeds

**The question for borrowed machines:** which failures appear at a rate of one in several hundred seeds? 3,000 seeds cost about 25 core-hours. The development machine's idle cycles ran 600 in half an hour, and slowed
every other test beside them. The seeds are independent, so 64 borrowed cores answer it in 25 minutes.

| Commit | Seeds | Failed |
|---|---|---|
| ee7805b7, with the earlier checks | About 600, on the development machine | 160, 190, 392, 467 and 595 |
| 45df69ae | 1000 to 1999 | 28: [the eleven below](#the-seeds-that-reported-a-loss-or-a-wrong-answer), and late or undecided rounds |
| 68447daf | 2000 to 3999, in 12 minutes on 112 cores | The 20 of the next table |

| Seeds at 68447daf | Report | What is known |
|---|---|---|
| 2142 | `no_progress` | [A restore during the first auction record](bugs/first-auction-record-after-a-restore.md). Fixed |
| 2140 | `opening_changed` | The checker's error. The stream delivered the lost generation's bids after a separate opening had the new one's, and it took the order of delivery for that of the generations. Corrected |
| 2818 | `early_expiry` | A lookup came 0.3 s after an automatic recovery, which a second restore then undid. The harness had not recorded that recovery. Not corrected |
| 2120, 3821 | No start, no recovery | The only replica that had not been wiped was damaged. In 3821 the node names the operator's step, which the simulated operator does not take |
| 2204, 3067, 3957 | `lost_anchor` | Not replayed. They look like [a lost final status](bugs/final-anchor-status-was-lost.md) |
| 2060, 2070, 2666, 2791, 3000, 3152, 3432, 3608 | `undecided_round` | Six fail at cc6412c9 too. The five that were read restore or restart a registry majority near the round. No single cause was established |
| 2490, 3677, 3680, 3968 | `late_opening`, by 0.2 to 1.1 s | Not diagnosed. Two fail at cc6412c9 too |

No seed showed an early key, or a bid that was lost without a mark. A seed keeps its plan at another commit, but not its timing, so a pass there proves no fix.

### The seeds that reported a loss or a wrong answer

Eleven of the seeds 1000 to 1999 at commit 45df69ae reported a lost bid, a wrong answer or a wrong mark, or crashed. None had lost a bid without a mark.
One showed a product bug. For the other ten, the correction of the harness was applied to that commit, and the seed was replayed.
Each replay had the original's events, line for line, except that of seed 1651 from the operator's first new command on.

| Seeds | Report | Cause | Correction |
|---|---|---|---|
| 1118, 1509, 1668, 1691, 1770 | `unnecessary_mark`, `lost_bid` | The SDK's separate opening of a held round had the node name "the SDK". No recovery lists that as lost, so it counted as a survivor that had closed the round | It has no node |
| 1467 | `invalid_mark`, `lost_bid`, `wrong_refusal`, `unnecessary_mark` | The gateways recovered by themselves, and a further loss overwrote the start of that recovery before a poll saw its generation | The generation's number tells which loss it followed |
| 1580, 1779 | `anchor_mismatch` | A recovery lost the anchored bids and marked their round. A later one brought them and the anchor back from an older backup | A marked opening must match an anchor that its own generation has served |
| 1230 | `opening_changed`, `root_changed`, `wrong_inclusion`, `early_expiry` | [Below](#an-opening-across-a-recovery) | An opening belongs to a generation of its call's interval |
| 1651 | A crash of the simulation | [Below](#a-map-of-tombstones) | The overlay rebuilds the table, and the operator follows the command's advice |
| 1918 | `no_recovery`, `lost_bid` | [A new manifest had no parity](bugs/state-files-without-parity.md) | Fixed in the product |

#### An opening across a recovery

In seed 1230 a first recovery served for 55 ms, and then both groups were restored again. The SDK's stream read round 34 in that time, with one bid and a mark, and held it behind round 33.
It delivered both after the second recovery, whose round 34 was empty and marked. The checker took the time of delivery for the time of reading, and saw one generation give two answers.

The product is right. Both answers were marked, and [invariant 3](../docs/design/generations.md#invariants) binds the gateways of one generation, not a call that spans two.

The checker now gives such a call an interval, from the later of its start and the round's cutoff to its delivery. The opening belongs to the latest generation of that interval
that has served no other marked root of the round. Every rule of that generation applies to it, so it must still hold each bid that any later generation has acknowledged.

| Rejected without being built | Why |
|---|---|
| Excuse every change of a marked round | It hides two gateways of one generation that disagree |
| Always choose the interval's first generation | It reports a mark before any recovery, and compares no later answer with the opening |
| Record when the SDK has read the round | Only a new field of the SDK could tell |

#### A map of tombstones

The overlay gives all pointer keys of a map one hash, so a table cannot be split, and it stopped the run at 7,168 keys. In seed 1651 that map was `http.Transport`'s of the running requests.
The first guess was that the SDK leaks requests in a long outage. A dump of all goroutines showed one request in that transport.
Go draws a new seed whenever a map is empty, and its fast path for pointer keys prunes no tombstones. Each burst of requests so left a chain of them elsewhere in the table.

The outage was long because the only gateway that was not restored had truncated history files. `status` advised `admin recover`, which rightly asked for `--discard-lost-rounds`, and the simulated operator read only `status`.
It now follows that error, but only if a majority has lost its data and the simulation has damaged a history segment of that market.
