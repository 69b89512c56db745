# A restarted node served releases beyond a gap

Found by a model that tested keys on real processes.

## How it showed

A keyper crashed while a backlog was being released. After a restart, a gateway served round 702 as the latest, while no node had round 352.

## Cause

Different keypers combine different parts of a backlog, so an interrupted one leaves releases behind unreleased rounds. A node hid those only while it
was working on the gap, which it knew from memory. After a start it served up to its highest release, and so did a node that fetched such releases.

## Fix

A node passes over a missing round only if an erasure covers it, or if more keypers advertise it than may lie (22 of 64). Stopping at every hole would
have kept a returning node from serving and attesting live rounds until it had the whole history.

## Cost

A node that starts with a hole in an epoch that is not erased, and reaches too few keypers, answers for later rounds with a retryable error until it has fetched the hole.

## Tests

`TestNoReleaseBeyondAGapIsServedAfterARestartOrAFetch` failed before. `TestLiveRoundsAreServedWhileReleasedOnesAreFetched` guards the returning node.
