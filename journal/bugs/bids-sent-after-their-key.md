# Bids were sent after their key was public

Found by two models that tested the Go and TypeScript clients.

## How it showed

- A bid sealed with the result of `Prepare`, two rounds after the release, passed `CheckSecrecy` and was sent. The public key opened the recorded bytes.
- For 10 s after a registry pause of 2.5 s, the TypeScript SDK sent bids for rounds whose key it had just fetched.
- With the gateways cut off from the registry, `bid submit` sent bids for released rounds, and `+2` selected one.
- A client with a slow clock sent a bid just after the release, or long after it if the clock had stepped back or its first query had timed out.

## Cause

The SDKs decided once, when sealing or preparing. They also could not tell a stale trigger from a fast local clock, took the
first for the second, and ignored the releases that they had verified.

## Fix

- A sealed bid counts its sent copies. While there is none, `CheckSecrecy`, `Submit` and every attempt of a request check its round again.
- A status has the new field `trigger_age_ms`. The trigger time plus that age gives the network's time, also at a stale node, and `+N` counts from it.
- A node whose trigger is older than one period never shows that the local clock is fast. Nor does a node of the previous version, which has
  no such field, while it reports a problem. A gateway that is behind the local clock is compared with a registry node.
- A first send needs a node's report that is under ten minutes old, and no step of the local clock since.
- `bid send` sends a bid for a due round only if an inclusion proof shows that the round has it. That adds a status query to each call.
- A verified key makes its round, and all earlier ones, due for good.
- A local clock that is ahead by less than one period and 3 s is not remembered as fast, because a late trigger looks the same.

The first attempt trusted that estimate from any node. In the partition it was two rounds behind the keypers, so `+2` still selected a released round.

A model that tested this fix found more:

- A copy was counted before its dial. While packets were dropped, the bid passed for sent, and left unchecked when the link returned.
  The check and the count now happen when the transport first reads the request's body. In Node, that body is now a stream.
- A gateway that restarted in mid-period counted the trigger's age from its arrival. A correct clock then looked fast, and `checkSecrecy` passed a bid for 5 s after
  its key, with a period of 10 s. A trigger that does not follow its predecessor in time now adds its delay, by the node's wall clock.
- `bid send` checked once, and then retried past the release. Its bid now counts as unsent (`MarkUnsent`) until the closed round shows otherwise.
- `bid send` called another market's stored bid absent, waited for the trigger of a closed round instead of returning the receipt, and lost `--rosters`.

Two cases stayed open at first, and are fixed now:

- The SDKs took a bid from `bid.Parse` or `parseBid` for one that had been sent, and sent it after its key. It now counts as unsent. Once its round is due, `Submit`
  asks for the inclusion of its hash, also in a marked round. An absence is `too_late`, and an unreadable round an unknown outcome. Only a bid that the round holds is sent again,
  because a receipt needs either the bytes or the trader's key. `bid send` had this logic and now uses the SDK's. `bid stream` submits only bids that it has sealed.
- A browser, or a caller's `fetch`, cannot run a check between the dial and the upload, and a caller's function may not accept a stream. Such a copy now counts as sent
  only once a gateway has answered. Until then the request is aborted when a round of its bids becomes due, and the inclusion proof gives the outcome.

Another model found that one bad time sample let bids pass for up to ten minutes, each time for under a second after the key:

- After a pause, a gateway gave a queued trigger the age 0, so a correct clock looked fast. A trigger that arrives within half a period of its predecessor now adds its delay.
  In both SDKs, a lead of under 4 s also counts for only 2 s after its query.
- With a slow clock, an answer that was 0.7 s late understated the network's time by that much. A wrong clock is now corrected from the time of the request.
  A clock that agrees with the answer within the query's duration still counts as correct.

A model that tested those two fixes found three more:

- After a silent drop of Node's pooled connections, the TypeScript SDK repeated a bid on a new one after its key, and that was its first arrival.
  A write had made the bid count as sent. With every `fetch`, it now counts as sent only once a gateway has answered.
