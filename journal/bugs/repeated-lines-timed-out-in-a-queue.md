# Repeated lines timed out in the client's own queue

Found by a model-run tester. With a round trip of 320 ms, 6,733 of 20,000 repeated lines were `unknown`, and no new line behind them got a receipt.

The session admitted 8,192 lines and started their timeouts, but looked up only 256 at a time.

`Submit` now waits until a repeated bid has its lookup, so the stream reads the next line only then. Looking up many IDs in one request would be faster, but needs a new call.
In an outage, a long replay now takes one timeout for every 256 lines.

Test: `session.TestSession/AdmitsARepeatedBidOnlyWithAFreeLookup`, which failed before.
