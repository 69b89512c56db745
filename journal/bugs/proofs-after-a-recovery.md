# A recovery changes the signers of a proof that no survivor holds (no fix exists)

**Found by** a model that checked records of requests. Promise 6 had got its exception after a failing run.

**What was checked.** A recovery starts from the newest log, which has every committed entry of the other survivors, and copies the archive from any of them.
`recoverytest.TestRecoveryKeepsEveryProofThatASurvivorHolds` and `TestRecoveryKeepsTheProofsThatOnlyAnOlderSurvivorHolds` stop a signer, so that a proof
that was collected again would differ. In the second, the newest survivor has lost its archive and the recovery has both flags.

The second found a stall. An older survivor cannot apply its last log entries without a leader, and refuses reads that may need them. That failed the recovery's salvage
even with `--ignore-unreachable`, which now takes such a refusal for the end of that copy. With that flag, a proof that only those unapplied entries held was collected again, although that survivor had served it:
a replica stores the commit index only with its next entry.

**Fix.** A recovery that lacks history first tells the other survivors the last committed index of each term, from its own log and the registry's record.
They apply their entries up to there, which also keeps the bids and anchors in them. It is not done at every start, because a record can name an entry that a restored group then goes on without.
**Cost:** a running survivor that cannot apply them fails the recovery until it is stopped.

**Tests.** The second test above no longer waits for the commit index to be stored. It then failed in four of six runs before the fix, and in none of six after it.
`replication.TestOlderSurvivorAppliesItsCommittedEntriesWithoutALeader`, `TestDeposedLeaderAppliesNoReplacedEntry` and `backfill.TestSalvageKeepsAnAttestationThatAnOlderSurvivorHasNotApplied` test the parts.

**Second fix.** If the older survivor's term ended with its crash, or it has no vote, and the newest log does not reach back to that term, nobody knows its last entries to be committed.
That takes 50,000 entries or 256 MiB, or only a newest survivor that has joined from a snapshot. A recovery that has salvaged or given up an archive segment now reads the other survivors'
unapplied entries, and repeats their attestations of that segment's rounds in its own log record. That is safe whether they were committed or not: each was verified, and follows those that the archive has.
**Cost:** a running survivor that does not serve those entries fails such a recovery until it is stopped.
`recoverytest.TestRecoveryKeepsTheLastProofsOfAFormerLeader` failed in 2 of 6 runs on real processes before the fix, because the last entry is not always unapplied.
`replication.TestCommitThatFollowsTheLastReportOfAFormerLeaderIsFetched` replaces the expected failure.

**Third fix.** If the newest survivor had lost a proof's record, but kept a later attestation of that round, the repeated ones followed it, so the proof had that signer.
The entry may be uncommitted. Always putting it first would change a proof that the newest survivor has whole, and always writing it into a gap could hide a lost settlement. Two rules are safe:

- A salvage with `--ignore-unreachable` writes the attestations and anchors of unapplied entries into its gaps if a record's surviving checksum, or the segment's running hash, shows that they were there.
- Otherwise the recovery appends an insertion. A reader puts its attestations at the segment's last gap, unless the round's earlier records already make a proof.

**Cost:** one log command and one form of archive record, both of format 4, which every recovery activates. If the round's schedule entry or segment is unreadable, the recovery logs a warning and only appends.
`recoverytest.TestRecoveryPutsTheLastProofOfAFormerLeaderBeforeALaterAttestation` failed in 4 of 8 runs on real processes without the two rules, and in none of 10 with them.
`backfill.TestRepeatedAttestationPrecedesALaterOneThatWasSalvaged`, `TestSalvageRestoresAnUnappliedRecordByItsChecksum`, `TestRepeatedAttestationsPrecedeALaterOneThatMakesNoProof` and
`TestUncommittedAttestationChangesNoProof` test the parts.

**Where no hash decides.** The proof gets other signers if the record's checksum is lost, the segment has also lost a record that nobody can supply, and the round's remaining attestations make a proof.
Take a run in which the entry was replaced, those attestations were the proof, and the gap held other rounds.
Its disks differ only in the running hash, which cannot be checked without the lost records, so either order is wrong in one of the runs.
By reading, a later attestation that lies between two gaps also stays ahead of the insertion. Inserting at the first gap would instead reorder a proof behind the gap of an earlier salvage.

So the recovery computes the proof for each gap that may have held the attestations. If one differs from the proof that it would serve, or it cannot compute them, it needs `--discard-lost-rounds`
and marks the round. The mark is the existing one, because released verifiers refuse a new field. **Cost:** reading that round's bids, which are all kept, needs `--accept-incomplete`.
The mark is in the default market only. `backfill.TestProofWhoseSignersNoHashVerifiesIsMarked` replaces the expected failure, and `TestProofWithAttestationsOfAnUnknownGapIsMarked` has two gaps.

[A later fix](recovery-changed-a-proof-that-a-survivor-held.md) lets the survivor apply those entries, so this case needs a very old survivor.

The [salvage](repair-gives-up-intact-data.md) that changed a proof is fixed.

**Why the rest has no fix.** A proof must exist as soon as any 43 keypers have attested (promises 3 and 6), so its signers depend on who was up and on the order of arrival.
No rule that is fixed in advance can choose them. Take two runs in which the gateways committed different signers, and then lost every copy. The keypers' and the
registry's disks are the same in both, so a recovery returns the same proof in both, and it differs from one of the two that were served.

Storing the signers at the registry before a proof is served would not be enough. The proof holds their signatures, and up to 21 of those keypers may never answer again.
The registry would have to keep the whole archive, about 3 KB a round for good, as more replicas of it. A proof would then wait for the registry's disks, and
would change in the same way once those copies are lost too. That was not built.

**What a client keeps.** The key, its signature and the earlier proof stay valid.

**A second reader,** a model that wrote none of this, checked the argument on paper. The argument holds for a proof that no survivor has. It proposed the fix for unapplied entries.
