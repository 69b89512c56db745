# Opening on cores that the whole network shares

## Problem

With all 74 nodes and the client on one machine, `peak` had an open p99 of 387 to 421 ms, against 638 to 680 at c8ecc101. The goal was half.
Its release p99 had risen from 43–60 to 91–101, and its receipt p99 from 74–77 to 90–100.

## Method

32 virtual Zen 3 cores, with the AVX2 kernel. The load was 5,000 bids/s, with a round of 14,000 every 4 s. `perf record` sampled every process,
and temporary timestamps marked the release's stages and each garbage collection. Policies took turns from one large round to the next.
In 7 of 21 runs with policies the host withheld over 200 CPU-seconds, and those decided nothing. Times are ms.

## Where a large round goes

CPU time between the trigger and the delivery, divided by 32 cores, so that a column adds up to the round. Means of one quiet run each:

| | c8ecc101 | 43d4bbc2 | The same, the client alone |
|---|---|---|---|
| The kernel in the client | 158 | 82 | 149 |
| The kernel in the gateways | 4 | 96 | 2 |
| The rest of the client's process, of which about 30 seal the next bids | 59 | 49 | 52 |
| The gateways' intake | 50 | 39 | 32 |
| Keypers | 54 | 40 | 42 |
| Registry | 24 | 5 | 8 |
| Idle | 88 | 33 | 56 |
| **The round** | 437 | 345 | 341 |

So pairings last for 96% of a round, but take only half of the machine. Client and gateways together computed 118 to 122% of the values.
Three quarters of the keypers' time is the operating system's and the Go runtime's.

## The longer tails

Receipts are those of the bids sent in the 300 ms after a large round's trigger.

| Who pairs | Receipt p50 / p90, in each of three runs | Releases of the six large rounds | Gateways' pauses above 4 ms |
|---|---|---|---|
| Client and gateways | 45 / 77, 55 / 230, 55 / 86 | 24 to 61 | 25, 66 |
| The client | 35 / 53, 28 / 51, 36 / 61 | 21 to 50 | One of 8, in either process |
| Both, the gateways at `SCHED_IDLE`; they got 12 to 17% | 34 / 57, 28 / 65, 35 / 72 | 20 to 31 | None |
| Both, the gateways at normal priority | 58 / 97, 65 / 111, 77 / 160 | 28 to 82 | 16 |
| c8ecc101, with twelve rounds | 41 / 68, 40 / 52, 39 / 54 | 21 to 42 | Not recorded |

There are two causes, and both need the gateways to do much of the work.

- **Every hop waits for a core.** The gateways had the key after 7 to 9 under every policy. With their 60 threads running, the key reached 43 keypers after 15 to 24 instead of 13 to 14,
  and the median keyper had the release after 43 to 54 instead of 29 to 32. A core that runs a thread of niceness 10 does not count as idle when Linux places a woken thread.
- **A garbage collection waits for starved threads.** The pause of 66 is the run with a p90 of 230. Others lasted up to 113.

The gateways got two thirds of the work although the client's threads have nine times their weight. The client did not keep its threads busy, for two reasons:

- The scheduler moved a part to it only 5 ms before it would run out. That is about 160 values, and 32 threads need 512. Its measured speed then confirmed its small share.
- Even alone it left 15 to 19% of the machine idle. Presumably Linux stacks two pairing threads on one core, sends the short tasks of the nodes to the freed core, and then finds that core too busy to pull a thread.
  The evidence is that the idle time falls to a third once each thread returns to a core of its own.

## Options

The last two quiet runs, one round each. "Lead" moves a part up to a third of the remaining time ahead. "Return" moves each of the client's threads to its own core between two tasks, without pinning it.
The unchanged code had each run's last round, when no more bids are sealed, which is worth about 50. In six other rounds it took 354 to 495, with a median of 391.

