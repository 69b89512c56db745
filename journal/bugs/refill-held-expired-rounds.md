# A missing file beside a damaged one stopped all expiry

**Found by** a model that tested the archive's refill with real processes. The bug was in no release.

**How it showed.** Both files had expired long ago. The warning gave the missing one all later rounds, and the consumer `archive.refill` stayed for good.

**Cause.** A missing file's rounds were read from its successor. If that was unreadable, they reached the archive's end, which never expires.

**Fix.** The first readable one of the next 127 files ends the range.

**Test.** `archive.TestRoundsOfAMissingFileEndAtTheNextReadableOne`, which failed before the fix.

**Left as it is.** A run with the root key and a mistyped `--store` adds that consumer as the root's, and the archiver's credential cannot remove it. The run cannot tell a mistake from a lost store,
so it holds the rounds. Both runs warn, and the guide names `consumer remove`.
