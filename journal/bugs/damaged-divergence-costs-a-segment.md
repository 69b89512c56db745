# A damaged divergence file made a salvage discard intact rounds

**Found by** a review, and reproduced by a model-run tester on real processes.

**How it showed.** At a sole survivor with a damaged `history/divergence`, 16 damaged bytes of the archive cost all 15 rounds with bids in that segment.

**Cause.** Without that file, every archive record may be of a superseded history. Only the running hash could refute that, and a damaged segment has none.

**Fix.** The store keeps the record in two files, and rewrites a damaged or absent one at its next sync. Parity was rejected, because the record is smaller than a page.

**Cost.** A second small write whenever the record changes, which follows a recovery or a discard.

**Still open.** Damage to both files has the old effect. An intact round is also discarded if it has lost its settlement and has neither an anchor nor an ID index,
because nothing then shows that its file is whole. That needs each closed round's extent in its pack, a change of the format that was not tried.

**Tests.** `segment.TestSalvageDistrustsTheArchiveOnlyIfBothDivergenceFilesAreDamaged`. `repair.TestSalvageKeepsAnIntactRoundWithoutAnAnchorOrAnIDIndex` is an expected failure.
