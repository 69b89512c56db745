# A recovery lost acknowledged enrolments, and revoked every trader, without a report

**Found by** a model that read the project's records. A model-run tester showed both on separate processes.

**How it showed.** A trader was enrolled after a backup of the gateways. The automatic recovery from that backup lost it, and `status` was `ok`.
After 200 revocations and a restore of both groups, every trader was revoked, and only one gateway's log said so.

**Causes.** The witnesses had an enrolment's revision, but not its traders. A recovery stored nothing about what it had lost.

**Fix.** The list of revocations now also holds a log of changes: one entry for each enrolled trader with its rate limit, and one for each revocation's revision.
The registry keeps the last 10,000 entries, and the keypers the last 128. A recovery repeats each trader's last enrolment, unless a revocation has followed it.

No revoked trader may work again, so three rules limit that:

- Only the entries after the last lost revocation count. At first [any missing revision](uncopied-change-drops-earlier-enrolments.md) hid the earlier ones.
- The enrolments are applied before the command that revokes every trader after a lost revocation.
- Entries of a generation before the survivor's do not count. Its own recovery has dealt with them.

If the survivor's whole log does not reach the last missing revision, or every trader is revoked, the replicated state records that.
`admin recover` prints it, and every gateway's `status` shows it for a week.

| Option | Result |
|---|---|
| An enrolment as a kind of revocation entry, with its trader as the subject | An older node would take it for a revocation, and enrolments would evict revocations |
| Refuse an enrolment that the witnesses have not copied | A registry with full disks would stop enrolments. The copy gets 2 s instead, and a missing one is reported |
| Clear the warning at the next enrolment | A program's routine enrolment would hide it |
| All changes at the keypers, as a log with range sync | Not built. A keyper has at most four registers for a market, all in use, and treats their values as opaque. It needs a new store with its own refill and hand-over |
| A higher limit than 128 | Tried; see below |

**Compatibility.** An entry has the form of an empty span, which older nodes drop. A change at an older gateway is a missing revision, and so is reported.
The recovery has two new commands, which need data format 6.

**Cost.** An enrolment makes one more synced write at each witness, in parallel, which concurrent enrolments share. The keypers' register grows from 10 to 20 KB, and a registry node's file by up to 600 KB.

**What remains.** After a restore of both groups, only the last 128 revocations and 128 log entries survive. Beyond that, enrolments are lost or every trader is revoked, with the report.
`TestRestoreReportsEnrolmentsWithoutACopy` and `TestRestoreReportsThatItRevokesEveryTrader` have an expected failure for each.
A second recovery from the same old disks stops at the revisions that the first one skipped, and reports that.

**Tried: a higher limit.** A register holds 256 KiB, and each change sends all of it to every keyper. We raised the limit, and measured a full register:

| Limit | Bytes | One change for 64 keypers |
|---|---|---|
| 128 | 12,354 | 0.8 MB |
| 1,024 | 100,162 | 6.4 MB |
| 2,048 | 200,514 | 12.8 MB |
| 4,096 | 401,218 | Does not fit |

One request can enrol 10,000 traders, so no limit that fits holds even a single change. A higher one also makes each enrolment's copy more likely to miss its 2 s, which loses it too. The limit stays.
Without a new store at the keypers no fix is possible, because both restored groups have only the backup's traders.

**Tests.** In `recoverytest`, `TestRestoreKeepsAcknowledgedEnrolments` and those two failed before.
