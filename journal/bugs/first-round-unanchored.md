# Round 1 was never anchored

Found by a model that founded a network with a genesis time in the future, as the guide does.

## How it showed

Round 1 took bids and opened without an anchor, although all nodes ran.

## Cause

A gateway neither closed nor offered a round before it had a trigger, which keeps a restarted one from acting on old rounds. No trigger precedes round 1.

## Fix

Without a trigger, a gateway closes by the registry's clocks while those show that no round after the first is due, and offers the rounds that it has closed that way.

## Cost

None.

## Tests

`TestFirstRoundHasACutoff`. The offer was checked only on real processes: round 1 comes once, so a test of it would fail on a busy machine.
