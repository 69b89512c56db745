# Releasing a backlog

Target: 600 rounds within 3 s of the 43rd keyper's return, with 64 keypers on one 32-core machine.

## Roofline

With the costs in [release-combiners.md](release-combiners.md), all-to-all combining needs 7.6 ms per keyper
and round: 43 x 600 x 7.6 ms is 196 CPU-seconds, or 6 s on 32 cores. That design was not run. With the
combining divided and values verified in batches, a keyper that stayed up needs 1.4 ms per round (two
verifications, a hash and a signature): 36 CPU-seconds in all, plus 3 for the combinations. The returning
keyper also computes its key shares, 2.2 ms per round or 1.3 CPU-seconds, and nothing can finish before it does.
With every core busy the same operations take 1.5 to 2 times as long.

## Without bids

601 rounds at a period of 100 ms, so live rounds go on beside the recovery. One run each, two threads per keyper.
"Busy" means that other work ran on the machine.

| Version | Machine | Last round | CPU per keyper | Share requests |
|---|---|---|---|---|
| Divided by rank; fallbacks on fixed timeouts | Busy | 9.3 s | 3.3 s | 4,825,000 |
| Fallbacks only on a stall | Busy | 3.9 s | 2.1 s | 848,000 |
| The same | Idle | 5.2 s | 2.8 s | 1,226,000 |
| Claims wait for full batches, and waiting claims count as progress | Idle | 11.2 s | 3.5 s | 1,518,000 |
| Waiting claims do not count; requests before the first trigger are kept | Busy | 5.7 s | 2.2 s | 1,433,000 |
| The returning keyper's changes below | Idle | 3.0 s | 1.7 s | 135,000 |

Fixed timeouts fed on themselves: the slower the machine, the more keypers requested and combined every round.
A fallback now needs a stall, and each new value postpones the stall by only 4 ms, so liars cannot hold it off
by trickling values. A stall that is seen must be remembered per round, or the first two fallback combinations
end it for all the rest; a seeded test with five silent combiners caught that twice.

The 11 s run was a mistake that exposed another. Live rounds always had a claim waiting, so no stall ever
occurred, and that should not have mattered among honest keypers. Reading the code for a reason found that a
starting keyper dropped the backlog's requests as far-future if they arrived before its first trigger.

The guess until then was that total CPU was the limit. Measuring the returning keyper alone showed 4.5 CPU-seconds
on its two threads. Four changes followed, measured only together, and brought that to 3.1:

- It hashed each round twice, for its key share and for the key's verification.
- It took its own load for a stall, and made 171 combinations instead of 20.
- Every other keyper escalated its requests each 250 ms, and all of them were addressed to it. Now 500 ms.
- Each message caused a pass over 600 rounds. Messages now share a pass every 5 ms.

## `scenarios/quorum-outage.toml`

Here 5,000 bids/s keep arriving, 300,000 wait to be opened, and a second keyper loses power in the recovery.

| Version | Machine | `backlog_ms` |
|---|---|---|
| Before the last three rows above | Busy | 15,410 |
| With them | Idle | 4,448 |
| The SDK verifies a batch on several cores | Idle | 5,033 |
| Eight threads per keyper | Idle | 4,754 |
| The same | A second machine, lightly loaded | 2,634, 3,947 and 3,574 |
| Opening and the DKG pause during a backlog; one watch stream stays at the gateways; 128 releases a message | Idle | 4,081 and 3,951 |
| The watch also prefetches an outage's schedule entries and verifies across them (not kept) | Idle | 4,197 and 4,083 |

In the 4,448 ms run the gateway had every round after about 2.5 s and the SDK's watch, verifying on one core, trailed it
by 2 s. In the next run the returning keyper was the limit instead, at 0.7 cores, so the SDK change has no gain of
its own to show. More threads raised that keyper's share to between 1.0 and 1.6 cores.

With eight threads a gateway had every round about 2.5 to 3.5 s after the return, and the SDK's watch was up to 1.4 s
behind it. The cause of that lag is not established. The guess that the watch fetches an outage's many short schedule
entries one by one led to the last row, which gained nothing.

The target is therefore missed on one machine, in all runs but one. All 32 cores are busy throughout: keypers take 13 to 20,
gateways 4 to 10, the load generator 2 to 4. Still to try: a trace of the watch during the recovery, and
verifying the keypers' own copies of the releases last, since no gateway waits for those.

