# The order of a session's bids

A trial of `bid stream` found 14 of 300 cancellations ahead of their orders. On a devnet, 26 to 41 of 900 neighbouring lines were inverted at 300 bids/s,
and 6,789 of 40,000 at 10,000 bids/s. A client has up to 64 requests in flight at several gateways, and a gateway's batches overtake each other too.

## Options

| Option | Verdict |
|---|---|
| The client keeps one request in flight, and batches what arrives meanwhile | Slow, see below. Also wrong: if one copy of a hedged request refuses bid 1 for its rate and stores bid 2, the other copy stores bid 1 behind it. Nor can a restarted client recall its predecessor's request |
| Each request repeats all unanswered bids | Not built. It has the same fault, and with 40 requests in flight it sends each bid 40 times |
| The log parks an early bid until its predecessor arrives | Not built. A parked bid has no verdict, and needs its own quota, ID check and expiry in the replicated state |
| The log checks positions, and a gateway proposes a bid after its predecessor's commit | Not built. It adds half a commit to the median. The chosen design falls back to it when the predecessor is at another gateway |
| **The log checks positions, and a gateway proposes a bid 1 ms after its predecessor** | Chosen. Only the check is needed for safety, so the gateway may guess wrongly |
| The position is part of the signed bid | It needs a new bid format, which released verifiers refuse. The gateways choose the log's order anyway |

The first option is `maxActiveBatches = 1` without positions, and was never committed. The runs had three gateways, three registry nodes and four keypers in one process,
80 ms between any two of them, and the client beside all gateways. Everything shared four cores of a busy machine. Each run lasted 4 s, from a new client, in turns.
Times are milliseconds from a line's scheduled time to its answer.

| Bids/s | Design | p50 | p99 |
|---|---|---|---|
| 300 | No order | 352, 347, 350 | 431, 376, 380 |
| | One request in flight | 652, 450, 706 | 1,162, 826, 1,006 |
| | **The log** | 279, 287, 296 | 304, 540, 738 |
| 7,000 | No order | 417, 358 | 1,301, 518 |
| | One request in flight, which carried under 3,000 bids/s | 4,175, 2,848 | 6,800, 5,604 |
| | **The log** | 761, 520 | 1,488, 1,033 |

The stream prints in order, so without pinning a line probably waits for the slowest gateway in use. That would explain the lower median at 300 bids/s.
Without delays, the medians at 300 bids/s were equal: 37 to 39 without the order, and 36 to 38 with it.
With each gateway paused in turn for 2.5 s at 1,000 bids/s, the unordered stream had 2,501 inversions in 15,000 bids and a p99 of 491, and the ordered one none and 277.

## What it costs

The log refused about 12,000 of the 60,000 ordered bids of the table once, as `PREDECESSOR_MISSING`. Without delays it was 7 of 5,400 at 300 bids/s, and 2.6% at 10,000.
One swap of two proposals refuses every later one in flight, and each is repeated by the client. The leader handles each forwarded proposal on its own goroutine,
and 1 ms did not separate them on saturated cores.

The delay is gone now. A gateway numbers its ordered proposals, and the leader queues each after its predecessor, for which it waits at most 75 ms.
Handling all calls of a connection in order was the alternative, but the sender's goroutines swap too. One `bid stream` at 6,000 bids/s for 6 s, with four keypers on four busy cores, in turns:

| | Repeated, of 36,000 | p50 | p99 |
|---|---|---|---|
| A delay of 1 ms | 1,926, 1,820 | 57, 55 | 142, 153 |
| **Numbered proposals** | 0, 0 | 60, 39 | 157, 136 |

## The successors of a refused bid

They go on. Refusing them too would let one rate limit block the cancellation of an unrelated order, and released streams already continue.
A gateway remembers its own refusals, so a successor needs no further round trip: at twice the trader's rate, the p99 was 70 ms.
Once a successor is stored, no copy of the refused bid can be.

## Mistakes

- A held bid did not wake the loop that reads the log, so a predecessor at another gateway went unnoticed. The test with shuffled requests found it.
- A gateway [dropped the positions while it was being rebuilt](bugs/session-order-after-a-recovery.md).

Tests: `admission.TestShuffledRequestsAtTwoGatewaysAreStoredInOrderWithoutARepetition`, `session.TestSession` and every seed of the node simulation.
