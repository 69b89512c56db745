# The client in a closing round, and with few cores

## Problem

`venue-close` opens 502,000 bids among ten rounds a second. On separate machines (five gateways, three openers and the client, with 8 cores each) it took 1,971 ms at e475ff4a, and the goal was 1 s.
The workers had finished after 1.25 s. The client went on alone, on 5 of its cores, and its memory grew by 250 MiB.

## The limit

At 120 µs a pairing, all 72 cores would need 0.84 s. They are not free: of a gateway's 8 cores, the intake of 20,000 bids/s and the network tunnel take 2.3, and the client's checks and its tunnel take 5.
That leaves about 55 cores. At the 90 µs that an opener now needs, the round and the 20,000 bids behind it take 0.85 s after the key, or 0.87 s.

## Method

`BenchmarkClosingRound` has mock workers that order their requests as real ones do. The figures below come from a copy at half the size: 251,000 bids, an SDK client on 4 cores of a busy Intel machine,
and workers at half the speed. Other work on that machine moved CPU times by a third, so small gains show only in the counts.

## Changes

The cheaper check and the cheaper decoding gave most of the gain, and have their own pages. These are the rest, each against the commit before it.

| Change | Before | After |
|---|---|---|
| The values and the result are allocated and written before the trigger | 103 and 108 MiB of page faults after it | 30 and 48; later runs had 1 to 129, which depends on the garbage of AES-GCM |
| The client's own pairings go behind the checks of all rounds | Each round behind the large one added about 15 ms, and the twelfth was still late | They are open when the large one is delivered |
| A Go program with 2 cores has two threads, not one | At 20,000 bids/s, 3.5 s late after 12 s | p50 52 ms, maximum 97 |

**Memory.** Connect's decoder cannot know the part of an answer, so it takes a buffer from a pool, and the part puts its reserved one there in exchange. That needs no copy and no lock between two answers to one part.
The result is one array, so the round keeps one that is 6 to 25% larger than its present size. On separate machines the client now grows by 57 MiB after the trigger.

Touching a ballast and collecting it just before the trigger would have covered every allocation. It was not built: a collection does not fit into the cutoff margin, and a ballast that grows in pieces leaves no room for one large array.

**Own pairings.** The client takes a part only while no check waits for a thread, and its pairings yield to every check. So they use only time that is left over.
Before, they went ahead of the later rounds' checks, which nobody else can do. Rounds of 7,000 bids without openers took 58 ms with the rule and 58 to 59 without.

In a backlog that rule is not enough, because half of the client's work is outside the pool, and the queue is often empty on busy cores. Own pairings still took up to 6% of the CPU time here, and 13% on separate machines.
So a backlog also measures the threads' time in checks. A presumed delay of 100 ms for the client was an alternative. It cost nothing beside slow workers, but was not kept beside that rule.

## Result

| Trigger to plaintext, ms | e475ff4a | With all changes |
|---|---|---|
| Separate machines, one run each | 1,971 | 1,177 at 736ed109, and 1,075 at cfe7baa9 |
| The slowest round in the 10 s before it | 96 | 31 |
| The mocks, whose workers need 760 | 1,078, 1,303, 1,195 | 818, 785, 837 |
| The mocks with AVX2, 90,000 bids | 572 | 557 |
| `OpenAuction`, 20,000 bids, with real nodes on the client's 6 cores | 669 to 905 in six runs | 635 to 1,033 |

The auction takes the same path from its lock on, 10 s ahead. That run was bound by pairings on shared cores, and its noise hides any gain. No larger auction was timed.

## A client that lacks CPU time

I expected its own pairings to be the cause. They were under 0.1% of the values. The work that only the client can do took 87 µs a bid, or 1.7 cores at 20,000 bids/s, so any loss of CPU time made the queue grow.
The openers were idle because that load needs only 0.3 cores of each worker. The work now takes 30 to 40 µs. Ten rounds a second with 2,000 bids each, as p50 / maximum in ms:

| Cores | e475ff4a | After |
|---|---|---|
| 2, a Go program | 972 / 1,927 and 1,369 / 3,192, still growing | 33 / 65 and 28 / 48; 31 / 55 with AVX2 |
| 2, with `ReserveCores` | 46 / 67 | 33 / 60 |
| 2, but the process counts 8 | 79 / 126 and 193 / 328 | 44 / 83 and 29 / 48 |
| 5, of which more urgent processes spin on 3 | 39 / 75 | 33 / 59 |
| 1 | | 45 / 76 |

A cgroup quota was not measured. Go sets `GOMAXPROCS` from it, which gives the threads of the first two rows.

Of a steady round's CPU time on 2 cores, the points took 39%, the values and the decryption 25%, the end of the check 9%, the requests 9% and the key and the release 3%.

## Two regressions

- Reserving the result stopped the whole client for 0.5 s, twice per large round. No signal preempts `clear`, so a garbage collection waited for the last page fault. It now yields after each 256 KiB.
  The mocks did not show it, because a page fault is far cheaper on their machine.
- [An opener forgot the large round](bugs/opener-forgets-a-waiting-round.md).

## What stands in the way

The workers' cores. They are busy until the last 0.1 s sample before the delivery, and the bytes that the client receives show no duplicate values. In the last run one gateway lost 2 cores to its host, and each idled 0.8, against 0.5 at the openers.

One run changed the gateways' [thread limit](frequent-rounds.md#a-gateways-threads) every 100 ms. Cores per gateway, as the mean of 20 samples:

| A thread is taken out of use | Pairing | Idle |
|---|---|---|
| If it has waited for as long as it has run (kept) | 4.7 | 0.69 |
| If it has waited four times as long | 4.6 | 0.50 |
| Never | 5.1 | 0.39 |
| Never, and each returns to its own core | 4.85 | 0.18 |

That is at most 4% of the round, and the limit protects the receipts on shared cores. A fourth opener would add 15%.

## A trap in benchmarks

On this Intel processor, a loop of SHA-256 became 100 times slower after Go 1.26 had preempted it by a signal, and `GODEBUG=asyncpreemptoff=1` prevented that.
The runtime restores the vector registers without a `VZEROUPPER`. The Merkle tree of 502,000 bids does not suffer from it.
