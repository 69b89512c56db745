# Oversized answers were buffered, and an old opener looked like a proxy

Found by a model that tested [verified bid keys](../../docs/design/verified-keys.md) on real processes: four keypers, three gateways
and two openers on four cores. It compared every opened bid with what the trader had sent. None differed.

## Oversized answers

Every call had the client's general limit of 64 MiB, and the length of the values was checked after they had been read.
One round can have 256 requests at one worker, each for at most 192 KiB.

With all five workers patched to answer with 30 MiB, a backlog of 58,500 bids took 1.3 GB and 18 s, instead of 138 MB and 2.5 s.

The two calls now have the limit of the largest valid answer, 768 KiB. An exact limit would need one Connect client for each size of a part.
Connect still read and discarded the rest of an oversized answer, until another worker had answered that part.
So a backlog of 60,000 bids then took 332 MB instead of 145 MB with correct workers, but still 21 s instead of 6 s, beside other load.

`protolimit.LimitResponses` now ends the body one byte beyond the limit, which cancels the stream. The request for a countersignature has it too.
The backlog was not timed again.

Tests: `client.TestOversizedAnswerIsNotBuffered` and `client.TestOversizedAnswerIsNotReadToItsEnd`.

## An opener of wire level 4

It answers `ComputePairingValues` with a plain 404, which the [filter for proxies' errors](proxy-errors.md) turned into `unavailable`.
So the warning blamed a proxy instead of asking for an upgrade, and the opener was not suspended for a minute.
The tests had missed this, because their mock returned `unimplemented` with the header `Tuvalo-Node`, which only new nodes send.

TLS pins an opener's own identity, so no proxy can write its responses. They now bypass the filter.

Test: `client.TestOpenerOfThePreviousReleaseIsReportedAsOutdated`.