| | Open | Release | Receipt p50 / p75 | Values by client, gateways in % | Idle |
|---|---|---|---|---|---|
| Unchanged, without sealing | 344, 335 | 26, 27 | 33 / 43, 39 / 49 | 35, 84 and 69, 39 | 36, 32 |
| Lead | 378, 436 | 28, 54 | 48 / 65, 44 / 58 | 50, 66 and 57, 58 | 41, 53 |
| **Lead and return** | 342, 358 | 29, 42 | 38 / 44, 41 / 50 | 100, 7 and 100, 8 | 22, 16 |
| Those, and a time slice of 30 ms for the client | 344, 382 | 31, 27 | 39 / 50, 44 / 57 | 86, 23 and 92, 22 | 30, 30 |
| Those two, and two threads per gateway | 353, 350 | 34, 27 | 47 / 55, 38 / 50 | 100, 5 twice | 19, 19 |
| Lead, and a gateway regains a thread only every 50 ms | 397, 423 | 32, 36 | 45 / 60, 46 / 69 | 95, 18 and 81, 26 | 55, 81 |

The lead alone gains nothing. The return alone was not measured. Together they starve the gateways, whose [limit](frequent-rounds.md#a-gateways-threads) then takes their threads out of use.
No setting and no detection of a shared machine is needed. Pauses of 60 and 67 remained, so a gateway now collects at the close of a large round if a collection is near, as the client already did.

| Rejected | Why |
|---|---|
| Gateways at `SCHED_IDLE` | Beside a busy neighbour such a thread runs once a second, by its weight, and a collection would wait that long |
| The client at niceness 10 | The best receipts, 21 / 32 as p50 / p90 when it works alone. But it [starves beside a DKG](bugs/starved-pairings.md) |
| Time slices of 0.3 ms for the nodes | Receipts 39 / 87, against 44 / 88 |
| Pinned threads | Measured only on a busy host. A real-time thread on one core would hold a task for ever |
| No part moves | About 15 faster, but a stalled gateway would hold the round |

## Result

The same load, alternating with 43d4bbc2, three runs of seven large rounds each. The new version also has the cheaper check and squaring below.

| | Open | Median of the small rounds | Slowest release | Receipt p50 / p99 during a large round | Gateways' pauses | Values by client, gateways in % | Idle |
|---|---|---|---|---|---|---|---|
| Before | 363–480, 352–473, 370–403 | 110, 93, 91 | 72, 55, 54 | 54 / 163, 45 / 266, 44 / 120 | 46, 85, 69 | 56–65, 49–60 | 34 to 42 |
| After | 336–355, 308–351, 320–345 | 83, 82, 85 | 40, 44, 77 | 45 / 83, 41 / 88, 45 / 95 | None above 8 | 92–97, 11–15 | 12 to 14 |

Of the 335 that remain, the kernel takes 166, the rest of the client's process 59, the keypers 46, the gateways' intake 37 and idle time 13.

In three alternating runs of `peak` on 32 Zen 3 cores, the open p99 was 292, 296 and 372 ms at f667698c, and 532, 468 and 594 at c8ecc101. The release p99 was 59, 74 and 94 against 37, 50 and 48. By the medians its open p99 is 56% of c8ecc101's, so the goal of half is missed, at about [the floor](#the-floor).
Its receipt p99 is below c8ecc101's in the two quiet runs. An earlier series at 1412db80 met a busy host:

| | Open p99 | Release p99 | Receipt p99 | CPU-seconds withheld |
|---|---|---|---|---|
| 1412db80 | 421, 362, 328 | 126, 97, 88 | 138, 109, 75 | 216, 101, 23 |
| c8ecc101 | 523, 1,626, 966 | 55, 339, 91 | 79, 247, 115 | 23, 562, 327 |

## A third cause of late releases

**This one is not fixed.** `peak` still had single releases of 60 to 90, in small rounds, which the first traces had not covered. Six further runs of 27 rounds had seven above 55:

| Bids | The first gateway has the release | The client has received it | `WatchReleases` yields it |
|---|---|---|---|
| The median round | 18 to 23 | 21 to 28 | 25 to 35 |
| 3,795 | 26 | 38 | 89 |
| 4,002 | 20 | 25 | 80 |
| 4,002 | 18 | 24 | 70 |
| 3,500 | 23 | 29 | 63 |
| 2,724 | 20 | 20 | 60 |
| 4,058 | 20 | 55 | 58 |
| 1,008 | 20 | 27 | 57 |

So the network is on time. In all but one, verifying the release took 30 to 55 instead of about 6, on one goroutine. Only the last of them was near a garbage collection.
That process also runs 32 pairing threads and the load generator. A later trace showed that it waits for a core.

In three runs of `peak`, a verification took 2 to 4 of CPU time, and the slow ones spent 20 to 38 in the kernel's run queue, with no garbage collection. Two remedies took turns with the unchanged code, for 60 rounds each.
Neither removed the wait, so neither was kept. The slowest release of each run, with the verification locked to its thread for the measurement:

| Unchanged | As the most urgent task of the pairing pool | The pool's threads yield between two tasks |
|---|---|---|
| 56, 46, 59 | 40, 45, 54 | 87, 54, 57 |

Even a thread of the pool waited for 25, so the order of the client's own work is not the cause. Presumably the nodes' threads hold that core; which ones was not traced.
With the three mixed, the release p99 was 88, 54 and 60, against 77, 71 and 76 in the alternating runs of e475ff4a. The open p99 was 299, 264 and 276 against 370, 326 and 319.

## The floor

14,000 pairings take 150 of the machine, at 340 µs each with all cores busy. The key takes 9, the keypers' release about 20 and the check about 15.
Intake, confirmations and the load generator take about 30% of every millisecond. So the floor is about (150 + 9 + 20 + 15) / 0.7, or 280, and 230 without the generator's sealing.

The kernel is bound by its instruction count. These were counted on paper, in products and reductions of Fp, against the present 10,400 and 5,050:

| Idea | Result |
|---|---|
| Work on `U` before the trigger | A scalar multiple [shortens no loop](pairing-kernel-choice.md#roofline). `1/y` and `x/y` are under 1% |
| The β Weil pairing, which needs only the easy part of the final exponentiation | 9,400 and 3,750, or 16% fewer instructions after the trigger. But it needs the lines of `U` and `x·U`: 17 kB per bid, and more work before the trigger than it saves |
| Cyclotomic squaring by Toom's method, from squarings | The interpolation of double-width values costs what the squarings save |
| Reducing a line's coefficients from shifted copies of `1/y` | 1.4% with AVX2 |
| Tables per round for sealing, multiplied in lanes | About half of the generator's time, so 5% here and nothing for an exchange. It would be new code on secrets |

None of those was built. A cyclotomic squaring from three squares in Fp2 was. It has 12 products for 14, and 6.5% fewer instructions with AVX2.
With a copy of the reduction for each shape of sum, a pairing was 11% slower, presumably because the loop no longer fits the cache of decoded instructions.
With one shared reduction it gains a little, [as before](pairing-avx2.md#each-changes-own-gain), so the float kernels now have it. `avx512` would need 9% more instructions, and keeps its formula.

| µs per pairing on a busy Zen 5, minimum / median of 450 alternating samples | Before | After |
|---|---|---|
| `avx2` | 160 / 220 | 157 / 213 |
| `avx512-float` | 83 / 119 | 84 / 116 |
| `avx512`, unchanged | 67 / 99 | 67 / 99 |

## The check's multiplications

With openers the client's check is the bottleneck. A value is `(b + w³) / (b − w³)`, so a bucket can hold just the numerators, up to a factor in Fp6.
A multiplication then takes two products in Fp6 instead of three, and Toom's method may be used: 30 products in Fp for 54. Half as many elements are converted to limbs.

| `AddValues` with decompression, µs per value on a busy Zen 5, minimum / median of eight | Before | After |
|---|---|---|
| `avx512` | 9.1 / 9.4 | 6.9 / 7.8 |
| `avx512-float` | 10.0 / 10.6 | 7.4 / 8.0 |
| `avx2` | 12.5 / 14.9 | 9.7 / 11.4 |

Decompression is now as large as the multiplications.

## The export of a large round

`round stream --export-dir` had become [0.9 s slower](frequent-rounds.md#each-command) for 500,000 bids. One thread encrypted, hashed and encoded every bid, and now also verifies and formats its time of receipt.
Eight tasks now encode, and the file has the same bytes. Seconds that the export adds for 102,304 bids, on three busy cores and in memory:

| c8ecc101 | Before | After |
|---|---|---|
| 0.33, 0.32, 0.26 | 0.42, 0.44, 0.36 | 0.17, 0.19, 0.31 |

That explains 0.5 s of the 0.9, which came from a single run.
