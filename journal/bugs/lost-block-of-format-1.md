# One lost block of format 1 cost all earlier rounds

Known from the recovery guide, and reproduced by a test with the first version's program.

## How it showed

If no replica could supply a block of a state database that the first version wrote, the gateways took no bid. The guide's cure started from empty directories,
so every earlier round was empty and marked, although the bids of most were intact in the directories that were moved aside.

## Cause

The repair could only build a whole state, and a recovery needs a replica that runs. A state without the lost keys is the result of no log, so it cannot stay in its group.

## Fix

`admin recover --discard-lost-rounds` makes one gateway salvage the state after its next failed repair. It copies what any replica can read, by range or by listed key.
A round whose sealed bids all survive is kept, and its headers, IDs and count are computed from them. Any other is emptied and marked.
The gateway applies the rest of its log, which must be the newest, and takes a new group ID and new Raft IDs. An ordinary recovery then starts from it.

A replica no longer answers a request for single keys from a state of another group. A peer's repair would otherwise have taken a salvaged state's missing key for an absent one.

| Option | Verdict |
|---|---|
| A log command that drops the lost rounds | Not built. A replica that cannot load its state applies no command |
| An offline tool | Not built. It would lose the blocks that only another machine has |
| One command that also replaces the other replicas | Not built. Those may have a leader, or wait in their own repairs, and the survey refuses both |

## Cost and limits

The operator still moves the other gateways' directories aside. Traders cannot be listed, so a lost block of them takes some neighbours with it; none is revived.
If the record of the closed rounds has no copy, the old cure remains. Each close rewrites that record, so the repair's replay of the log can usually restore it.

## Tests

`TestUpgradeWithoutACopyOfABlockKeepsTheOtherRounds` and `TestUpgradeWithoutACopyOfATraderKeepsEveryRound`, in `make test-upgrade`, and `TestSalvageOfFormat1LosesOnlyRoundsThatMayLackASealedBid`.
