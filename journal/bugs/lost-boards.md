# After a recovery of the registry, a wiped keyper sat out the restored epochs

Known from [the operator's paths](../operator-paths.md), and stated in the recovery guide.

## How it showed

The registry lost its log after a DKG, and imported the schedule again. A keyper that then lost its disk got no share of that epoch, and counted as down until the epoch ended.

## Cause

A keyper derives a lost share from the epoch's board. Only the registry's log held it.

## Fix

Each keyper stores the entries from which it has derived a share, and deletes them with the share. One that lacks the share of an epoch for which the registry announces
no board fetches them from three other keypers at a time. The epoch's record proves the result, so a liar can only waste an attempt.

Importing the boards into the registry was rejected without being built: it needs a new command in the log, and so a new format.

## Cost

One more file per epoch at each keyper, written after the endorsement. Epochs from before the upgrade have no copies.
The copies hold no coverage proofs, so a keyper that a dealer cheated while it was away, and that loses its disk after such a recovery, still sits out that epoch.

## Test

`registry.TestWipedKeypersDeriveTheSharesOfAnEpochWhoseBoardTheRegistryHasLost` failed before.
