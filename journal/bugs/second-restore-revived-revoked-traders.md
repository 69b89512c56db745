# A second restore revived revoked traders

**Symptom.** Take backup A, enrol 140 traders, take backup B, and revoke them all. Restore both groups from A, and then the gateways from B. Twelve revoked traders were enrolled again, and could bid. a511500d has the bug too.

**Cause.** The first recovery lacked some revocations, so it revoked every trader. But it could name only the traders of A and the keypers' last 128.
Its leader's full report then told the registry that this list was complete from revision 0. The second recovery found no gap, and kept the other traders of B.

**Fix.** A recovery that revokes every trader also revokes `AllTradersID`, a digest for which nobody has a key. It travels to the witnesses like any revocation, in the same report that closes the gap.
A survivor whose log does not reach that revocation's revision revokes every trader too. A recovery never repeats this revocation by itself, because that would raise its revision above backups that are complete.

**Rejected.** Starting the new generation's spans above the gap needs the gap in the replicated state and in every report. The marker needs no new message.

**Test.** `TestRestoreOfANewerBackupRevivesNoTraderThatAnOlderOneDidNotKnow`. Its first version passed without the fix, because the second restore came before the full report.

**What remains.** A recovery by a511500d left no marker. The backup of an abandoned generation, whose revisions can exceed the marker's, was not tried.
