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

## Two gaps in that fix

A model that tested recoveries found both.

- Version a8101f2 stores no boards, so the epochs from before an upgrade had no copies. A keyper now fetches, after its start, the board of each share that has none.
  That also covers a damaged copy, and a crash between the two writes.
- Only keypers had copies. If all of them were then wiped, no share of those epochs could be derived, and releases stopped for good. Each registry node now stores
  the board of every restored epoch in a file, and serves it.

The record's hash does not cover the ciphertexts, so a registry node cannot verify a copy by it: a dealer could sign other ones. It takes a copy whose
dealings and reviews more keypers have than may lie.

## Cost

One more file per epoch at each keyper, written after the endorsement, and one per restored epoch at each registry node. Two more kinds of message at wire level 4.
A board that the registry lost before any keyper was upgraded has no copy anywhere.
The copies hold no coverage proofs, so a keyper that a dealer cheated while it was away, and that loses its disk after such a recovery, still sits out that epoch.

## Test

`registry.TestWipedKeypersDeriveTheSharesOfAnEpochWhoseBoardTheRegistryHasLost` failed before, and so did `TestKeypersCopyTheBoardsOfSharesThatWereStoredWithoutThem` and
`TestAllKeypersDeriveTheirSharesFromARegistryThatHasLostTheBoard`. `TestRegistryErasesItsCopyOfABoard` checks the erasure.