- 2,000 parsed bids, submitted at once after their round, got no receipt in TypeScript: each asked for its own inclusion proof, and the hedges multiplied them.
  At most 16 such queries now run at a time, and many bids of one round share its list of hashes, which is verified against the root.
- `bid send` of a stored bid exited with 1 if its status query succeeded but no gateway took the bid. It now exits with 3.

## An old trigger with the age 0

The node simulation's [check of the bytes that the SDK writes](../node-simulation-mutations.md) found another form. A gateway started 13 s into an outage of the registry, and got the last trigger from a peer.
It took any delay above one period for an error of its wall clock, and reported the age 0. The client concluded that its own, correct clock was 13 s fast. Nine seconds later, with the registry back, it sent a bid for a released round.

A node now reports such a delay, up to one period and 250 ms. Both SDKs, also the released ones, take that trigger for stale. Reporting the whole delay was rejected: a node whose clock is days fast would make every round look due.
With the limit, it could make a client refuse a bid up to that much too early, [which a later change fixed](fast-gateway-clock-withholds-bids.md).

`TestTriggerAgeIncludesTheDelayOfACaughtUpTrigger` demanded the age 0 for a fast wall clock, which a node cannot tell from an old trigger. That case was changed, and the new one failed before the fix.
By reading, a node whose triggers all arrive equally late still reports no delay from the second one on.

## Cost

A client whose clock is fast by under 4 s asks for the status whenever a bid's round looks due to it. While the registry is down, bids
for overdue rounds are refused, because their keys can follow at any moment.
A parsed bid needs a current status, and after its trigger time an inclusion proof. In an unanchored round, a gateway that signs a false root can make the client send it.

The other bids of an aborted request are sent again.
A node whose wall clock is wrong can misreport the age by up to one period, until its next trigger.

## Tests

`TestBidIsNotSentAfterItsRoundHasBecomeDue`, `TestRetryIsNotSentAfterItsRoundHasBecomeDue`, `TestStaleTriggerDoesNotOverruleTheLocalClock`,
`TestSilenceDoesNotConfirmASlowClock`, `TestSavedBidIsNotSentAfterItsKey`, `TestBidIsNotSentOverAConnectionThatOpensAfterItsKey`,
`TestTriggerAgeIncludesTheDelayOfACaughtUpTrigger`, `TestSavedBidIsNotRetriedAfterItsKey`, `TestSavedBidOfAnotherMarketIsNotCalledAbsent`, `TestStoredBidHasItsReceiptBetweenTheCloseAndTheTrigger`,
`TestStoredBidNeverHasExitStatus1`, `TestBadTimeSampleDoesNotHideALaterDueRound`, `TestParsedBidIsNotSentAfterItsKey`, `TestParsedBidOfAnUnreadableRoundHasAnUnknownOutcome`, `TestParsedBidOfAMarkedRoundHasItsReceipt`,
and the TypeScript SDK's `failures.test.js`, `saved-bids.test.js`, `late-connection.test.js` and `browser/connections.test.js`.

## A clock that was corrected

A model that tested the clients stepped a fast clock back by 30 s while a bid waited, and both SDKs sent it two rounds after its key. They added the old offset to the new time.
They now use the later of the wall clock and the report's time plus its monotonic age. Tests: `clock-steps.test.js` and `TestClockOffsetSurvivesABackwardStepAndASuspension`.

## The abort came too late

A second reader ran the first timing of the test with a caller's `fetch`, and the bid arrived in 88 of 90 runs: the connection opened before the next poll, 4 ms later.

Such a request is now aborted 100 ms before the trigger time, and none starts after that. With a cutoff margin under 100 ms, that costs a trader the difference.
In a page the poll also runs on the timeout of `Atomics.waitAsync`. In a hidden tab of Chromium 156, a wait of 4 ms took at most 5 ms that way, and 1,000 ms with `setTimeout`.
`saved-bids.test.js` and `browser/connections.test.js` test the two changes.

**Still open.** A thread that is blocked for those 100 ms cannot abort, and a browser without `Atomics.waitAsync` has only its throttled timers.
`late-connection.test.js` has the first case as an expected failure. A streamed body in browsers is untried.
