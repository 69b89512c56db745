# Bids from any language, and bids for a due round

## A stream of bids

A Python trader needed one process per bid, and each one verified an epoch and computed a pairing. `bid stream` keeps one Go client, and
runs a goroutine per line, so its bids share requests and encapsulations as the SDK's do.

`BenchmarkSealAndSubmit` in `internal/testing/evidencetest` alternates the two, with one trader, 200,000 bids of 200 bytes, 8,192 in flight
and three gateways. All of it ran on one 32-core machine with other load (a load average of 25 to 48), so only the CPU times compare well.

| | Bids/s, three runs | The client's CPU per bid, µs |
|---|---|---|
| Go SDK, `Seal` and `Submit` | 52,000, 41,000, 42,000 | 117, 117, 82 |
| `bid stream` | 79,000, 55,000, 71,000 | 103, 88, 106 |

The stream is not slower. I did not establish why it came out ahead; its `+1000` moves through several rounds, while the SDK's bids go to one.
Signing takes 30% of the clients' CPU, and reading the lines 4%.

| Choice | Reason |
|---|---|
| `+N` counts from a query that is at most 50 ms old | A query per line would cost more than the bid. The local clock may be wrong |
| Bids are not ordered | Only one request could be in flight. A trader that needs an order waits for the receipt |
| An unknown outcome always prints the sealed bid | Without it the trader could neither resubmit safely nor settle the outcome |

## A bid for a due round

`--round 5`, a typo for `+5`, sent a bid whose key was public.

| Option | Verdict |
|---|---|
| `Submit` refuses by the local clock | Breaks resubmission after an unknown outcome, and every client with a fast clock |
| `Submit` first asks for an inclusion proof by hash | Covers saved bids too, but adds a request per late bid exactly when the gateways are overloaded |
| `Seal` fails | Programs that follow the released example expect "too late" from `Submit`, and stop at an error of `Seal` |
| **`Seal` marks the bid, and `Submit` refuses it** | Chosen. A bid that was sealed after its trigger can never have been stored, so it is no resubmission |

A client asks the network for its trigger once, which exposes a slow clock, and again only for a round that looks due. The mark is not part
of the bytes, so `bid seal` refuses at once.
