# Checking promise 8 and the cutoff

## A collapse passed the check

On lossy links rounds opened up to 75 s late, and `tuvalo-bench` reported no violation: it bounded only releases. The promise allows
3 s plus a round's "own pairings and bytes", which the check takes as 100 µs per bid and 100 Mbit/s.

| Rule for consecutive rounds | Outcome |
|---|---|
| Each round gets its allowance after the previous one opened | Rejected: a network that falls 2 s further behind with every round passes |
| Allowances always add up | Rejected: above 10,000 bids/s they grow faster than time, so the check cannot fail |
| No allowance adds up | Rejected: a ten-minute backlog cannot open in 3 s |
| They add up only from an outage until the stream has caught up | Chosen |

Three gateways at c75aba3, with 300 bids/s of 3 KiB over a `slow_link` of 40 ms and 300 kB/s, opened rounds up to 11.2 s late.
The check reported 10 of the 18 rounds.

## The tolerance of `wrong_refusal`

The check had allowed a refusal 100 ms before the cutoff, because a gateway added half of a round trip to the registry clock that it read.
That is early whenever the request is slower than the answer, as on a congested uplink. The gateway now uses the reading itself, which is
a lower bound, and the check has no tolerance. A close is later by the one-way trip from the nearest registry node: under a millisecond
with one in the leader's region, and 40 ms without.
