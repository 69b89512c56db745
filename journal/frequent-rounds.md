# Opening ten rounds a second

The goals: the last plaintext 50 ms after the trigger at the 99th percentile, and a backlog of 6,000 small rounds within 10 s.

## Method

All figures are from one otherwise idle machine with 32 virtual cores and the AVX2 kernel, at about 320 µs a pairing. Times are ms after the trigger. There were two layouts:

- **Shared:** 64 keypers, and every process may use every core, as in a devnet.
- **Split:** each gateway and the client has four cores of its own, the load generator four, and seven keypers share four with the registry.
  500 bids a round then load the workers about as much as the target's 2,000 load 48 cores with AVX-512. There is no network delay.

Policies that were compared took turns within one run, every 1 or 2 s, so a slow host affects all alike.

## The first trace

Split, 5,000 bids/s, 204 rounds:

| Stage | Median | p90 | Floor |
|---|---|---|---|
| The round closes | −46.7 | −44 | −50 |
| Its bid set is final, and at the client | −28.0 | −12 | |
| Bids fetched and compared | −23.1 | −7 | Before the trigger |
| A keyper has the trigger | 2.0 | 3 | |
| A gateway has verified the key | 4.5 | 7 | About 3.5 |
| The client has verified it | 7.4 | 11 | |
| The last value | 31.7 | 38 | 12.3: 490 pairings on 24 cores, from 5.7 on |
| Delivered | 34.6 | 41 | About 14 |

So the gap was in the pairings, which took four times as long as their cores need.

## A gateway's threads

The pool limited its threads by the CPU time that the gateway had used since the last round, [to protect the intake](intake-beside-pairings.md).
At ten rounds a second the fixed cost alone reaches that rule's range, so the gateways paired on a part of their cores.

