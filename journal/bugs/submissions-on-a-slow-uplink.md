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
A request is hedged while its bytes are still queued, which can triple them. Later hedges would slow the failover of every burst, so this was not changed.
`uplink.test.js` and `client.TestBidsThatNeedHalfOfTheirTimeoutAt512KbitsGetTheirVerdicts` have it as an expected failure.

## Tests

`client.TestClientSendsFewBytesBeforeItsFirstAnswer`, `client.TestUploadWindowFollowsTheSpeedOfTheLink`, `client.TestRequestThatOutlastsTheAttemptTimeoutSucceedsInTheEnd`,
`client.TestBidThatIsTooLargeForAProxyBlocksNoOther`, and `sdk/typescript/test/uplink.test.js`.
