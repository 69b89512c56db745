# A journal that had lost its end made second bids

Found by a model-run tester. It overwrote the last 64 KiB of an older journal file, and repeated its 700 lines: status 0, and 715 bids.
A truncated or deleted file, an old backup and a deleted directory did the same, which the guide admitted.

The frame log takes invalid pages at the end of every file for a torn write. That suits a keyper, which can get its shares again. Nothing else recorded how far the journal had come.

Two checks now precede every bid; [the decision](../journal-completeness.md) has the options.

- A manifest has the committed size of each file, and `Open` refuses a journal that falls short of it.
- The gateways keep each session's highest stored number. A journal that is behind it fails, and so does a new one at the path of a journal that has stored bids.

Tests: `session.TestLossOfAnyPartOfAJournalIsNoticed` and `session.TestSession/MakesNoSecondBidAfterARestoreOrADeletion`, which failed before,
`session.TestJournalWithoutAManifestOpens` and `bidlog.TestSessionKeepsItsHighestNumberUntilItsRoundsExpire`.
