# A long backlog stalled after its 1,024th round

Found by a model-run tester, in the timeline of a ten-minute outage at a period of 100 ms on separate machines.

## How it showed

The client had about 1,050 rounds, and then no further one for 1.4 to 2 s, while the keypers' machines went idle.
Our first guess was a thread of low priority that held up its process. The stall stayed at the same round without that thread.

## Cause

The keypers hear a returning one at different times, over a few hundred milliseconds. Those that hear it first request the backlog's shares from the others, which have not confirmed those rounds yet.
Each trigger evicts the unconfirmed rounds beyond 1,024, unless a request for the key share is pending. That one had been answered, so the request for the signature share went with the round, and so did any key.
A request is repeated only after a stall, which comes once all other work is done. At a period of 1 s a trigger seldom falls into that interval, and ten minutes have too few rounds.

## Fix

A round with any request, claim or key is not idle. The window bounds those, as it did the requested ones.

## Test

`release.TestRequestsThatPrecedeTheConfirmationOfALongBacklogNeedNoRepeat` counted 155 repeated requests before the fix, and none after it.
