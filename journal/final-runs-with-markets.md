# Final runs with markets

[The manual](../docs/performance.md) has the figures. This page has the comparisons, and the runs that went wrong.

## c75aba3 on the same machines

One run each, not alternating, with 64 keypers and an MTU of 1,500. Times are ms.

| Links | c75aba3, open p50 / p99 | 6cdb4a1 |
|---|---|---|
| One site | 39 / 98 | 39 / 99 |
| with 10 openers | 33 / 77 | 34 / 68 |
| Four regions, 0.1% loss | 22,858 / 47,663; 12% acknowledged, 5 of 70 rounds anchored | 143 / 199 |

So one site gained nothing that one run can show. Between regions the eight slowest rounds all had 14,000 bids, and ten openers
took the p99 down to that of the release: the rest is pairings. In one site the slowest are those rounds and a few ordinary ones, whose cause was not traced.

The early call gains 33 ms at the median with openers, but only 8 without, and nothing in one site. It helps only where the pairings end before the signature arrives.

## Capacity

- The first run at 90,000 bids/s had seven generators. They fell 7 s behind, and 19% of the bids were too late or refused. Twelve kept up.
- A run of 30 s then had an acknowledgement p99 of 159, and that of ten minutes 146. Each gateway kept about 5 of 8 cores busy, tunnels included, and sent 64 to 78 MB/s.
  The tail was not profiled.
- The first run of four markets began seconds after their start, and each refused 37,000 to 77,000 bids. The second, on the same running network, refused none.
  A cold start is the guess; the refusals' times were not recorded.
- **A wrong guess about large rounds.** Each run's last large round took half the time of the earlier ones, which looked like the scheduler learning the openers' speeds.
  But the load also ended with that round. The runs cannot tell the two causes apart. Mock workers had given [170 and 430](large-rounds.md).

These runs are of 890cb20. Later commits changed the shedding and the window's shrinking, and the runs were not repeated.

## Sixteen markets

The keypers' CPU rose by about a quarter, but the release p99 at the client fourfold. That one machine verified every release sixteen times, and its own sends lagged
by 58 ms, so much of the rise is probably the client's. A client per market would show it. With one market's majority killed and its load left out, the other
fifteen had an open p99 of 185 against 300 before: no harm was visible, but the lighter load hides a small one.

## A run with the wrong set-up

`burst-before-cutoff` ran on the network with 1% loss, a margin of 400 ms and epochs of 25 s. All 155 rounds were anchored and the slowest opened after 176, but it
reported 85 `wrong_refusal`. The one that was printed was for a round beyond the schedule. The scenario assumes a margin of 200 ms and hourly epochs: with 400 its last bids aim at the next
auction, which so short a schedule does not reach. The corrected scenario therefore still has no clean run between regions.

## Left unfixed

`slow-links` [broke promise 8 by 38 ms](second-upgrade-check.md#the-late-opening-in-slow-links) while the long fault check was running on the same commit.
A shorter overdue limit would move the threshold, but might hold bids back under ordinary packet loss, and could not have been checked again.
Removing the cause needs a close that does not wait for bids which no majority holds yet.

## The published figures

These are from 6cdb4a1 unless stated, with the bids sealed on the client except under "Capacity". Latencies are p50 / p99.

### Opening rounds

`peak` for 320 rounds with 43 of 64 keypers and an MTU of 1,500. The four regions are 80 ms apart, and the client shares one with two gateways.
"Plaintext" is the [early call](../docs/reference/go-sdk.md#ahead-of-the-signature). The cutoff margin takes time from traders, so the p99 is also given from the cutoff.

| Links | Margin | Open | Plaintext | Open and plaintext p99 from the cutoff | Release p99 | Acknowledgement |
|---|---|---|---|---|---|---|
| One site, no loss | 200 | 39 / 99 | 39 / 99 | 299, 299 | 47 | 16 / 39 |
| with 10 openers | 200 | 34 / 68 | 34 / 68 | 268, 268 | 40 | 18 / 36 |
| Four regions, 0.1% loss | 200 | 143 / 199 | 135 / 199 | 399, 399 | 156 | 174 / 216 |
| with 10 openers | 200 | 139 / 145 | 106 / 134 | 345, 334 | 145 | 172 / 207 |
| Four regions, 1% loss | 400 | 143 / 239 | 136 / 239 | 639, 639 | 156 | 227 / 339 |

Every round was anchored. Between regions 0.6% of the bids were too late, and at 1% loss another 0.2% were refused.
[The journal](slow-links.md) has runs with 5% loss, capped links and hosts without BBR.

### Capacity

Commit 890cb20, in one site with an MTU of 60,000 and no loss. Each market has five gateways and seven openers, and expiry is running.
Separate machines [generate the load](../docs/reference/scenarios.md#a-running-network). Ranges are over the markets.

| Markets | Keypers | Bids/s | Per gateway core | Duration | Too late or refused | Acknowledgement p99 | Open p99 |
|---|---|---|---|---|---|---|---|
| 1 | 5 | 90,000 | 2,250 | 10 min | 0.02% | 146 | 273 |
| 2 | 64 | 150,000 | 1,875 | 40 s | 0.02% | 99 to 106 | 228 to 232 |
| 4 | 64 | 300,000 | 1,875 | 3 min | 0.02% | 90 to 110 | 206 to 216 |
| 4, seconds after the network's start | 64 | 300,000 | 1,875 | 3 min | 0.47% | 253 to 483 | 214 to 240 |

With one market the busiest gateway sent 1.12 times the mean. Large rounds had 28 openers:

| Bids in the round | While bids for the next such round arrive | The run's last round, without them |
|---|---|---|
| 300,000 | 400 and 415 | 203 |
| 980,000 | 1,542 | 617 |

### Many markets

`scenarios/scale-markets.toml` for two minutes, in one site with an MTU of 1,500 and no loss. The 80 gateways share 15 machines, and one
client machine loads and opens all markets.

| Markets sharing 5,000 bids/s | Release | Open | A keyper's CPU per round | The client's send lag, p99 |
|---|---|---|---|---|
| 1 | 29 / 39 | 42 / 51 | about 23 | 2 |
| 16 | 63 / 165 | 118 / 300 | about 29 | 58 |

### Faults

The time from the 43rd keyper's start to the last missed key and its proof, in one site with an MTU of 1,500 and without bids.
The outage is simulated by stepping every clock, and the schedule covers it.

| Missed rounds | One core per keyper: keys, proofs | Two cores: keys, proofs |
|---|---|---|
| 610 | 1,624 and 2,017; 2,032 and 2,406 | 758; 918 |
| 3,610 | 4,660; 6,034 | 1,913; 2,587 |

So give each keyper two cores: with one, an hour's backlog exceeds the 3 s of [promise 3](../docs/promises.md).

### One machine

`peak` with all 74 nodes on one 32-core machine with AVX2, over loopback. Each commit ran three times for a minute, alternating with
the one in the next row. These are the ranges.

| Commit | Open p50 | Open p99 | Release p99 | Acknowledgement p99 | CPU, s |
|---|---|---|---|---|---|
| 6cdb4a1 | 104 to 107 | 305 to 320 | 51 to 69 | 42 to 52 | 869 to 911 |
| c75aba3, the second version | 104 to 106 | 292 to 313 | 54 to 63 | 43 to 45 | 873 to 905 |
| 6cdb4a1 | 107 to 111 | 289 to 327 | 56 to 62 | 44 to 48 | 888 to 892 |
| a6d0151, [the baseline](baseline.md) | 311 to 335 | 857 to 1,407 | 166 to 195 | 271 to 353 | 1,822 to 1,825 |
