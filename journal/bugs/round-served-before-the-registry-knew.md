# A restore from very recent copies could change a round that had been served

**Found by** reading the [confirmation](restore-from-recent-copies.md) while looking for a way to [restart with two voters down](restart-while-two-are-down.md).
A model that checked a record of clients' requests showed it on real processes at the same time.

**Cause.** Only receipts and the exchange's changes waited for the registry. A close, the root behind it, its anchor and a proof left at once, and the
leader reported them up to a second later. Gateways restored from copies of that second went on without a recovery. If a bid had been committed after the
copies and its confirmation had not arrived, they signed the same round again without it, and without a mark. They could also choose other signers for a proof.

**How it showed.** A test reads a root, an opening or a proof, kills the gateway and restores a copy from just before. The restore went undetected in 9 of 9 runs.
The model added a bid that committed after its client's timeout: an anchored, opened round came back with one bid fewer and no anchor, in 2 of 2 runs.
With the fix, its script finds that round marked.

## Options

| Option | Verdict |
|---|---|
| Confirm each read like a receipt | Adds a round trip and a write to every call of an opening, and stops rounds while the registry's disks hang. Not built |
| Apply a command only once the registry knows it | The offer would leave a round trip later, which is the whole default margin between regions. Not built |
| **Announce each close to the registry's memory, beside the offer** | The round trip lies within the margin and the release |

## The fix

Every gateway announces its applied position after a close or new attestations. Bid sets wait for that, and so do proofs of the rounds whose
attestations changed since the last announcement. Older proofs need no registry. An offer carries its position, because a wait before it would cost anchors:
a registry node records the position before it countersigns, and refuses one below a fence.

A first draft announced `GetCommitted`. That can come from the leader's answer to a forwarded proposal, so a gateway with a contradicting state could have passed.

The first version broke long margins, which a model that tested it found: a repeated offer kept its first position, so a fence cost the anchor of every
round that had closed but was not due. Each repetition now reads the position again. The test of that also showed that a restarted gateway never offered the rounds that had closed before its start.

**Cost.** Two small calls per round from each gateway to each registry node, and one round trip to the registry for a new proof.

**The registry restored too.** The first version told only the registry, whose copy reaches the keypers every 2 s. A model that tested it restored both groups, and an anchored round
came back with one bid fewer and no mark, in 3 of 5 attempts. Readers now also wait for the [paced calls to the keypers](restore-of-both-groups.md#the-cost-had-no-bound), beside the
announcement. A gateway makes them only while it has had a reader in the last 5 s, so a market that nobody reads costs the keypers nothing. The script now finds the round marked.
Keypers that are down are not awaited. If more than 21 of a committee hang, a read waits for 2 s once, as a receipt does.
`recoverytest.TestRestoreOfBothGroupsFromJustBeforeAServedRoundIsDetected` and `TestBidRootsDoNotWaitForKeypersThatAreDown` test that.

**Late attestations.** A model that read the change suspected, and `gateway.TestLateAttestationWithholdsNoProofWhileTheRegistryIsDown` showed, that one late attestation
withheld the proofs from its round on while the registry was down. Only the lowest changed round was recorded. A gateway now counts each round's attestations
since the last announcement, and a proof waits only if they reach into its threshold. After a restart it has no counts, so every proof waits for its first announcement.

That test then failed in CI, and in 1 of 150 runs under load. The count rises before a reader can see the attestation, so one that was applied just after the read
exceeded the later attestations of the proof that had been read. A repeated late attestation did so until the registry returned. A gateway now also records the keypers,
and a proof waits only if one of its own signers is among them. That costs two bytes for each attestation that is not announced.
`bidlog.TestLateAttestationThatFollowsTheReadChangesNoProof` tests both orders. With a pause of 100 ms after the read, the first test failed in 8 of 8 runs before this fix, and in none after it.

**Left.** The announcement is in memory for the length of one write. A crash of a registry majority and of the keypers within that time, together with such a restore, is undetected.
A removed keyper's handover does not wait for an announcement.

**Tests.** `recoverytest.TestRestoreOfCopiesFromJustBeforeAServedRoundIsDetected`, `TestRoundsThatClosedBeforeARestartAreAnchored`, `witness.TestPositionBelowAFenceOrOfAnOlderGenerationIsRefused`.
