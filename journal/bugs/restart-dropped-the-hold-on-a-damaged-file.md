# A restart of the archiver let a damaged file's rounds expire

Found by a model-run tester, before a release.

**How it showed.** A run warned of a damaged last file, and added `archive.refill`. After one more file, a restart or a takeover removed that consumer without a warning. When the operator moved the file away as advised, its bid had expired.
A run that exited for missing last files held none of their rounds.

**Cause.** Only the memory of the first run knew of the damage. A start looked at the store's names and at its last file.

**Fix.** The consumer is removed only after a check that finds every retained round in the store. Each start and each hourly pass opens the manifests back to the first retained round, and requires that they continue each other.
A check that fails keeps the consumer, and so does a listing without the last file, which a bare mount point or a proxy's page gives. A run that cannot open the store adds the consumer before it exits, if its own has ever moved.

Any error of a read counts as damage, because a needless hold lasts only an hour. The exception is S3's cold storage: such files would stay unreadable, and the hold would stop expiry for good.

**Cost.** One read of 32 KiB for each retained file, at a start and every hour: about 2,000 with the defaults, 32 at a time. A mistyped `--store` adds the consumer until the running archiver's next check.

**What remains.** The check reads no contents, so only `verify` finds a changed byte behind a manifest. A damaged file is written again only once the operator has moved it away: the writer replaces no file, because the damage may be a read error, and the file may be the only copy.

**Tests,** which failed before: `cli.TestEveryStartHoldsTheRoundsOfADamagedFileUntilItIsRepaired` and `TestArchiverThatExitsForLostFilesHoldsTheirRounds`. `archive.TestDamagedFilesAreFoundWhileTheirRoundsAreRetained` covers the check.
