# A recovery changes the signers of a proof that no survivor holds (no fix exists)

**Found by** a model that checked records of requests. Promise 6 had got its exception after a failing run.

**What was checked.** A recovery starts from the newest log, which has every committed entry of the other survivors, and copies the archive from any of them.
`recoverytest.TestRecoveryKeepsEveryProofThatASurvivorHolds` and `TestRecoveryKeepsTheProofsThatOnlyAnOlderSurvivorHolds` stop a signer, so that a proof
that was collected again would differ. In the second, the newest survivor has lost its archive and the recovery has both flags.

The second found a stall. An older survivor cannot apply its last log entries without a leader, and refuses reads that may need them. That failed the recovery's salvage
even with `--ignore-unreachable`, which now takes such a refusal for the end of that copy. **With that flag, a proof that only those unapplied entries hold is collected again:** the last
one changed in three of four runs. Without the flag the recovery is refused. Letting the survivor apply entries on the word of the registry's record was not tried.
`backfill.TestSalvageKeepsAnAttestationThatAnOlderSurvivorHasNotApplied` shows the salvage's loss, and is an expected failure.

The [salvage](repair-gives-up-intact-data.md) that changed a proof is fixed.

**Why the rest has no fix.** A proof must exist as soon as any 43 keypers have attested (promises 3 and 6), so its signers depend on who was up and on the order of arrival.
No rule that is fixed in advance can choose them. Take two runs in which the gateways committed different signers, and then lost every copy. The keypers' and the
registry's disks are the same in both, so a recovery returns the same proof in both, and it differs from one of the two that were served.

Storing the signers at the registry before a proof is served would not be enough. The proof holds their signatures, and up to 21 of those keypers may never answer again.
The registry would have to keep the whole archive, about 3 KB a round for good, as more replicas of it. A proof would then wait for the registry's disks, and
would change in the same way once those copies are lost too. That was not built.

**What a client keeps.** The key, its signature and the earlier proof stay valid.

**A second reader,** a model that wrote none of this, checked the argument on paper. The argument holds for a proof that no survivor has. For one in a survivor's unapplied entries a fix remains to try: apply them up to the registry's recorded position.
