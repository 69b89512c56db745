# The keypers and a restored registry kept contradicting assignments

**Known from** [the design of the registry's witness](../registry-witness.md#what-remains).

**How it showed.** A restored registry read the keypers. They then fetched a lost assignment from a returning gateway, and the registry signed another before it heard of that. Only a wipe and a recovery of the registry ended the conflict.

**Cause.** A node discarded an assignment only for a confirmed one, and a confirmation needs 22 keypers that hold no other.

**Fix.** A current registry node has every confirmed assignment. So if a current majority has another, the keypers' one has reached no client, and a keyper refutes it as it does a relayed one.
It does so only if that version gives each of its rounds the same epoch, and takes no further entry until it has rolled back: one round must not get two keys.

| Option | Verdict |
|---|---|
| The registry's read leaves a fence, after which keypers take unconfirmed assignments only from registry nodes | Releases would stop when the keypers hear the registry only through relays. Not built |
| Also discard another epoch, unless one of its rounds is due within 4 s | Built first. A review showed that a keyper which pauses between the check and its rollback can issue shares of both epochs. It needs an atomic stop of the shares, and a bound on those of earlier processes |
| The registry yields | Its log is committed, and it has no command that takes an assignment back |

The first version refuted only the first conflict, and stopped at a gap. After their rollback, keypers fetched the newest lost entries again, with a gap before them, and the test hung in three of six runs.
A keyper now refutes every entry whose index or first round the registry gives to another.

**What remains.** The conflict needs an operator if the versions have different epochs.

**Cost.** A keyper with an unconfirmed relayed assignment asks the registry twice instead of once in each pass.

**Tests.** `registry.TestKeypersDiscardALostExtensionThatTheyFetchWhileTheRegistrySignsAnother` was the expected failure. `registrysync.TestKeyperKeepsAnAssignmentWhoseRoundsWouldChangeTheirEpoch` covers the exception.
