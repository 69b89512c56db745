# A salvage lost rounds whose bids existed

Found by a model that tested bids on real processes. The cut file was a known limit of the salvage.

## How it showed

- One flipped bit in each of two neighbouring settlements, on every gateway: the second round was signed as empty and unmarked, although its file was intact.
- A settlement damaged everywhere, and that round's file damaged on one gateway: the round stayed unreadable there and wherever its substitute was copied.
- A file that was cut between two records was taken as the whole round.

## Cause

Each gap was filled on its own, so two gaps with the same range of rounds both described the first round. A round was measured only from the local file, and nothing checked that file's length.
A substitute was final, although a peer might have had the round.

## Fix

- Gaps without a settlement between them share their rounds. A round without a file is empty only if no further settlement fits into them.
- A gateway can read a peer's unverified bytes. A round is measured from all copies: an anchored one must match its anchor, and any other ends with the longest file of the gateways that claim it,
  unless the ID index knows of a later bid. The round is then missing, as before.
- Every 30 s a gateway repeats its salvages if all peers answer, so a gateway that was away supplies its records and rounds.
- Any gateway may now salvage, except one that may still have archive records of an earlier generation.

Marking every measured round as incomplete was rejected, because it marks intact rounds. So was the sum of all record counts, which needs every archive segment since the founding.

## Cost and limits

The previous version refuses the request for unverified bytes, so it counts as unreachable for a salvage. An unanchored round costs one scan of the ID index's runs that cover it.
A cut file still passed without an anchor or an ID index, until [verified repair](../verified-repair.md). A round that the previous version has already salvaged as empty is
corrected by the next repetition, but a root that was signed meanwhile stays wrong.

A substitute has no room for the round's root, which was therefore lost when the bids expired. It now comes from the round's anchor. For an unanchored round, each gateway
computes the bid set right after the salvage and keeps it in a file of its own. One that gets the substitutes after the expiry copies that file from a peer.
I first thought that this needs a group format: the previous version must be able to read a substitute, which leaves 16 free bytes, and it ignores an anchor without signatures.
But the set is a function of the bids, so it needs no agreement. `TestSalvagedRoundKeepsItsBidSetAfterItsExpiry` has both cases.

## Tests

In `internal/gateway/repair`: `TestSalvageMeasuresEachRoundOfGapsWithoutASettlementBetweenThem`, `TestSalvageMeasuresARoundFromEveryCopy`,
`TestSalvageTakesNoCutFileForAWholeRound` and `TestSalvageIsUndoneWhenAGatewayReturnsWithTheRecords`.
