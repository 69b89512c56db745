# A flood of lookups delays openings

It broke [promise 8](../../docs/promises.md#8-a-released-round-opens-within-3-s). The openings are fixed, but a flood still costs anchors.

**How it shows.** A client of c8ecc101 calls `GetInclusion` for every bid that is unanswered at its trigger. In an overload those calls fill the gateways' cores, more bids become late, and
the calls multiply. This version's Go SDK shares one list of hashes per round instead, and three runs of a similar load with it had no violation.

**Cause.** Admission limits the CPU time of bids, and nothing limits that of lookups. In two collapsed runs, `GetInclusion` took 35 and 39% of the gateways' samples, and `SubmitBids` 1%.

**The first attempt.** While a gateway's cores lacked idle time, every call of `BidService` but `SubmitBids` waited for its turn at 500 a second and core. A call whose turn was over 1 s away was refused after 1 s.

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

**The fix** needs no share. While the process has other work, [connections read in turns](../single-bid-requests.md), and the peers' and the exchange's connections take none. So the flood waits in its sockets, and gets the time that is left.

One gateway on one core of a shared machine, a period of 100 ms and a margin of 50, 300 bids/s, and `OpenRounds`. 500 connections of one address send 12,000 `GetInclusion` calls a second, for 3 s of a run of 6.

| | Slowest opening, ms | Anchored, of 60 | Bids acknowledged, of about 1,800 |
|---|---|---|---|
| Unchanged, three runs | 6,490, 6,433, 6,576 | 10, 11, 11 | 324, 372, 434 |
| Turns of 256 bytes, equal between addresses, alternating with those | 280, 374, 364 | 52, 50, 49 | 1,725, 1,711, 1,755 |
| The same with 2 KiB, one run | 497 | 21 | 910 |

Earlier steps had a flood of 4 s from the traders' own address. With turns of 8 KiB in the order of arrival, the slowest opening fell from 15 and 22 s to 0.5 and 0.8, but a turn held 100 lookups and hardly any bid was timely.
With 256 bytes, and busy connections last, half of the bids were.

**What remains.** The flood cost a sixth of the anchors. A flood from many addresses takes a turn for each. A proxy's connection that has carried one of the exchange's calls takes no turns, so
a proxy must still limit its clients. The released clients' overload above was not repeated.

**Test.** `rawtcp.TestRequestOvertakesTheInputOfBusyConnections`.

## Each kind of call

Turns limit the calls, and not what one call costs. So I sent one kind after another for 8 s, with 1,000 concurrent calls at each of three gateways. The period was 250 ms and the margin 100.
One trader had recorded a session in up to 1,001 buckets, as that many retained auctions would. All nodes and the client shared four cores of a loaded machine. One run each:

| Flood | Anchored, of about 30 | Slowest opening, s | The gateways' CPU time, s |
|---|---|---|---|
| None | 30 | 0.01 | 1.8 |
| `LookupSession` with a self-made key, before | 1 | 6.70 | 26.5 |
| The same, after | 30 | 0.01 | 6.7 |
| `GetInclusion` | 30 | 0.07 | 20.6 |
| `GetBidHashes` | 30 | 0.06 | 18.8 |
| `GetBidRoot` | 26 | 0.10 | 20.0 |
| `GetProofs` | 17 | 0.38 | 25.2 |
| `WatchRounds` | 30 | 0.02 | 4.6 |
| `ListBids` | 30 | 0.03 | 14.5 |

**`LookupSession`** opened two iterators for each bucket, and its flood even cost the group its leader. It now reads 64 buckets at a time with one iterator. Further steps are limited to 1,000 a second for each enrolled trader, and for all other keys together.
Answering those keys without a read would tell a revoked trader that its journal is current. The cost is that a flood can fail a revoked trader's lookup, in a market with over 64 buckets.
Tests: `bidlog.TestSessionLookupAsksForEachStepAfterTheFirst`, `api.TestKeysThatAreNotEnrolledShareOneBudgetOfSessionLookups`.

**`HandOverLockAttestations`** answered anyone who names a removed keyper with 1 MiB of auction records, from the leader. All callers now share 2 MiB a second, and each answer has at least one record, so a keyper still advances.
`archive.TestFloodOfHandoversGetsABoundedRateOfAuctionRecords` counted 12 MB without that limit. I did not flood real processes with this call. Its other work is still limited only to one core.

**Still open.** Floods of `GetProofs` and `GetBidRoot` cost anchors. I did not separate the gateways' share of that from the registry's, which had the same cores.
A rate for the proofs would not be enough: `GetBidRoot` costs little more than its request, and a rate that all callers share would let a flood slow down the archiver.
The expected failure is `api.TestFloodOfAnonymousReadsGetsABoundedRateOfProofs`.
