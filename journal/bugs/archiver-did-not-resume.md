# `archive run` did not resume after its first run, or wait at a takeover

Found by a model that ran archivers against a full disk and a SeaweedFS that it killed.

## After a failed first run

The first run registers its consumer and then writes the head. After a full disk or a crash in between, every later run failed with "the store is empty, but consumer archive exists", which is the guard against a mistyped `--store`.

| Option | Verdict |
|---|---|
| Write the head first | It names the oldest retained round, which can expire before the consumer exists |
| Drop the guard | An unmounted volume would start a second archive, and the first would have a gap |
| **The consumer keeps the round at which it was added** | Chosen. While it is still there, no store has a file of it |

Test: `cli.TestArchiveStartsAfterItsFirstRunHasFailed`.

## At a takeover

Only the upload of a file was retried. A standby that took over while S3 was down read the head, and exited with "connection refused".
The retries now belong to a wrapper of the store, which the writer and that read share. The first read of a process and the first head still fail at once, because a wrong URL looks the same as an outage.
As a result the writer also fails on a damaged summary, which it used to read again for ever.

Test: `cli.TestStandbyArchiverWaitsThroughAnOutageOfTheStore`.
