# The released rounds of an unfinished batch had no proofs

**Found by** a model that read the project's records.

**How it showed.** With proof version 2, a keyper signed a batch only once it held the last release. If releases stopped, up to 31 opened rounds had no proof until they resumed, and never got one if the committee was lost.

**Cause.** No signature of those rounds existed before the batch's end.

**Fix.** After each release a keyper signs and pushes the prefix of the batch that it has synced and dated. The encoding already had a round count, so verifiers are unchanged.
The gateways' leader keeps each keyper's longest prefix in its inbox, unverified. It drops them once the batch has its proof, and archives them once a release is a second late. It then also pulls prefixes, which serves a new leader.

Prefixes are stored under the batch's first round, in the same sequence as whole batches. A round's proof is the first threshold of those that cover it, one for each keyper.
That sequence is only appended to, so a served proof does not change when the batch ends. The keypers need not agree on a prefix.

| Option | Result |
|---|---|
| Keypers sign the prefix after a second without a release | The first plan, dropped before it was built. Releases mostly stop because 22 keypers have failed, and the other 42 are no threshold |
| Archive every prefix | As many bytes as version 1 |
| Single attestations under each round | No order exists between the records of two rounds, so a proof's signers could change at the batch's end |
| **Push every prefix, and archive them only in a stall** | Built |

**Hazards.** A prefix of one round is a plain attestation. A record that starts with one and continues with batches can have the size of an insertion, so plain ones come last, and `AddAttestations` checks that.
A cursor passes only whole batches. A gateway of a named market used to wait for the batch's last release before it asked for a proof, and now waits until that is a second late.

**Compatibility.** An older gateway drops a prefix, because its round count does not match. It would also drop a keyper's second attestation from the archive, so prefixes are archived only with data format 6.
An older keyper sends none. An older gateway of a named market still waits for the batch's end.

**Cost.** A keyper signs and sends once a round, as with version 1. Gateways verify and store no more than before, except for one prefix for each keyper and stall. The CPU time was not measured.

**What remains.** As with version 1, a round has no proof while fewer than a threshold of its keypers have delivered a signature to a gateway that still runs.

**Tests.** In `archive`, `TestRoundsOfAnUnfinishedBatchKeepTheProofsOfALostCommittee`, `TestPrefixesOfAnEndedBatchProveItsEarlierRounds` and `TestPrefixesArePulledOnceAndPassNoCursor` failed before.
`operationstest.TestRoundOfAnUnfinishedBatchGetsItsProofWithoutAThresholdOfKeypers` runs separate processes.
