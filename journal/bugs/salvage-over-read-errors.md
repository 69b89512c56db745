# Read errors made gateways overwrite intact history

Found by a model that made 80% of the reads of `history/archive` fail for 10 s at every gateway. The second case was found by reading, and shown in a unit test.

## How it showed

Each gateway salvaged the segment up to nine times. Afterwards 13 to 15 of 24 proofs had other attestations, and in a longer run 28 rounds lost their anchors. No byte on disk had been damaged.

## Cause

- The unverified read of a segment returned zeros for a block that failed once, so a read error looked like a missing copy, and the salvage wrote substitutes over intact records.
- The kernel must read a block to append to it. If that failed, the store zeroed the block, with the earlier bids in it.

## Fix

- A salvage reads the gaps that no copy has filled a second time, and stops at any read error there, at any gateway. Only `--discard-lost-rounds` goes past it.
  The same holds for indexing a lost round.
- Before a write that would destroy an unreadable block, the store renames the file into `history/unreadable/` and copies its readable blocks back. Repairs and salvages read that original too.
  It is deleted once the segment is whole without a substitute, or has expired.
- After a recovery, a peer's records replace unreadable ones only once the running hash has confirmed them.

A delay before the salvage was rejected, because no delay shows that an error is permanent.

## Cost

A really bad sector over a record that no other gateway has now needs an operator. A write that meets a bad sector copies its file once, up to 2 GiB.

A gateway still accepts a snapshot without a round that no voter can read at that time, as 6 of 60 seeds of the new history test showed. It counts as backfilling until it has the round.
Waiting would stop a rebuilt group for good if the error is permanent, because a discard needs a majority.

## Tests

`internal/gateway/repair/readerror_test.go`, `TestAppendDuringAReadErrorErasesNoBid` and the seeded `TestHistoryUnderTransientReadErrors`.
