# The timeline of a live round

## Problem

The open p99 was 99 ms in one site, 68 with ten openers, 199 across regions and 239 at 1% loss. Nobody had followed a round through all its processes.

A throwaway build recorded each step, and the wall and CPU time of each task of pairings. It ran on separate Zen 5 virtual machines with an MTU of 1,500,
whose clocks agree within about 1 ms. Gateways, openers and the client had 8 cores. Unless stated, another machine sent the bids.
Variants alternated every four rounds within one run. Those runs had five keypers, 6,500 bids/s and 14,000 bids in every fourth round.
**Each comparison is one short run**, so the counts of rounds are given. Times are ms.

## Timeline

Medians after the trigger time, for `peak` with 64 one-core keypers in one site. The second run came later, and has both variants of two experiments below.
Its gateways combined shares on four goroutines, which was later removed as within the noise.

| Step | No openers, 126 rounds | 10 openers, 86 rounds | Limit of the step |
|---|---|---|---|
| 43 keypers have the trigger | 3.9 | | One trip, 1 |
| The first gateway has the key | 7.7 | | One trip and a combination |
| The client has it | 11.9 | 10.5 | One trip. It follows the 64 copies for the keypers |
| The client has verified it | 13.4 | 11.8 | One pairing, 0.7 |
| An opener can start | | 15.4 | One trip and the lines, 1.5 |
| The client has verified the release | 25.8 | 23.7 | |
| The last of 4,000 bids | 33.8 | 29 | Pairings: 10 and 4 from the key |
| The last of 14,000 bids | 65.7 | 43 | Pairings: 34 and 14 from the key |

The pairings dominate. A key takes 74 µs on a quiet core, but about 120 µs of CPU time on these hosts with all cores busy. Without openers, the 58 ms
from the first key to the last of 14,000 bids are about 34 of pairings, 10 of intake and tunnels on the same cores, 3 of duplicates, 5 of cores
that idle between or after tasks, and 6 of starting and of the last answer's trip. Decryption adds 0.4.
Points were already decoded and checked before the trigger.

## Kept

| What the traces showed | Change | Its own gain |
|---|---|---|
| The client sends its requests concurrently, so workers took them in any order. Large parts came last, and the scheduler moved parts that were in progress | Requests carry a sequence number | In the simulation below, p90 of the large rounds: 63 to 55 in one site, 37 to 30 with openers |
| Across regions, all other work ended at about 157, and a lost answer was requested again only at 162 to 180. Each later answer had reset its worker's lateness | A distant gateway's part moves once three later answers have passed it, or a near worker is idle. A move to a distant gateway counts both ways | At 1% loss, large rounds: median 175 to 162 (10 and 9 rounds). The slowest did not improve, 177 and 183. Simulated p90 from the key: 95 to 82 for the first rule alone, and to 89 for the second |
| Between the gateway's key and the client's verified one, both computed lines, and the client then hashed and paired twice | The gateway sends first. The client prepares one pairing at the close, and does the same for the signature | 4.6 to 3.3 (15 rounds each). The release came 2 earlier |
| AES-GCM's garbage started a collection in the client's large rounds, which stopped its threads for 2 to 5 | An imminent collection runs at the close | Large rounds with a collection: 14 of 16, and then 0 of 39 |
| A key allocated 3.5 KB, and HKDF was a large part | Our own HKDF on the stack (6907acb), and no map: 0.6 KB with the next row | None measured, which does not justify a primitive of our own. `crypto/hkdf` is back, at 2.9 KB a key |
| Scalar inversions were 8% of a key | The 16 pairings of a task share them | 74.3 to 70.7 µs at best, 100 to 97 at the median. Tasks are no longer than before, unlike in [the first attempt](pairing-tuning.md#building-the-last-two-ideas) |
| In a busy client, the last decryption waited up to 22 on a thread of low priority | Small parts are decrypted at normal priority | Last key to delivery, p90: 4.1 to 1.3 (17 and 15 rounds) |

The first, third and fourth together took the median large round from 65 to 62 in one site (5 rounds each), and from 175 to 168 at 0.1% loss (12 each).

**The load generator was part of the earlier figures.** It seals 5,000 bids/s at normal priority, which no exchange does. On the same running network,
the open p50 / p99 was 34 / 68 with the bids sent by another machine (140 rounds), and 37 / 83 with them sent by the client (110 rounds).

## Tried and dropped

| Idea | Result |
|---|---|
| Niceness 0, `SCHED_IDLE`, pinned threads, seven threads, a time slice of 0.3 ms | Within the noise. The short slice gained 8 in a first run of three rounds, and 2 and -1 in two longer ones |
| The gateway delays the keypers' copies of the key by 0.6 | The client has the key 2 earlier and the release 1.5 later. The last bid does not move |
| Parts of at least 128 keys | Within the noise |
| Go 1.27 | The same kernel speed |

The simulation drove the real scheduler with the traces' speeds, stalls and jitter. In one site none of these gained more than about 1 in a large round: other part sizes,
gains and look-aheads; no rotation; counting moved parts in a worker's queue; duplicates by any idle worker; duplicates that wait at the workers from before the trigger.
Counting lateness once instead of twice made lost answers wait for their retransmission.

Counted on paper: the Weil pairing needs no hard final exponentiation, and its lines of U could be computed before the trigger. But it has four streams of
lines. Even with merged lines it would save about a quarter after the trigger, for twice the total work and 28 KB per bid.

## What remains

- **With ten openers the p99 was 46** in 100 rounds, against a target of 45. They start at 15, the pairings need 14, and the slowest of fifteen workers ends about 8 after the median one.
- **Across regions the plaintext median is 118 to 122**, against 110. The key exists at 83, and only two gateways and the client are near. With nothing else on their
  24 cores, 4,000 keys at 130 µs would end at 108. Openers add the missing cores.

## Large rounds

With 28 openers and beside intake, 300,000 bids opened in 191 and 202, and in 226 as a client's first round. So neither intake nor missing speed estimates explain the earlier 400.
In a round of 986,000 the last key arrived at 578 and the last plaintext at 1,059. Three quarters of the decryption time was allocation: `tuvalo-bench` let 1.3 GB of AES-GCM garbage grow its
heap, and these machines are slow to touch a new page. It now collects as the CLI does when it sends no bids itself. The CLI's last plaintext had followed its last key by 12 and 44.
That round was not repeated on separate machines. A Go program with the default `GOGC` can still meet this in its first such round.

The CLI now formats chunks of bids on several cores while it writes earlier ones, and enlarges its pipe. Trigger time to the last byte of JSON,
with [mock workers](large-rounds.md), alternately on an idle machine:

| Bids | Last plaintext | Before | After |
|---|---|---|---|
| 300,000 | 148 to 186 | 519, 440, 443 | 270, 279, 310 |
| 1,000,000 | 419 to 492 | 1,384, 1,264, 1,317 | 1,032, 824, 846 |

The larger pipe is needed: in four alternating runs on a busy machine, printing 300,000 bids took 237 to 367 without it and 113 to 183 with it.
The remainder is 730 MB through a pipe at 1.8 GB/s. Only printing before the round is complete could hide it, and the SDK delivers whole rounds.