## `scenarios/mass-restart.toml`

Twenty keypers restart after 610 rounds, on a machine with other work.

| Threads per keyper | Live after | Caught up and attested after | Release p99, undisturbed | During the restart |
|---|---|---|---|---|
| 2 | 1.4 s | 3.9 s | 216 ms | 158 ms |
| 8 | 2.0 s | 4.6 s | 64 ms | 374 ms |

The first run met the bound of 1.5 times only because other work had slowed its undisturbed window. The second missed
it. The returning keypers' handshakes, their recovery of missed secret shares and their range verification all share
the cores with the live rounds; which of them causes the peak has not been measured.

## The SDK's watch

A recorded history showed what the summaries had not. Plain subscribers of a gateway had all 640 rounds 2.8 s after the return, and
the SDK 3.9 s. It took about 170 ms for each message of 64 releases: each message was a separate parallel step, and on a saturated machine
every step waits for its slowest thread. The watch now queues messages and verifies all that have arrived in one step. A stalled stream
also reopens without a back-off. Together, one run each: `backlog_ms` 3,881 before and 2,831 after, with the SDK 0.2 s behind the subscribers.

## The true ten minutes

We assumed that 600 rounds at a period of 100 ms stand in for 600 at one second. They do not. `quorum-outage-10m` at 6bbe14f took
**27 s**, and 60 s later the gateways still had no proof of most of its rounds. All 3,159,841 acknowledged bids opened.

With no DKG possible, the registry extends the newest epoch in steps of a tenth of the epoch duration. At 20 s epochs, ten minutes are 300
assignments where one minute is 30, and nodes cached 32 old entries, the SDK 64. Each miss bisected the files and verified the same 43
endorsements again. The archive's 64 pullers each walked 128 entries under a 3 s timeout, one lookup at a time, so none ever finished. Four returning keypers
also lost an entry between verifying a release and saving it, and saved it without an attestation, for good.

| Option | Verdict |
|---|---|
| Extension steps that grow with the outage | Fewer entries, but a later key change after the outage, and other long histories would still thrash |
| Entries of one epoch share its verification and memory; caches of 1,024 | Chosen. A miss costs three signatures instead of 46 |
| A release whose entry is missing waits in memory for the next pass | Chosen, whatever the cache size |

`quorum-outage-extensions` has the same 300 entries within a minute. With the changes it passed, at 2,323 ms. It was not run without them.
At the default of one hour, ten minutes need two extensions, so the fault needed short epochs or an outage of hours.

The true ten minutes ran again at 8b09468, on separate virtual machines with one core per keyper. Every round came out in order with all its attestations, and all 3,297,938
acknowledged bids opened, the last after 31 s. But `backlog_ms` was **5,365**, so 607 rounds broke the 3 s. The keyper whose restart ended the outage needs about 3 CPU-seconds of
curve work and had one core, shared with the network tunnel and a DKG that began at 1.5 s. Why even the oldest round took 3.1 s is not known. Next: profile that keyper, and rerun
on one machine and with two cores per keyper, which is what the runbook asks for.

On an idle machine at 8b09468, `mass-restart` still misses its latency bound: release p99 264 ms during the restart against 60 ms before it. `mass-restart-10m`, at b153a65 on a busy machine, met that
bound (60 against 95 ms) and missed the 2 s for the first share by 5 ms.

## The returning keyper, profiled

The conclusion above, that the returning keyper has 3 CPU-seconds of curve work, was wrong by half. Pinned to one core, with 150 schedule entries to fetch, it reproduced the miss (5.1 s) and spent 1.5 s on the curve.
Much of the rest was waiting.

| Cause | Change |
|---|---|
| It dropped the peers' requests until it had their rounds' schedule entries, and the peers repeat a request only after a stall | Such requests wait, up to a window's worth for each peer |
| It looked for missing entries again only at the next trigger. At a period of 100 ms that hid; at 1 s it is the likely cause of the 3.1 s before the first release | Each arriving entry causes a scan |
| It fetched one entry per round trip | A response carries the 16 following entries too |
| Each miss bisected the entry files under the machine's mutex: 0.35 s | A round beyond the stored prefix needs no read, and a search starts at the entry after the last one found |
| A batch of key shares ended with its entry, so 300 entries were 300 fsyncs | A batch spans an epoch |
| Its own DKG work did not pause, because only keys and releases counted as progress | Its own shares count too |