The same pool was suspected of the longer tails of receipts [on one machine](verified-opening.md#one-machine). The trace confirmed that, with another cause than competition for cores:
a garbage collection stops every thread, and has to wait for the starved ones. Gateways paused for 9, 25, 27 and 114 ms during large rounds, against at most 4 in the split layout.
The gateways' releases were never late: 18 to 21 ms under every policy.

The new rule measures starvation itself. A task whose thread has waited for too long takes one thread out of use, and any other task returns one.
Delivery as median / p90, and receipts as p90 / p99 of the bids sent during the opening:

| Threads | Split, 500 bids, 50 rounds | Split, 8,000 bids, 5 rounds | Its receipts | Shared, 8,000 bids, 5 rounds | Its receipts |
|---|---|---|---|---|---|
| Low priority, limited by CPU time | 45 / 59 | 285 / 328 | 46 / 58 | 273 / 314 | 108 / 155 |
| Low priority, all | 33 / 40 | 198 / 212 | 52 / 64 | 269 / 282 | 103 / 167 |
| Normal priority, all | 32 / 37 | 196 / 207 | 51 / 66 | 238 / 259 | 160 / 216 |
| **Low priority, limited by starvation** | 36 / 40 | 188 / 220 | 55 / 67 | 251 / 275 | 81 / 113 |
| Normal priority, limited by starvation | 35 / 44 | 207 / 220 | 50 / 62 | 260 / 289 | 106 / 182 |

The chosen row has the best receipts on shared cores, and loses little on its own. These runs counted a wait of half the task's CPU time as starvation; the code allows all of it.
The cost: with cores of its own, a gateway's receipts during a large round take 9 ms longer. The case that the old rule was made for, 90,000 bids/s with openers, was not measured again.

Parts of 32 values instead of 64 took 2.5 ms off the third row's median.

A trace of single tasks showed two more losses. The client decoded the next round's points just as the key arrived; it now starts no such work for a third of a period after a trigger.
And the kernel often left two or three woken threads on one core for milliseconds. Waking each on a core of its own gained too little, and was not kept. Split, as median / p90 of 70 to 80 rounds:

| Neither | The client waits | And the gateways' threads are placed | And the client's |
|---|---|---|---|
| 32.6 / 37 | **30.2 / 35** | 29.1 / 35 | 28.7 / 34 |

A later run compared the code's rule with halving at a wait of three times the CPU time, and with no limit. Split, all three gave 31 / 35 or 36.
Shared, with six rounds of 8,000 bids each, their receipts were 78 / 101, 68 / 109 and 88 / 117. The first two still had one pause of 17 and 33 ms, so the rule makes pauses shorter and does not remove them.

## Failures

Split, with the faults of `venue-faults` and a paused follower, two of seven keypers failing, one run of 714 rounds: plaintexts at 31 / 68 / 125 as p50 / p99 / maximum.
With a gateway paused for 3 s, the slowest round took 44, so the scheduler moves its parts in time without any timeout. Six of the seven rounds above 70 fell into 1.5 s around the keypers' pause, and were slow in their pairings; the host withheld 48 CPU-seconds in this run.
Every bid got a receipt. One round had no anchor, when both leaders were paused.

## A closing round

Split, a round of 500,000 bids among small ones, with one encapsulation for each of 10,000 traders: it was anchored, and open after 466. The next rounds were open within 70 themselves, but waited for it, because
`OpenRounds` yields in order. From one second later the slowest took 23, and the release p99 of the run was 19. The client's tree was ready only 104 after the trigger, on four cores.

With a fresh encapsulation in each bid, one second needs 75 cores with AVX-512 for the pairings and 8 for the check, before any slack. That was not run.
A large round now decodes its points as soon as it is watched, because 32 periods of 100 ms are too short for that.

## A backlog of small rounds

`round stream` replayed 600 rounds of 30 bids, with AVX-512 on a busy machine. The client's CPU time was the limit, at 16.5 ms a round, of which the pairings are 3.

| Cost | Share before | Change |
|---|---|---|
| A reference pairing to confirm each task of 8 | 20% | One for the round, beside the tasks |
| The key and the signature, each with its own hash and pairing check | 21% | A gateway sends an old round's key only with its release, and concurrent rounds share one check |
| The anchor's signatures, from each of five gateways | 9% | Verified once |
| The other gateways' watches and signatures | 10%, estimated | One gateway is asked, unless the round is large, unanchored or late |
| Sums for a check that a small round never uses | 4% | Not computed |

Together they left 9.0 ms. The shares are from one profile, and the changes were not timed singly.

A gateway also held back every key of a backlog until its last round was released, to leave the cores to the keypers. With 6,000 rounds the first ones would then miss
[promise 8](../docs/promises.md), and release and opening could not overlap. That wait now ends 2 s after the backlog's start. Test: `releasedriver.TestKeysOfALongBacklogStopYieldingWithinTheOpeningDeadline`.

## Overload

Three gateways with one core each took 15,000 bids/s, about their capacity, and then 75,000 from four SDK clients, with reused encapsulations. Each bid was sent 150 to 550 ms before its trigger.

| | Acknowledged in 4 s of overload, thousands | Runs that broke a promise |
|---|---|---|
| Before | 0, 0 | 2 of 2. Rounds opened up to 8 s late, and no bid was acknowledged in the seconds afterwards |
| Late bids of a full batch are refused unchecked | 41, 0, and 26 at 90,000 bids/s | 1 of 3 |
| And the queue sheds after 25 ms instead of 100; not kept | 13 | 1 of 1 |
| Late bids, and the SDK shares a round's hashes | 22, 33, 41 | 0 of 3 |

The last row's gateways took 35, 59 and 60 thousand in 4 s before the overload, so the goal of 90% is missed. A gateway keeps 15% of its time idle, and a tenth of the bids are still too late.

The checks of late bids were my first guess, and only a part of the cause. The clients had 2,600 requests in flight, ten times their limit of batches.
By the code, each bid that is unanswered at its trigger makes one `GetInclusion` call, which costs far more than a refusal and so makes more bids late. [A later profile](bugs/lookup-flood-delays-openings.md) confirmed that.
A released client still makes these calls, and a gateway does not limit their rate.

### A later measurement

The same layout and rates, with 2,000 traders, on 32 otherwise idle virtual cores. Thousands of bids in 3 s, one run per row, and none broke a promise:

| Idle time that a gateway keeps | Acknowledged of 45 offered | Of 225 offered | Too late, of those 225 | Slowest opening, ms |
|---|---|---|---|---|
| 15% | 36 | 35 | 16 | 152 |
| 15% | 35 | 34 | 18 | 153 |
| 5%; not kept | 42 | 33 | 20 | 170 |

The overload thus holds 97% of what the same run took before it. But 15,000 bids/s were already above these gateways' capacity, and against the best figure, 42, it holds 81 to 83%.
In the overload, checks took 38% of a gateway's CPU time and all handlers 19%, of which the review of shed bids is 4. That bounds what a cheaper refusal can gain.

## Each command

Both versions' commands read released rounds from the same new devnet, with four keypers on the shared cores. One run each, in seconds, as c8ecc101 → now:

| Bids | `round open` | `round stream` with exports | `round audit` |
|---|---|---|---|
| 11 | 0.04 → 0.04 | 0.06 → 0.06 | 0.02 → 0.03 |
| 4,990 | 0.20 → 0.17 | 0.22 → 0.19 | 0.40 → 0.19 |
| 500,306 | 8.2 → 8.1 | 9.1 → 10.0 | 7.6 → 7.5 |

The large round took 6.2 s live. Its slower export was not traced.

## What was not changed

- **The client's CPU after the trigger.** `BenchmarkVerifiedRound` gives 12.9 µs a bid with AVX-512, without HTTP. Over a third of it is the check's multiplications, and a quarter decompression. No step has a cheap gain.
- **A gateway's CPU with one bid per request.** Five gateways took 3,000 bids/s on 2,000 connections without TLS, at about 650 µs a bid including the fixed cost. The profile is flat: system calls 19%,
  HTTP/2 outside the handlers 17% with its share of those, signatures and receipts 10%, growing the handlers' stacks 5%, points 3% and reading `/proc/stat` 2%. The goal of 250 µs needs another HTTP server.

Not measured: a backlog of 6,000 rounds, and the scenarios for four markets, the closing round and overload at their devnet scale.
`round stream --export-dir` saves one round after another, and took 39 ms for each small one on a busy machine, so it limits a replay.
