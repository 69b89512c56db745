# An address change after a restore can contradict a confirmed roster

**Open.** Found by reading [the witness rule](../registry-witness.md), and then reproduced by `registry.TestAddressChangeAfterARestoreDoesNotContradictAConfirmedRoster`, an expected failure.

**How it shows.** Roster version 1 is confirmed and served. The registry is restored from before it, and starts while the keypers are down.
A threshold of their operators approves another version 1, which changes only an address. The registry acknowledges and serves it, in 10 runs of 10.
Some operators thus have to approve two rosters of one version. [The design page](../../docs/design/registry.md#conflicting-copies) has the remedy.

**Cause.** `server.execute` exempts address changes from reading the keypers, because the registry may reach none until it has their new addresses. It cannot tell a restore from a restart.

| Option | Result |
|---|---|
| Remove the exemption | Built and dropped. The second roster was refused as `unavailable`, but so was every address change without keypers: `TestRestartedRegistryAcceptsNewAddressesWithoutKeypers` and `TestExtensionUnderALostRosterIsServedInOneVersion` failed |
| Dial the addresses of an approved proposal, and commit it only after reading the keypers | Not built, and the likeliest fix. The mesh needs addresses from outside the roster chain, and the approvals need a state before their commit |