These were measured only together, with the faster hash of [signing-and-hashing.md](signing-and-hashing.md): the pinned keyper had sent all its shares after 2.5 s. The last round still took 4.6 to 5.9 s, because the 42 others
shared about 20 cores. On that slower machine 18f1e5e needed 5.8 s for `quorum-outage-extensions`, which it had passed in 2.3 s. With faster signing too it was 4.0 and 3.9 s.

Totals had misled twice, so each node then logged its backlog's state every 100 ms. That showed three waits that no profile shows:

- The keyper that lost power lacked two rounds that the network had finished, and may sign nothing after a hole. Range sync fetched them, but as background work that yields to live rounds. All 600 signatures waited a
  second for it. A range is now urgent if a backlog waits for it, or if no peer is current.
- Its handshakes ran at low priority, a change made for [mass-restart.md](mass-restart.md) and taken back.
- Keypers verified their own copies of the releases on every worker, so the combinations that the gateways wait for queued behind them. That is now one job at a time, at low priority.

With those three, the scenario took 1.5 s. Opening also stays paused for 600 ms after the last release, since the SDK's watch had trailed the gateways by 0.5 s once their pairings began; afterwards it trailed by 0.15 s.
A devnet's keypers went back to two threads, and `quorum-outage` took 1.4 s.

At 0a23b16 the true ten minutes took 1.2 s on one machine, and `quorum-outage-extensions` 2.3 s. On separate machines with one core per keyper (ab523f9) they took 3.2 s, which still misses. There the keyper that
had lost power needed 1.5 s for its first round.

The guess was its start, with the 300 schedule entries of its logged shares. A profile refuted that. Pinned to one thread of a busy Zen 5, such a keyper was serving after 0.16 s and had signed 556 rounds after 2.3 s.
Of 2.1 CPU-seconds, about 1.5 were curve arithmetic: two hashes, one signature and a batched verification for each round. Handshakes took 0.14 s, other transport 0.10 s, and the schedule's files and verification 0.06 s.
It may not sign a key that it has not verified, so nothing large is left to remove, and the remedy is the second core that the runbook asks for. With it, the same outage on separate machines took 2.0 s (42ac1e7, one run).

## One core per keyper

The target is 2 s. We guessed again that curve arithmetic was the limit, and moved hashing and parsing to the vector kernel first:

| Per point in a batch of 64, on a loaded Zen 5 | Scalar | AVX-512 | AVX2 |
|---|---|---|---|
| Hash to G2 | 320 µs | 132 µs | 168 µs |
| Parse a G2 point | 131 µs | 23 µs | 53 µs |

