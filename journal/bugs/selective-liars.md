# Liars stretched a ten-minute backlog beyond 3 s

Found by a model that [reviewed the backlog](../review-of-slow-links-and-anchors.md).

## Cause

A keyper announced only the values that it had combined. A liar that sent its values to a few honest keypers silenced them: after a stall they fetched the value from each other, and told nobody.

Trying other sets of liars showed a second case. Liars whose values had already failed kept their blocks, and each run of those cost a stall.

## Fix

A keyper that has requested a round's shares from everybody announces the value however it got it. A keyper that ignores a member's values takes over the blocks for which it is next, without a stall.

These are seconds of virtual time until the last honest node has 600 rounds: `releasetest`, 64 keypers, threshold 43, the range over six random sets of 21 liars.

| The liars | Before | Announcing alone | Both |
|---|---|---|---|
| send their values to 5 honest keypers | 3.3 to 4.9 | 1.3 to 1.9 | 1.3 to 1.9 |
| send them to 15 | 3.5 to 4.3 | 1.5 to 2.2 | 1.5 to 2.2 |
| send them to 5, and send no shares | 3.0 to 3.4 | 1.3 to 2.1 | 1.3 to 2.1 |
| send them to none | 1.9 to 2.3 | 1.9 to 2.7 | 1.9 to 2.7 |
| send neither shares nor values | 2.0 to 2.4 | 2.0 to 2.5 | 2.0 to 2.5 |
| send wrong shares and values | 2.6 to 3.6 | 2.2 to 3.0 | 1.2 to 1.7 |

## Cost

After a stall, each of a round's requesters announces its value, where often only the first did. Silent liars cost up to 0.5 s more. Nothing was measured on real processes.

## Tests

`TestFullCommitteeFinishesATenMinuteBacklogDespiteSelectiveLiars` failed before. `TestFullCommitteeFinishesATenMinuteBacklogDespiteLiars` now allows 2 s, not 3 s.
