# The session's kill test failed when a gateway shed bids

Found in a test run on starved cores. `session.TestSession/StoresEachLineOnceAndInOrderThroughKills` got a `rate_limited` answer in one of three runs, and `overtaken` in a run of the previous release.

The test was wrong: it required a receipt for every line. A gateway whose queue has not been empty for a second sheds bids as `rate_limited`, whatever the trader's rate.
If the stream is killed before it has journaled that refusal, and a later bid is stored, the repeated line is `overtaken`. The trader's guide documents both. I derived the second from the code, and did not reproduce it.

Four runs on one core only timed out. With the queue's two limits lowered to 10 ms, the old test failed in two of two runs with "the gateway is overloaded".

The test now accepts those two refusals, but only once a gateway's metrics show that it has shed a bid. Every repetition must give the same answer, and the list must equal the receipts in order, so a refused line is not stored.
With the lowered limits it passed three of three runs, with 1, 0 and 46 of 1,800 lines refused.
