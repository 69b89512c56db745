# The keypers and a restored registry kept contradicting assignments

**Known from** [the design of the registry's witness](../registry-witness.md#what-remains).

**How it showed.** A restored registry read the keypers. They then fetched a lost assignment from a returning gateway, and the registry signed another before it heard of that. Only a wipe and a recovery of the registry ended the conflict.

**Cause.** A node discarded an assignment only for a confirmed one, and a confirmation needs 22 keypers that hold no other.

**Fix.** A current registry node has every confirmed assignment. So if a current majority has another, the keypers' one has reached no client, and a keyper refutes it as it does a relayed one.
It does not if a round that is due within 4 s would change its epoch: it may have issued a share, and one round must not get two keys.

| Option | Verdict |
|---|---|
| The registry's read leaves a fence, after which keypers take unconfirmed assignments only from registry nodes | Releases would stop when the keypers hear the registry only through relays. Not built |
| The registry yields | Its log is committed, and it has no command that takes an assignment back |

**What remains.** The conflict needs an operator if the versions have different epochs, and the partition lasts until those rounds are due, normally an epoch later. The keypers have then released under their version.

**Cost.** A keyper with an unconfirmed relayed assignment asks the registry twice instead of once in each pass.

**Tests.** `registry.TestKeypersDiscardALostExtensionThatTheyFetchWhileTheRegistrySignsAnother` was the expected failure. `registrysync.TestKeyperKeepsAnAssignmentWhoseDueRoundsWouldChangeTheirEpoch` covers the exception.
