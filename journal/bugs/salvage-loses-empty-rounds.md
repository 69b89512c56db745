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

That first fix left the rounds that never had an anchor: in the same run, rounds 1 to 7 stayed missing. The ID index tells them apart from rounds that have lost
both their settlement and their files, because it has an entry for each bid. A salvage now takes a round for empty if no gateway that claims it has a file,
and an intact index covers the round without an entry. The substitute then declares fewer rounds unknown, which the previous version reads too.
A later salvage adopts that result from any copy, because its own gateway may have no index, or the round may have expired since.

## Limits

An unanchored round that had expired before its archive record was lost everywhere has left no trace, so it has no root.
An empty round between two that are really lost stays missing with them, because a substitute holds one range.

## Tests

`TestSalvageKeepsTheRoundsThatTheirAnchorsShowToBeEmpty`, `TestSalvageTakesARoundForEmptyOnlyIfAnIDIndexCoversIt` and `TestSalvageRestoresTheAnchorsOfEmptyRounds`.
