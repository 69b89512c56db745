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

## One market's faults

On the same kind of machine, two markets of five gateways, their clients, four keypers and five registry nodes had separate cores. The faults hit the default market, because only its
gateways relay keys and archive attestations. A named market took 600 bids/s in rounds of 250 ms. This is its open p99 in three runs, of 80 to 128 rounds per phase.

| The default market, in order | Open p99 |
|---|---|
| Idle | 47, 57, 45 |
| Offered 3.1 to 3.6 times what it acknowledged | 49, 57, 45 |
| Lightly loaded | 42, 40, 43 |
| Three gateways killed | 38, 44, 39 |
| Those wiped, and the group recovered | 38, 44, 35 |
| Idle | 43, 39, 41 |
| The three phases without a fault together | 44, 41, 41 |

Against the last row, the lost majority and the recovery stayed within 10%, and the overload cost 11, 38 and 9%. Against the phase just before, it cost 4% at most.
So phases without a fault differ by more than the 10% in question, and the overload's cost is not resolved. The median rose by 0 to 4 ms. A run on a busy machine showed no
more than 28% of extra CPU time at the keypers or the registry in any phase. Nothing was changed.

## Exports without the default market

A named market's exports wait while the default market is down. Its gateways could fetch attestations from the keypers instead, but that proof would have other
signers than the one archived later, and a proof is promised never to change. It was not built.
