# Bulk submissions livelocked on a slow uplink, and a large bid blocked small ones

Found by a model that tested the Go client. The TypeScript SDK had both faults too, except for the lost slots.

## A slow uplink

`bid stream` with 50 MB for a link of 10 Mbit/s got 490 of 3,000 receipts in 120 s, and sent 155 MB. Up to 64 requests of 1 MB shared the link, so all reached the
10 s of an attempt together, and started again from their first byte.

The unanswered bytes are now limited to what the link has carried in 2 s, and to 128 KiB before the first answer. The timeout of a submission doubles whenever it expires, so a link that
slows down later still makes progress. A fixed, small window would have throttled clients in distant regions. Long polls keep their timeout, because it is all that ends one which a proxy has lost.

Cost: a new client sends 128 KiB in its first round trip and 1 MiB in its second, and then at most four times as much in each.

## HTTP 413

Behind a proxy that limits requests to 12 KiB, a refused batch was split, but its halves were sent in turn, so small bids waited behind a large one that could never pass.
In Go, submitters that had their verdicts did not leave the batch either. It was never cancelled, and after 64 such batches the client sent nothing. The halves are now concurrent, and every submitter leaves.

## What remains

A model that tested the clients sent bursts of 240 kB at 512 kbit/s. In both SDKs, some bids ended as unknown after 10 s, although one copy needs 4 s.
A request was hedged while its bytes were still queued, which could triple them. That is fixed as follows.

## Hedges count against the window

A hedge leaves at once only if the link is known to carry all unanswered bytes, with their hedges, within 2 s. Otherwise it waits until they must
have been sent, and at most 7 s. The known rate is the most bytes that were answered during one request, and at least 512 kbit/s.

Bids of 16 kB that timed out in the Go SDK's simulated link, with five gateways, for a burst that needs 5 of its 10 s:

| Link | Bids | Before | Hedges fit the window, or wait 2 s | Chosen |
|---|---|---|---|---|
| 256 kbit/s | 9 | 7 | 0 | 0 |
| 512 kbit/s | 19 | 17 | 18 | 0 |
| 2 Mbit/s | 77 | 69 | 57 | 0 |
| 8 Mbit/s | 303 | 86 | 275 | 0 |

The first attempt was no better than none. Two things are wrong with it: the window jumps to 1 MiB after one fast answer, which is a guess,
and a full window takes 2 s by design, so every request reached the fixed delay. Bursts that need 7 s also have no timeout now.

Cost: a burst of over 64 kB after a light load leaves a silent gateway later. In Go, the other gateways' answers soon show the real rate, unless
almost the whole burst is in one request. The TypeScript SDK keeps to one gateway, so it always allows 34 KiB of hedges, and once one of them has
overtaken its gateway, the other requests follow without a limit.

## Tests

`client.TestClientSendsFewBytesBeforeItsFirstAnswer`, `client.TestUploadWindowFollowsTheSpeedOfTheLink`, `client.TestRequestThatOutlastsTheAttemptTimeoutSucceedsInTheEnd`,
`client.TestBidThatIsTooLargeForAProxyBlocksNoOther`, and `sdk/typescript/test/uplink.test.js`.
