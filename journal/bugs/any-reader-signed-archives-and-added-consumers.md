# Any reader could sign an archive and stop all expiry

A model-run tester found it, although SECURITY.md stated it. A reporting job's credential, revoked and expired, signed files in which a valid bid was invalid, and `archive query` accepted them.
Any such credential could also add a consumer, which stops the expiry until the disks are full. Both needed only `read-bids`.

They now need the scopes `write-archive` and `add-consumers`. No credential signs a round that was due after its expiry. `--signer` pins the archiver's name, and `verify` prints the signers.

The difficulty was that existing archives have `read-bids` signers, and that running nodes refuse a grant with an unknown scope.

| Option | Verdict |
|---|---|
| New elements of the claim `scopes`, enforced from a new data format on | An archiver could get its new credential only after the last gateway and opener were upgraded, and an archiver of the earlier version could not load it |
| Refuse every `read-bids` signer unless the reader names it | Closes the hole at once, but no existing archive would open as before |
| Pin the signer in the first manifest | Whoever can replace one file can replace all, and the head |
| **A claim `reader_scopes`, which every new grant has** | Chosen. Earlier versions ignore it. A grant without it is from before the scopes, and keeps what it could do |

What remains:

- A credential of an earlier version can add consumers until it is revoked or expires. It can sign rounds that were due before its expiry, so at most those of 366 days after the upgrade. A reader warns of such a signer, and `--signer` refuses it.
- A revoked `write-archive` credential, and any former root key, can still sign. An offline reader cannot see a revocation. The full `verify` and the comparison of the last file's hash remain the defense.

Cost: a new credential that adds a consumer or runs an archive needs one more `--scope`.

Tests: `cli.TestReaderNeedsFurtherScopesForConsumersAndArchives` and `archive.TestOnlyTheExchangeSignsAnArchive`, which failed before, and `archive.TestSignerNeedsItsScopeAndRoundsBeforeItsExpiry`.
