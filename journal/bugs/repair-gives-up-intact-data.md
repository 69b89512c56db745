# Repair and salvage gave up data that had an intact copy

Found by models that tested disks and bids on real processes and file systems, and by an earlier review of the bid path.

## How it showed

- One unreadable sector in a 10 MB bid file was never repaired. With one on each gateway, the round opened nowhere.
- With one in the same archive segment on each gateway, the salvage replaced records that had a copy, and a served proof got other signers.
- A bid of 16 KiB that was damaged in a different block on each of five gateways was never repaired.
- By reading: after a hash mismatch, a repair overwrote the whole segment with any peer's records, also those of another generation, before it checked the hash.

## Cause

The code assumed that a read error covers one 4 KiB block. Linux fails a buffered read for the whole folio, which has up to 2 MiB. The fault model failed single blocks, so the tests passed.
Peers served only whole intact records, and a salvage asked them only for the first record of each gap.

## Fix

- Every file of a data directory repeats a failed `ReadAt` block by block with `O_DIRECT`, so all stores see only the unreadable block. The fault model now fails the folio.
- If no peer has a record, it is combined from the blocks of all copies, and its checksum chooses between them. A salvage merges every peer's bytes of each gap, and fails if a peer does.
- A fetched range that differs from an intact local record is written only after the running hash has confirmed it. If the hash fails, the repair is repeated with each peer alone.

## Cost

A repair reads what it is about to overwrite, and fetches a differing range twice. After a recovery, a segment without a whole copy is fetched from every peer at each attempt.

## Tests

`TestUnreadableBlocksOfOneFolioAreRepairedFromEachOther`, `TestWriteErasesOnlyTheUnreadableOneOfItsEdgeBlocks`, `TestBlocksOfOneBidAreCombined`,
`TestSalvageKeepsRecordsThatAPeerHasBehindALostOne`, `TestRepairKeepsItsRecordsUntilAPeersCopyMatchesTheHash` and `FuzzCombineBlocks`.
