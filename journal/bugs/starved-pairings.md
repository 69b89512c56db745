# Rounds opened late because the client's pairings starved

Under overlapping faults, two rounds once [opened after up to 4.7 s](../final-figures.md#ten-minutes-of-faults). The faults were the first suspect, but the late rounds
were waiting for "the bid keys", which the client computes itself.

The pool of pairing threads ran at niceness +10, which [protects a gateway's intake](../gateway-latency.md). Clients and openers shared that code. Niceness is not local to a process:
such a thread gets a tenth of the time of any other on its core, and here 64 keypers ran a DKG on the same cores. Clients and openers now use the normal priority.

64 keypers and 4,200 bids/s on 10 cores, with a DKG every 8 s, while two registry nodes restart and each market's leader is killed, twice in 36 s.
The runs alternated. Other jobs used the same cores, and took a different share in each run, so the numbers of bids vary widely.

| | Slowest opening | Violations | Bids acknowledged, of 150,994 |
|---|---|---|---|
| Niceness +10 | 7.2, 7.3, 6.9 and 7.9 s | 21, 19, 31 and 26 | 141,530, 38,492, 99,564 and 31,069 |
| Normal priority | 1.3, 1.1, 1.7, 3.4 and 2.2 s | One, in the fourth run | 54,084, 134,875, 56,143, 22,363 and 34,756 |

The machine's load average was up to 220 on 32 cores. A comparison on idle cores, which would show any cost to receipts, is still missing.
A gateway keeps the low priority. It computes keys only for the HTTP API and for clients that trust it, and those can still starve beside a busy process on its cores.

Test: `keypool.TestClientPairingsRunAtThePriorityOfTheirProcess`.