The true ten minutes then took **4.5 s** at a gateway and 6.7 s at `round watch` (4b10bf3, 20 s epochs, separate virtual machines, `peak`'s load). A profile and a trace of the
returning keyper showed five other causes. Its process gets only 45% of its core. The network tunnel and the host take the rest.

| Cause | Change |
|---|---|
| Each request for a round without a schedule entry searched the files: 27% of its first 1.5 s | The end of the stored entries is known from the start |
| Its slowness looks like a stall, so more and more peers ask it for every round (from the code) | Only rounds within 16 of one that has advanced are escalated |
| It wrote and synced 300 entry files meanwhile: 0.39 of 1.9 CPU-seconds | That waits 3 s |
| Up to 1,200 values arrived in a message each, and its signature shares left 16 rounds at a time | Values accumulate for 150 ms, and it signs 64 at a time |
| The SDK's watch fetched 300 entries one by one as their releases arrived | It fetches them during the outage |

Later runs had no bids, and used a minute at ten rounds a second, with the ticks stopped during the recovery. Times are from the keyper's start to the 595th release,
at a gateway and at `round watch`. Every valid run is listed; one more was void, because a clock step left it 150 rounds.

| Changes | Few entries, as with hourly epochs | 300 entries, as with 20 s epochs |
|---|---|---|
| The first two | 2.56, 2.57 s | 3.67, 5.06 s |
| And the third and fifth | | 4.39, 4.41 s |
| And the fourth | 2.33, 2.36 s; 2.22, 2.23 s | 3.36, 3.40 s; 2.98, 3.00 s |

The third change showed no gain in its one run; it stays because the profile shows its cost. In the last row, gateways had the keys alone after 1.2 to 1.5 s and 2.2 to 2.6 s.
Proofs followed their releases within 1.6 s, and once within 2.2 s.

So 2 s is missed, and with short epochs so is promise 3. The keyper now needs 1.4 CPU-seconds, of which signing is 0.5. The next step is to save key shares ten
minutes ahead where the schedule allows. That would take about 0.3 CPU-seconds, ten fsyncs and most of the first stage's messages off this path.

## Key shares ten minutes ahead

A keyper now saves its key shares 640 rounds ahead, as far as the schedule reaches. The lead grows by one batch a second, so it is
complete about 30 s after a start, and a round costs one signature as before. The shares are encrypted like the secret share that
produces them, so a stolen disk reveals nothing more. With 20 s epochs the schedule is too short for any gain.

All runs had 43 of 64 keypers on separate one-core virtual machines, long epochs and no bids. Times are from the start of the 43rd
keyper's process to the 600th release at `round watch`. "Fast" is a minute at ten rounds a second, as above. "Step" keeps the period
of 1 s and moves the registry's clocks 595 s forward, which takes 40 s a run. Each row includes the changes above it.

| Change | Fast | Step | Kept |
|---|---|---|---|
| None (aa2ef70) | 2.56 s | | |
| Key shares 640 rounds ahead | 2.26 s | 2.06 s | Yes |
| Scattered key shares load in one job | | 2.20, 2.22 s | No |
| A round's key postpones its next escalation by 500 ms | | 2.30, 2.34 s | No |
| Signing 128 rounds at a time | | 2.03, 2.14, 2.27 s | No |

In the 2.06 s run the 42 other keypers already had the second change. The first change has only one pair of runs, and its 0.3 s is no more than the spread
of the earlier runs. It stays because the returning keyper's CPU time fell from 1.4 to about 1.0 s, and its ten fsyncs are gone.
The second cut that keyper's jobs in its first 0.6 s from 364 to about 20, and its messages from 1,025 to under 300, without any gain in time.

We had expected the time to follow the returning keyper's work. It no longer does. In one traced run that keyper had all its connections after 0.6 s,
all keys after 0.9 s, and had sent nearly all its signature shares after 1.3 s. The last release came 0.9 s later. It used 0.75 CPU-seconds,
the least of all 43. The others used 0.77 to 1.16, their network tunnels and kernels about 0.6 more, and their hosts withheld up to 0.47 s.
With exactly a threshold up, every round waits for the slowest of them. What is left is common to all keypers: two hashes, a signature and
two batched verifications for each round. The next step is to sign on the vector kernel, which so far takes only public inputs.

The true ten minutes ran once at 28f8305 on those machines, with hourly epochs and `peak`'s load. `round watch` had the first release after 0.72 s
and all of them, in order, after **2.27 s**. Their proofs were complete after 3.42 s. The returning keyper computed no key share on demand.
So promise 3 held with the default epochs, and the target of 2 s is missed. Short epochs were not measured again.
`tuvalo-bench` gave a `backlog_ms` of 2,368, and all 3,220,631 acknowledged bids opened. Its 46 violations came from our outage file: 42 name the
21 keypers that never ran, and 4 name the round that was due at the declared start of the outage, just before the keyper was killed.

## Refused bids with 2 s epochs

One run each on an idle 32-core machine:

| Scenario | `backlog_ms` at a70d850 | At aa2ef70 |
|---|---|---|
| `quorum-outage` | 2,054 | 2,081 |
| `quorum-outage-extensions` | 1,853 | 1,869, with 5 violations |

The three violations that were printed were bids refused as beyond the schedule, 15 to 20 s after the outage, when the other 21 keypers start. The scenario seals
bids about 2 s ahead, which is its whole epoch duration and all that the schedule promises. Whenever a DKG is late, those bids
depend on an extension, which was proposed only an eighth of an epoch, 250 ms, before it was needed. The likely reason that a70d850 passed is that
its DKGs had no coverage proofs and finished sooner; the logs were not kept. An extension takes equally long at any epoch duration, so it now
starts a quarter of an epoch early, at most 500 ms as before. A planner test shows the new margin; this entry has no run of the scenario with it.
