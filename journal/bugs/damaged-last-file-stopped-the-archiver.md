# One damaged byte in the newest file stopped the archiver

A model-run tester found it, before a release. After one bit of the newest manifest changed, the archiver retried for good, so its consumer stopped all expiry.

**Cause.** The check for a store that was set back took every error of the last file for an outage.

**Fix.** If that file exists but cannot be read, the head decides. One that counts the file shows that the store was not set back, so the writer warns once and continues from the hash in its memory.

**What remains.** An archiver that starts on a damaged last file exits, as in the previous version, because only that file has the last round and the auction cursor.
Its error now names the remedies: restore the file, or move it away and give `--ignore-head`. A file that is damaged between its write and its read-back is retried until it is moved away.

Cost: a passing read error of the last file gives a needless warning.

Test, which failed before: `archive.TestWriterContinuesPastADamagedLastFile`.
