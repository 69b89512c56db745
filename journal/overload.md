# Shedding load, and limits on bytes

## Problem

At three times its capacity a small network acknowledged 62,000 of 540,000 bids, left 267,000 outcomes unknown and opened no
round for 20 s. The only bound was memory, every bid got its expensive checks, and a failed call told the client nothing.

## The queue

Bids wait, unchecked, in one flow per (trader, client address), and flows take turns. The address is in the key because the
signature is not checked yet; identities that are not enrolled share one flow. Once the queue has not been empty for a second,
a bid that has waited 200 ms is refused. A fixed timeout alone would also refuse a burst that the gateway can finish.

The refusal is a kind of `RATE_LIMITED`. A new reason would have reached existing SDKs as "unspecified", which no program retries.

## What tells a gateway that it is at capacity

Pairings run at a low priority, so admission alone would take the cores and rounds would stop opening. Measured on separate
machines: three 2-core gateways, 4 keypers, 20 s of open-loop load, one run each.

| Throttle | Offered, bids/s | Acknowledged, bids/s | Unknown outcomes | Slowest open |
|---|---|---|---|---|
| Checks get a fixed 20% of the cores' time | 7,000 | 4,200 | 4,079 | 112 ms |
| | 36,000 | 4,800 | 18,047 | 134 ms |
| That limit applies only while the cores are under 15% idle | 7,000 | 6,950 | 0 | 227 ms |
| | 13,000 | 10,800 | 0 | 337 ms |
| | 36,000 | 12,300 | 294 | 345 ms |

The fixed share was a wrong guess: it refused bids while half of the cores were idle, because a check's wall time was about
three times its CPU time there. The second series also has the segment store, so the two are not a clean comparison.

The unknown outcomes came from the SDK: a hedge after 150 ms, then an overload refusal that says nothing about the other copy.
It now stops hedging while gateways shed, and resubmits in that one case until the verdict is definite.

Considered and not built: throttling by the age of the pairing backlog. One legal round of a million bids, or the backlog of
an outage, would then refuse all bids.

## Just above capacity

A gateway took fewer bids just above its capacity than far above it. It switched between no limit, where small batches waste its time, and 20%, where it idled.
Three gateways pinned to one core each, on separate machines from the client; 1,000 traders with reused encapsulations; 10 s per load, one run per row.

| Acknowledged of so many bids/s offered | 12,600 | 15,000 | 18,000 | 25,200 |
|---|---|---|---|---|
| With the [admission window](slow-links.md) | 11,300 | | | 15,400 |
| + a share that falls with the lack of idle time, and batches 25 ms apart meanwhile (measured together) | All | 13,300 | 13,300 | 15,500 |
| + the SDK spaces requests by 15 ms while bids are shed, on a later commit | All | All | 17,000 | 19,000 |
| On other machines: c75aba3 | All | 14,700 | 16,600 | 11,500 |
| On those: all changes | All | All | All | 20,900 |

The third row also holds 15,000 without shedding, where its change does nothing, so part of its gain is noise or other commits. Its lowest goodput above capacity
is 89.6% of its best. The last row has only one load above capacity.

### Two attempts without a firm gain

Three gateways on one core each of one machine, and the client on another. Thousands of bids acknowledged per second, one run per row.
A host's speed drifts within a run, so the last three rows interleave the loads in steps of 4 s. The other rows raise the load every 10 s.

| Offered | 19 | 22 | 26 | 32 | 42 | Lowest over best, from 22 on |
|---|---|---|---|---|---|---|
| Unchanged | All | 20.6 | 21.5 | 19.7 | 19.2 | 89% |
| A: in an overload the SDK leaves out no slow gateway | 17.7 | 19.3 | 17.3 | 18.3 | 17.7 | 90% |
| B: refusals lower the idle share to as little as 5% (74e4b14) | 17.6 | 19.8 | 22.5 | 24.9 | 22.8 | 79% |
| A and B | 18.1 | 19.9 | 20.6 | 20.0 | 19.5 | 95% |
| A and B | 18.3 | 19.7 | 19.4 | 19.5 | 18.9 | 96% |
| Interleaved, B | | 19.6 | 20.0 | 20.0 | 19.8 | 98% |
| Interleaved, unchanged | | 19.7 | 20.4 | 20.8 | 20.4 | 95% |
| Interleaved, unchanged | | 18.2 | 19.9 | 20.6 | 18.9 | 88% |

With the client on the gateways' machine, the unchanged code gave 82% twice. The spread between runs exceeds either change's gain, so neither was kept, and 90% is not shown.
B is the one to measure again. A profile found no single large cost of a refusal: the review of shed bids took about 3% of the samples.

## Bytes

One trader at the default rate stored 850 GB a day. A byte rate of 1 KiB per bid leaves 88 GB a day with five gateways, which
still fills a small disk. So below 32 GiB free the rate follows the free space, and a trader approaches the full disk
exponentially instead of reaching it. Applying that formula always would hold a trader on a half-full laptop to 20 bids a second.

A trader's share of a round is counted at each gateway, not in the log, which would need a write per trader and entry.
