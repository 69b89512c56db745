# A recovery revived a trader whose revocation the registry had lost, and timed out with many revocations

**Found by** a model that read the code. Tests then showed both.

**How it showed.** A trader was revoked while one gateway was down, and 100,000 others after it. After a recovery from that gateway it was enrolled. The design admitted
the same for a restore of both groups. Separately, with 100,000 revocations and 800 KB/s to the registry, no recovery succeeded in three minutes.

**Causes.** The registry keeps the last 100,000 revocations, and a recovery could not tell that one was missing. Each of a recovery's
calls to the registry returned the whole list, and had 5 s.

**Fix.** A recovery can now tell: the list is full and its oldest entry is newer than the survivor, or the record, which the keypers hold too, names a
later revocation than any in the list. It then revokes every trader. Refusing revocations at the limit was rejected, because it would keep a thief enrolled.

A recovery's calls return a hash of the list. It fetches each distinct list once, and a transfer's timeout allows 20 KB/s.

**Two holes in that fix,** which a model that tested it showed on real processes:

- The recovery listed the traders of the survivor's applied state, but commits its whole log. A trader whose enrolment was not applied yet stayed enrolled, in 2 of 3 attempts.
  The command that raises the revision now lists the traders when it is applied.
- It compared only the highest revisions, so a registry node that missed one revocation and stored the next hid the loss, in 5 of 5 runs. Each copy now names the span of revisions that
  it covers, from the last one that a majority is known to have. A gap between the spans is a lost revocation. A link from each revocation to the one before it was not built,
  because a trader's second revocation replaces its first.

The first cause also revoked every trader without need, if the missing revocation was among the survivor's unapplied entries. The command now carries the revision that the log must have reached.
That counts only if the log ends in the term of the recorded entry, because a deposed leader can have other changes under the same revisions.

**One lost revocation locked out every trader.** Seeds 10125 and 10173 of the node simulation, at commit 719aa04f, restore both groups to a few seconds before one revocation.
The market recovered by itself, and then refused every bid until the exchange enrolled its traders again. The keypers had the revocation's number, but not its trader.
They now keep the last 128 revocations with their spans, and a recovery reads those if the registry's list has a gap. An eviction shortens the spans, so it shows as a gap too.

| Option | Result |
|---|---|
| Keep all 100,000 at the keypers | Rejected: a register has at most 256 KiB, and each write sends all of it to every keyper |
| Write the list with each confirmation of the record | Rejected: a link too slow for 64 copies of it would stop all receipts |
| One attempt before the revocation's confirmation, repeated by the leader's full report | Built. It adds a round trip and an fsync at the keypers to a revocation. If it fails, the old rule applies |

The rule for files of format 3, which have no spans, must see only the registry's list. One change of more than 128 traders leaves the keypers with some of them and no span, which would pass for complete.
`recoverytest.TestRestoreOfBothGroupsFromBeforeARevocationRevokesNoOtherTrader` failed before. The three tests of the holes above now make such a change, so that they still reach the old rule.

**Cost.** After a recovery that revokes every trader, the exchange enrols them again. [It is now reported](recovery-lost-enrolments.md). A revocation that follows an enrolment reads the whole table of traders once.

**Tests.** `gateway.TestRevocationThatTheRegistryHasEvictedSurvivesARecovery`, `gateway.TestRecoveryFetchesAllRevocationsOverASlowLink` and
`recoverytest.TestRestoreOfBothGroupsFromJustBeforeAnAcknowledgementIsDetected` failed before the fix.
So did `recoverytest.TestRestoreRevivesNoTraderWhoseEnrolmentWasNotAppliedInTheBackup`, `TestLaterRevocationHidesNoLostOne` and
`TestRevocationThatOnlyTheSurvivorsUnappliedEntriesHoldRevokesNoOtherTrader`.
