# A proof changed without a mark

**Found by** a model-run tester, with processes.

**How it showed.** The same 4 KiB of the archive segment was zeroed at all gateways, while one keyper was down. After the automatic salvage, 5 of 26 proofs had other signers, with no operator's command and no mark.
A recovery could do the same to an unmarked round, and a named market never showed a mark of the default one.

**Cause.** The lost attestations are collected again from whichever keypers answer. [No rule can restore their order](proofs-after-a-recovery.md), and nothing recorded that it was lost.

**Fix.** A proof has `may_have_changed` unless a threshold of its attestations precedes every loss in its archive segment. A salvage's loss is its first substitute. A recovery, and the discard of an archive segment,
commit the last round and lock that were due, and each segment's next append stores its offset. The mark is computed when the proof is read, so no proof is served between the loss and its mark. Named markets pass it on.

**Options.**

| Option | Why not |
|---|---|
| The existing mark of incomplete rounds | No record bounds the rounds in a gap, so up to 1,024 rounds with all their bids would need `--accept-incomplete` for good, live ones too |
| Serve no such proof until an operator marks its round | The same marks, and all later proofs of the segment, which the archiver needs, would wait for that operator |
| Restore the gap from the Raft log | It reaches back only minutes, and a gap with a settlement cannot be verified from it |
| Put the mark into saved evidence | Nobody signs it, and released verifiers refuse a new field |

**Cost.** One command and two kinds of state key, of format 6, and one field of the API. Reading a proof takes one more seek in the state.
The mark is cautious: a salvage marks the rest of its segment, up to 1,024 rounds or locks, and a recovery also marks due rounds that never had a proof.

**What remains.** The proof still changes. Recoveries from before format 6 have left no record. A recovery without the auction log marks only the locks that its gateway knows.

**Tests.** `repair.TestAutomaticSalvageMarksEachProofThatItsGapPrecedes`, `repair.TestRecordedLossMarksTheProofsThatWereDueAndIncomplete`, `recoverytest.TestProofThatARecoveryHasLostIsMarked`
