# A flood of lookups delays openings

Open. It breaks [promise 8](../../docs/promises.md#8-a-released-round-opens-within-3-s).

**How it shows.** A client of c8ecc101 calls `GetInclusion` for every bid that is unanswered at its trigger. In an overload those calls fill the gateways' cores, more bids become late, and
the calls multiply. This version's Go SDK shares one list of hashes per round instead, and three runs of a similar load with it had no violation.

**Cause.** Admission limits the CPU time of bids, and nothing limits that of lookups. In two collapsed runs, `GetInclusion` took 35 and 39% of the gateways' samples, and `SubmitBids` 1%.

**The attempt.** While a gateway's cores lacked idle time, every call of `BidService` but `SubmitBids` waited for its turn at 500 a second and core. A call whose turn was over 1 s away was refused after 1 s.

Three gateways with one core each, four keypers and a period of 100 ms, on an otherwise idle machine. Four c8ecc101 generators sent 12,000 bids/s for 4 s, and then 75,000 for 5 s. The runs alternated:

| | Slowest opening, ms | Violations | `GetInclusion` | HTTP/2's own goroutines |
|---|---|---|---|---|
| Unchanged | 256, 7,920, 7,866 | 0, 78, 63 | 0, 35, 39% | 6, 24, 25% |
| Paced | 4,067, 19,177, 2,969 | 40, 61, 0 | 7, 3, 5% | 33, 39, 33% |

The host was contended in the first run, which made no such calls while it was profiled. The pacing removed the handlers' work, but the HTTP server took the freed time: a call costs most of its
CPU before any handler can refuse it, and the client repeats a call that waits. So it was not kept.

| Not built | Verdict |
|---|---|
| Cache the signed root and the proofs' upper levels | At most the handler's 39%, which the attempt had removed already |
| Stop reading a connection that has exceeded its share of lookups | The only option that also saves the server's work. But a client opens another connection once 2,048 calls wait, and that is read until its first handler runs. The share must therefore be per address, without stalling the traders behind one proxy |

Until then, a reverse proxy's rate limit on `GetInclusion` or upgraded clients avoid the trigger. Neither the proxy nor a deliberate flood was tested.
