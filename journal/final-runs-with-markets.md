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
