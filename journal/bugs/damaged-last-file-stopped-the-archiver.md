# One damaged byte in the newest file stopped the archiver

A model-run tester found it, before a release. After one bit of the newest manifest changed, the archiver retried for good, so its consumer stopped all expiry.

**Cause.** The check for a store that was set back took every error of the last file for an outage.

**Fix.** If that file exists but cannot be read, the head decides. One that counts the file shows that the store was not set back, so the writer warns once and continues from the hash in its memory.

**At a start** the archiver still exited, because only that file had the last round and the auction cursor. The signed head now repeats those, so the archiver continues, and holds the file's rounds with its second consumer.
Moving the file away automatically was rejected: the writer deletes nothing, and the damage may be a passing read error. The head grows by up to 80 kB for 10,000 pending auctions.

Cost: a passing read error of the last file gives a needless warning.

Tests, which failed before: `archive.TestWriterContinuesPastADamagedLastFile` and `cli.TestArchiverStartsOnADamagedLastFile`.

## A last file that the head does not describe

The start still failed if the head was one file behind, or from an earlier version. No later file can name the hash or the last round of such a file.

**Fix.** For a writer the archive ends before that file, as if it were missing, and the usual check holds its rounds. The writer then [replaces it](damaged-archive-file-was-not-written-again.md) with its next file.
That also covers a file that is damaged between its write and its read-back. A reader still fails on it, and so does a writer if later files follow it behind an old head.

Tests, which failed before: `archive.TestWriterReplacesADamagedLastFileThatItsHeadDoesNotDescribe`, which was the expected failure, and `cli.TestArchiverWritesADamagedFileAgainAndKeepsItsBytes`.
