# A removed keyper's attestations could be lost at its retirement

Both forms were known, and had become exceptions to promise 6: the first after a failing run at 64 keypers, the second by design.

## How it showed

- A removed keyper that was down during the takeover returned, and retired without attesting the rounds that it had missed.
- If the gateways were away for 48 hours after a change of the committee, the erasure went ahead, and the old committee's last rounds never got a proof.

## Cause

Releases and attestations travel only over the mesh, which refuses a keyper once its last epoch is erased. That keyper then told its operator to stop it and delete its keys.

## Fix

An attestation needs only the identity key. So the keyper asks the default market's leader, at its public listener, which of its rounds lack one. It sends those that it has saved.
For the others it verifies the releases in the answer and signs them. It reports itself retired only once the leader finds no further round.

Two other ways were rejected without being built. Delaying the erasure for every removed keyper would keep the secret shares for as long as a dead one is dead. Readmitting it to the mesh would admit its keys for good.

## Cost

A removed keyper is retired only while the default market has an upgraded leader. It dates a missed round by the later of its own and the gateway's clock, because it cannot reach the registry's.
That time precedes the release only if both are slow, and counts toward a proof only for a round that had none.

## Tests

`TestKeyperThatWasDownDuringItsRemovalErasesItsSharesAndRetires` has a new check. `TestRetiredCommitteeSuppliesTheProofsThatTheGatewaysLack` stands for the 48 hours by wiping the gateway.
