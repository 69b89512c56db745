# The final runs of the new bid path

The current figures are in [performance.md](../docs/performance.md). This page has what they leave out.

## Regions found what one site hid

The first run in four regions had an open p99 of 256 ms, worse than the first version's 227 ms, although one site had improved.
[opening-distance-and-backlog.md](opening-distance-and-backlog.md) has the change for distant gateways, after which it was 189 ms.
The full-size run in four regions should have come before any tuning in one site.

The release p99 there did not move: 153 ms against 151. In one site ten openers leave 22 ms between the release p99 and the
open p99. The four slowest rounds of that run were all rounds of 14,000 bids.

## Short runs overstate the rate

| Bids/s | Duration | Acknowledgement p99, ms |
|---|---|---|
| 100,000 | 25 s | 112 |
| 75,000 | 180 s | 106 |
| 65,000 | 90 s | 71 |
| 75,000 and 100,000, with openers | Aborted: the gateways shed load | |
| 50,000 | 10 min | 108 |

The first three rows are from earlier commits. In the aborted runs one gateway sent 80 to 95 MB/s, about what a machine's tunnel carries.
Faster links would show whether that is the only limit.

## Against a6d0151

`peak` on one shared 32-core machine, alternating, in ms. Other work ran beside the first runs, so the spread is wide.

| | a6d0151 | d1bddda |
|---|---|---|
| Open p50 | 397, 588, 319 | 129, 78, 70 |
| Open p99 | 1,400, 3,630, 943 | 276, 193, 162 |
| Release p99 | 292, 388, 222 | 113, 99, 70 |
| Acknowledgement p99 | 501, 2,073, 383 | 102, 59, 46 |

## Against the first version on one machine

The open p99 was 293, 284 and 497 ms, against 385, 299 and 311. The acknowledgement p50 rose from 5.6 to 8.3 ms, and the cause is not known.

`quorum-outage-extensions` had 628 violations at 8ff3355 on a contended host: late releases after a backlog of 3.7 s, and late `opened_at` values.
At 94742cc it had none, with a backlog of 2.66 s against the bound of 3 s. That is one run each, and little headroom.

## A halt that remains

Format 1 keeps bids in Pebble, without parity. A damaged small table hides the intact blocks of older tables under its keys, so damage
on every gateway before the migration can stall the repair although each block survives somewhere. The gateways discard nothing.
`TestUpgradeRepairsLatentDamageOnEveryGateway` was made less strict and did not cover this case. 43aba150 fixed the halt, and restored that test.
