# A backlog with one core per keyper

## Problem

With one core per keyper, 600 missed keys took 1,624 to 2,017 ms against a target of 1,200, and 3,600 took 4,660, beyond promise 3. Two cores were more than twice as fast,
so not all of that was curve work.

## What a trace showed

Every node logged its messages and jobs. 43 keypers had a Zen 5 virtual machine of one core each, with an MTU of 1,500, and five gateways four cores. Stepping the clocks made the outage.

- Four members requested each round's shares, and every other node asked one member, which answered with a share. So a keyper sent nine shares per round where two are needed.
- The kernel and the network tunnel took nearly half of a machine's CPU time at 600 rounds, and a third at 3,600. The hosts withheld up to 0.6 s more.
- Two jobs shared the core. The returning keyper's combination, on which every signature waits, took 75 ms beside a verification and its incoming packets.
- On one machine, passes over all unfinished rounds were 15% of a keyper's profile at 3,600 rounds.
- The returning keyper ran 45 ms after its initialization, and had heard from all peers after 420. Its 104 handshakes were 60 ms of its profile, so the rest is probably their packets.

## Changes

One run each on those machines, two for the first figure, in ms from the start of the 43rd keyper to the last verified release at a client. Each row includes those above it.

| | 600 rounds | 3,600 rounds |
|---|---|---|
| 1fcd6a2 | 1,235, 1,146 | 5,130 |
| One member requests a round's shares, and passes are spaced by the backlog's size | 1,085 | 4,856 |
| One job per core | 1,007 | 3,852 |
| Blocks of eight rounds per combiner, and partial batches every 50 ms instead of 25 | 959 | 3,472 |

These machines were faster at 600 rounds than those of the problem statement, so the comparison is with the first row. Passes fell to 5% of the profile.
In the last row the median keyper sent 1,135 messages instead of 1,799, and its last signature share after 2.0 s. The slowest needed 3.3 s, at about 65 ms to verify 256 keys and 80 to sign them.

Three later changes were not timed on separate machines.

- **Keys are verified against the keyper's own key shares.** With the secret share x, a key K is right exactly if e(x·G, K) = e(public key, own share).
  The share is already in memory, so the round needs no hash: 16.0 ms for 256 keys instead of 26.6 (`BenchmarkVerifyKeys`). Only shares from the authenticated store are used, and
  a failure is checked again with hashes. Batches of 1,024 would save 14% more, but would hold up the only worker four times as long.
- DKG work checks for a backlog after its other pauses, not before them. One step of a dealing takes about 240 ms with 21 absent keypers.
- A response with schedule entries has their epoch once. With 20 s epochs, the 300 entries of ten minutes had each carried it.

The price of one requester is a stall of half a second if that member fails. With five silent combiners of 16, the model's backlog ends after 1.53 s instead of 1.45.
A member that reconnects is sent the known keys, which it used to get by asking.

## Roofline

A keyper must verify (60 µs), hash (58) and sign (60) each key, and combine two values for one round in 43 (25). That is 0.2 ms a round, or 0.7 s for an hour, on a Zen 5 core of its own.
The virtual machines' jobs took two to four times as long as that, because they share the core with the tunnel and the host. Connecting adds 0.4 s.
Using one connection for both directions would halve that, and was not built.

## Sixteen markets

`backlogbench -markets 16 -warm-up 3s`: 600 rounds without saved key shares, on one idle machine with 32 virtual cores and AVX2. Three alternating runs, in ms.

| | 66ef93b | dd64aa8 |
|---|---|---|
| One market: last release | 1,402, 1,363, 1,301 | 1,383, 1,195, 1,169 |
| The median keyper's CPU | 790, 780, 750 | 770, 680, 670 |
| The returning keyper's CPU | 940, 940, 860 | 880, 840, 810 |
| Sixteen markets: last release | 4,443, 3,643, 3,107 | 3,355, 2,387, 2,430 |
| The median keyper's CPU | 1,180, 1,050, 910 | 890, 710, 740 |
| The returning keyper's CPU | 1,820, 1,260, 1,130 | 1,270, 970, 970 |
| The median gateway's CPU | 880, 720, 610 | 620, 440, 450 |

Part of the difference was ours: each of the 80 gateways asked for every round, and got a share, the key and the release. A named market's gateway now gets only the release.
A keyper then needs 4 to 16% more than with one market, instead of 21 to 49%, and a gateway about the same. The remaining time is the shared machine's:
75 more gateways verify for 34 CPU-seconds, which is 1.1 s of its cores. On a machine of its own, the returning keyper would still have 150 more handshakes.

## Opening the bids

`scenarios/scale-backlog.toml` ran once with real processes on such a machine. All 2,995,668 acknowledged bids opened without a violation, the last after 41.7 s.
The cores were 97% busy throughout, and pairings were 91% of a gateway's profile. So that run found no wait, but cannot show the target of 12 s, which needs 48 cores with AVX-512.
