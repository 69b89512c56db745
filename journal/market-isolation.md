# What markets cost each other

## Sixteen markets in one client process

Sixteen markets that shared 5,000 bids/s had a [release p99 of 165 ms against 39](final-runs-with-markets.md#sixteen-markets). One process had loaded and opened them all.

These runs used one idle Zen 3 machine: 48 gateways on 18 cores, four keypers and the registry on five, that process on eight, and a
separate `round watch` of the last market on one. All sixteen markets ran throughout, and 2,000 bids/s went to one or to all, for 20 s each.
The two versions alternated. Figures are the release p99 in ms, which for one market and for the watch is the maximum.

| | Load on one market | Load on sixteen | The separate watch meanwhile |
|---|---|---|---|
| A pool of pairing threads for each client | 28, 25, 27 | 94, 76, 79 | 18, 21, 17 |
| One pool for the process (kept) | 27, 23, 27 | 53, 51, 62 | 17, 17, 21 |

With the load on one market the watch had 17 to 19, so the delay arose in the client process. Part of it was a fault of the SDK: each client started
threads for three quarters of the Ps, 96 for 8 in all, and releases waited for a P. Sharing them also lowered the acknowledgement p99 from 58 to 62 ms to 37 to 42.
Each client still verifies every release itself, for its watch and for its opening. These runs do not show what sending shares to more gateways costs.
