# A long comparison stalled a node's confirmed mark

Found by a model in a [saturated run](../sweep-of-scenarios.md#a-stall-of-the-confirmed-mark) of `quorum-outage-extensions`. No released version has this code.

## How it showed

21 keypers returned after 75 s. Over two minutes later, 13 of them still reported "the rounds after 220 are not confirmed", or a round close to it, at round 2,400.
Gateways run the same code, and take no bids for unconfirmed rounds.

## Cause

Before a node adopts a registry node's mark, it compares the unconfirmed assignments that it holds, 16 in a call. `adoptMark` discarded the whole comparison in two cases:

- It did not end within one `SurveyTimeout` of 2 s.
- Any unconfirmed entry arrived meanwhile, also one beyond the mark. Every new assignment arrives unconfirmed.

The next attempt began at the old mark and had more to compare, so a node that had once fallen far enough behind never recovered on that link.
A directed test shows each case with 80 assignments: one delays each response by 501 ms, the other imports a new entry during each call.
Before the fix the gateway's mark was still at its first assignment after 60 s. With it, they pass in 3.2 s and 0.2 s.

The saturated run was not repeated, so it is an inference that these two were its only causes.

## Fix

After an error, the mark rises over the batches that have matched. A registry node has confirmed each of their assignments, so that prefix is as safe as the whole.
Only an import below the node's head invalidates a comparison, because the node already holds the mark's last entry. The count of such imports is now read under `updateMutex`,
so it includes none whose entry is not yet published.

A longer timeout was rejected: it only moves the limit, and leaves the second case. A separate cursor would need its own invalidation, which the mark already has.
