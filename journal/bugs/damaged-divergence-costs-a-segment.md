# A damaged divergence file made a salvage discard intact rounds

**Found by** a review, and reproduced by a model-run tester on real processes.

**How it showed.** At a sole survivor with a damaged `history/divergence`, 16 damaged bytes of the archive cost all 15 rounds with bids in that segment.

**Cause.** Without that file, every archive record may be of a superseded history. Only the running hash could refute that, and a damaged segment has none.

**Fix.** The store keeps the record in two files, and rewrites a damaged or absent one at its next sync. Parity was rejected, because the record is smaller than a page.

**Cost.** A second small write whenever the record changes, which follows a recovery or a discard.

**Still open.** Damage to both files has the old effect. An intact round is also discarded if it has lost its settlement and has neither an anchor nor an ID index,
because nothing then shows that its file is whole. That needs each closed round's extent in its pack, a change of the format that was not tried.

**Tried: trust the file.** A salvage accepted such a round if no copy had a byte after its last intact record. The expected failure then passed, but three other tests failed, among them
`repair.TestSalvageRefusesATruncatedFileWithoutAnchorOrIDIndex`: a file that is cut between two records was served as the whole round, without a mark. The two files look the same, so the change was dropped.
Without both divergence files, a superseded record and a current one look the same too.

**Tests.** `segment.TestSalvageDistrustsTheArchiveOnlyIfBothDivergenceFilesAreDamaged`. `repair.TestSalvageKeepsAnIntactRoundWithoutAnAnchorOrAnIDIndex` is an expected failure.
