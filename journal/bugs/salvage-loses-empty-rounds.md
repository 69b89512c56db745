# A salvage made empty rounds unreadable, although their anchors showed them empty

Found by a model that zeroed the same 4 KiB block of the archive on all three gateways of a market with few bids. The released version does the same.

## How it showed

All 62 rounds before the next round with a bid answered `unavailable`. Of those, 55 had an intact anchor with no bids. The 7 whose anchors were in the block were marked incomplete.

## Cause

An empty round has no settlement, so a gap may have held the settlement of any round between the intact ones around it. A substitute declares all those rounds unknown, whatever their anchors say.
The search at the registry then found the lost anchors, but could not compare them with the unreadable rounds, and marked those.

## Fix

A reader of the archive takes an unknown round for empty if it has an anchor without bids. The substitutes' bytes stay the same, so both versions still agree on them.
The search stores an empty anchor from the registry for such a round, unless a recovery has marked it.

## Limits

An empty round that never had an anchor still cannot be told from one that has lost its settlement and its files. It stays missing until `admin recover --discard-lost-rounds`.
After the fix, the same run opened the sampled rounds with their anchors. Rounds 1 to 7, from the start of the network, stayed missing, and round 7 was marked.

## Tests

`TestSalvageKeepsTheRoundsThatTheirAnchorsShowToBeEmpty`, which has the unanchored round as an expected failure, and `TestSalvageRestoresTheAnchorsOfEmptyRounds`.
