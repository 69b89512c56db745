# After one slow receipt, `next` skipped reachable rounds for dozens of bids

**Found by** a model that tested the clients with real processes. a511500d has the bug too.

**How it showed.** The registry paused for 4 s while a stream's first bid waited. After 20 s of a healthy, idle network, each of the next 20 `next` bids went to a round 4.6 to 5.9 s ahead instead of under 1 s, although every receipt took under 50 ms. TypeScript's `findNextRound` did the same, less strongly.

**Cause.** Both SDKs allow for a moving average of their submissions' latencies. It decayed with each request, never with time.

**Fix.** An estimate holds for 3 s after the last sample that has reached half of it. Then it falls to twice the latency that both of the last two bursts have had, but not below that of a new client.
A burst is a run of overlapping requests, so one fault counts once. The averages that time the hedges are unchanged.

| Option | Verdict |
|---|---|
| Bound each sample by a multiple of the estimate | It would rise too slowly under overload, and a bid that is too late is worse than one that skips a round |
| Forget every old estimate | A client that bids rarely over a slow link would be too late each time |
| Keep only a latency that has recurred | Chosen |

**Cost.** For 3 s after a fault, `next` still allows for it. On a link that takes over 250 ms, a second bid that follows the first by over 3 s gets only the allowance of the first.

**Tests.** `client.TestHighLatencyForgetsAPastFault` and the TypeScript SDK's `high-latency.test.js` fail without the limit. `client.TestHighLatencyKeepsALatencyThatRecurs` covers the slow link. With the fix, the same run gave rounds 0.5 to 1.5 s ahead in both SDKs.
