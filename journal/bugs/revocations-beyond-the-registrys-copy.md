# A recovery revived a trader whose revocation the registry had lost, and timed out with many revocations

**Found by** a model that read the code. Tests then showed both.

**How it showed.** A trader was revoked while one gateway was down, and 100,000 others after it. After a recovery from that gateway it was enrolled. The design admitted
the same for a restore of both groups. Separately, with 100,000 revocations and 800 KB/s to the registry, no recovery succeeded in three minutes.

**Causes.** The registry keeps the last 100,000 revocations, and a recovery could not tell that one was missing. Each of a recovery's
calls to the registry returned the whole list, and had 5 s.

**Fix.** A recovery can now tell: the list is full and its oldest entry is newer than the survivor, or the record, which the keypers hold too, names a
later revocation than any in the list. It then revokes every trader. Refusing revocations at the limit was rejected, because it would keep a thief enrolled.

A recovery's calls return a hash of the list. It fetches each distinct list once, and a transfer's timeout allows 20 KB/s.

**Cost.** After such a recovery the exchange enrols its traders again.

**Tests.** `gateway.TestRevocationThatTheRegistryHasEvictedSurvivesARecovery`, `gateway.TestRecoveryFetchesAllRevocationsOverASlowLink` and
`recoverytest.TestRestoreOfBothGroupsFromJustBeforeAnAcknowledgementIsDetected` failed before the fix.
