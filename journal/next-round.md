# The round `next`

`+1` is the first open round at the time of a query, so the share of late bids is about a bid's latency divided by the period.

| Option | Verdict |
|---|---|
| Seal a late bid again for the following round | The first ciphertext opens with its round, and shows the price while the second is still sealed |
| `+2` | It wastes a whole period at one site, and is not enough between regions at 100 ms |
| **Add the client's measured latency to the nodes' time** | Chosen: the mean, twice its mean deviation, and 25 ms. The cutoffs follow from one query in 5 s |

The latency runs until the receipt, which is longer than a bid needs to reach the log, so the choice errs toward the later round.
Before its first answer, a client adds its query's duration to the gateway's needed margin. TypeScript also adds the time of its last pairing.

At a period of 100 ms, with the devnet and the stream on four cores of a busy machine:

| Too late | `+1` | `next` |
|---|---|---|
| Of 600 bids at 200 bids/s | 76, 93, 55 | 0, 0, 0 |
| Of 10,000 lines at once, allowing the larger of the latency and 150 µs per unanswered bid | 8,973 | 397 |
| The same, allowing the latency plus 100 µs per unanswered bid, which is the current rule | | 587, 1,815, 0 |

The last row ran at a higher load, where the cores carried only 6,000 to 8,000 bids/s, so it does not show which rule is better.
A new client cannot know its rate, and a burst that takes many periods still loses bids.
