# A backlog of 6,000 rounds

## Problem

Ten minutes without a threshold at a period of 100 ms leave 6,000 rounds. With 42 keypers waiting and two returning, the last release took 6.7 s from their start, against a goal of 3 s.
Five or six running keypers shared each machine of 6 virtual Zen 5 cores, of which the network tunnel took about one. **The goal is missed.**

## The limit

The signature on a release covers the key, so nothing of it can be prepared in the outage. Each of 43 keypers must verify the key, hash it and sign it.
In µs for a round, in batches of 256 on one Intel core with AVX-512:

| | Waiting keyper | Returning keyper without saved key shares |
|---|---|---|
| Key share: hash and sign | Saved in the outage | 178, divided among those that return |
| Parse and verify the key | 34 + 29 | The same, and 43 for a hash if another made the share |
| Hash the release: map, and clear the cofactor | 43 + 53 | The same |
| Sign | 82 | The same |
| A 44th of two combinations | 33 | The same |
| **On the critical path** | **274** | **385 with two returning** |
| Verify its own copy and attest it | About 90 | The same |

That is 1.6 CPU-seconds for a waiting keyper. Six of them on the 4.2 cores that the tunnel and the live rounds leave need 2.3 s, after 0.5 s for the start: a limit of 2.8 s, with no other cost and no core withheld.
With one spare keyper, the slowest machine sets the time.

## Results

One run each on those machines, with 10,000 bids/s. The keypers had run for 42 s, so the returning ones had saved only a small part of their key shares. In seconds at the client:

| | First | Half | Last | What held it up |
|---|---|---|---|---|
| e475ff4a | 0.59 | 4.64 | 6.74 | A stall of 2 s after round 1,024, and a second window after round 4,096 |
| Window of 8,192, divided work, fewer passes, affine sums | 2.36 | 5.62 | 6.27 | [The same stall](bugs/evicted-requests-in-a-long-backlog.md). The returning keypers computed all key shares before they signed |
| Without the stall, and signing between key shares | 1.11 | 5.11 | 6.49 | The host withheld 2 of one machine's 6 cores. Its six keypers had 2.2 cores of user time |

[Later runs](where-the-time-goes.md#the-ten-minute-outage) have the final code. The three above show no gain from end to end. In the last, the releases came without a long stall at the pace of that machine, and the machines that we looked at had less to do from 4.5 s or earlier.
CPU time is the steadier figure. With 7 keypers, two returning, and all nodes on five cores (`BenchmarkBacklog`, one run each):

| | Last release, s | A waiting keyper's CPU, s | A returning one's | Share requests of a keyper |
|---|---|---|---|---|
| a511500d | 13.9 | 5.5 | 6.5 | 26,161 |
| Now | 10.5 | 3.9 | 4.5 | 12,731 |
| Three keypers and two gateways of a511500d among current nodes | 26.0 | 8.6 | 9.4 | 20,368 |

The last row is a cost during an upgrade. Its likely cause is that older keypers drop the requests beyond their window of 4,096 rounds, which are repeated only after a stall. It was not traced.

With 22 keypers returning on one machine with 32 virtual cores, AVX2 and a contended host, e475ff4a took 28 s in one run. Its other two runs and all three of the new code were cut off 150 s after their start, without output. That case has no valid measurement.

## The changes

Only these were measured singly. "Model" is `releasetest` in virtual time, with 16 keypers, 2,500 rounds and costs about three times the real ones.

| Change | Gain by itself |
|---|---|
| Tables of a G2 sum scaled to one Z, so that additions are mixed | Combining: 736, 804, 707 to 689, 564, 561 µs; with AVX2 1,255, 1,478, 1,069 to 824, 858, 871. A batch verification: 31.6, 31.1, 28.8 to 26.3, 25.1, 27.0 |
| Returning keypers divide the key shares | Model, six returning: under 7,500 computed instead of 14,994. Separate machines, two returning: 0.38 CPU-seconds each instead of 0.71 |
| Only a threshold signs first | Model, six returning and one withholding its shares: 3.6 s instead of 4.6, together with the row above |
| The second rank takes over a round that is behind its neighbours | Model, one silent keyper: 5.5 s instead of 7.3 with two returning, and 3.9 instead of 5.6 with six. Without the silent one, about 5.0 |

Not timed singly: the window and the saved key shares of 8,192 rounds, own copies last and at the normal priority, jobs of up to 512 rounds, and fewer sweeps.
A suspect's shares are checked every 200 ms in a backlog, instead of in every round. A gateway no longer pauses its pairings for a backlog above 1,024 rounds, in whose first 2 s all workers had idled.

A key claim that outlived its key made a spare member take the round for released. The model showed that as 0.6 s at the end.

## Not built

| Option | Computed gain |
|---|---|
| The combiner sends the hash, and each keyper checks it | A subgroup check and two sums cost 52 µs, as much as clearing the cofactor. Random buckets would save about 65 of 274 µs, but only in batches of 1,024 |
| Combine the 42 waiting shares in the outage | The coefficients depend on who returns, so it takes 22 partial sums a round. It saves 15 µs |
| Sign without clearing the cofactor | It leaks the secret modulo the cofactor's small factors |
| Sign an unverified key | A liar would get two different shares for one round |
| A ladder without blinding | About 25 µs, for a weaker defence against side channels |

## What stands in the way

Signing, with its hash, was 1.0 to 1.2 CPU-seconds of a keyper's profile in the last run, verifying 0.8 to 0.9 with its own copies, the machine's passes 0.4 to 0.5, and combining 0.2 to 0.4.
The passes are the largest part that is not arithmetic; a list of changed rounds could remove most of it. Beyond that, 3 s needs more than one unshared core for each keyper, or more spare keypers.
The check of promise 3 therefore keeps 1 s for each 600 rounds. Ten minutes at the default period have the plain 3 s.
