# The archiver advised moving away files that may have the only copy of bids

**Found by** a model that read the archiver.

**How it showed.** If missing files were not written again, `archive run` advised restoring them, or moving all later files away and archiving their rounds again. One reason for that refusal is a new mark: a recovery has lost bids, which then only those later files may have.

**Cause.** The advice checked only that the gateways retain the rounds, not that they still have all their bids.

**Fix.** The warning and the guide say that the later files must stay after a recovery or a discard. They say so for every refusal, because a later round can have a mark although the refill was refused for another reason.

**Test.** `cli.TestArchiverKeepsTheRoundsOfAMissingFileUntilTheyAreArchivedAgain` checks the warning, and failed before.
