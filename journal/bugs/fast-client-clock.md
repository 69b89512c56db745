# A fast local clock selected the wrong round and ended waits early

Found by a model that tested the clients with a clock 10 minutes fast.

## How it showed

- While three of five registry nodes paused for 2.5 s, `+10` at trigger 17 selected round 629, and the bid was stored there. Both SDKs did that.
- 45 s after the pause, a running client still refused every bid as "already due".
- `round open +70` timed out after 60 s, and TypeScript's `checkInclusion` after 10 s, both before the round was due.
- With a clock over 4,096 rounds fast, a proof kept a withheld anchor hidden, because its round looked too old for the registry. That was found by reading.

## Cause

The fix for [bids sent after their key](bids-sent-after-their-key.md) let the local clock overrule a stale trigger, whatever the difference.
`+N` counted from that round, and the client remembered it as due. The default timeouts knew only the local clock.

## Fix

A stale trigger that is more than 3 s and one period behind the local clock decides nothing: it was that late, or the clock is fast. The client does not record it.
`+N` and the check before a send repeat their query until a trigger is current. No bid is admitted without triggers anyway.

Trusting the trigger's age instead would send bids after their key wherever a gateway has restarted in a partition and been given an old trigger.

At first a clock that was fast by less than those 4 s still moved `+N` by that much during a pause. A call that selects a bid's round now waits at any lead beyond the tolerance, in both SDKs.
`client.TestSlightlyFastClockDoesNotMoveARelativeRoundInAPause` and its TypeScript counterpart failed before. An older TypeScript test had demanded the round of the local clock in that state, and now demands the wait. With a correct clock and a timely last trigger, it still answers during a pause.

A command that waits for a round asks for the progress once, and extends its limit by the clock's lead. TypeScript does so after 2.5 s of waiting.
A client also asks before it takes an unanchored round for too old.

## Cost

In such a state `+N`, and a bid that looks due, wait for the registry or the timeout.
A command's query can delay its wait by 1 s.

## Tests

`client.TestStaleTriggerFarBehindTheLocalClockDecidesNothing`, `client.TestFastClockDoesNotHideARecentAnchor`, `cli.TestWaitLimitAllowsForAFastClock`, and their counterparts in the TypeScript SDK's `failures.test.js`.
The first has two cases of `TestStaleTriggerDoesNotOverruleTheLocalClock`, which had demanded that the clock wins.
