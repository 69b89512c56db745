# An address change after a restore could contradict a confirmed roster

Found by reading [the witness rule](../registry-witness.md), and then reproduced by `registry.TestAddressChangeAfterARestoreDoesNotContradictAConfirmedRoster`.

**How it showed.** Roster version 1 is confirmed and served. The registry is restored from before it, and starts while the keypers are down.
A threshold of their operators approves another version 1, which changes only an address. The registry acknowledges and serves it, in 10 runs of 10.
Some operators thus have to approve two rosters of one version.

**Cause.** `server.execute` exempted address changes from reading the keypers, because the registry may reach none until it has their new addresses. It cannot tell a restore from a restart.

| Option | Result |
|---|---|
| Remove the exemption | Built and dropped. The second roster was refused as `unavailable`, but so was every address change without keypers: `TestRestartedRegistryAcceptsNewAddressesWithoutKeypers` and `TestExtensionUnderALostRosterIsServedInOneVersion` failed |
| Log every approval but the last, and dial the proposed addresses after that one | Not built. Two approvals at different nodes can each look like the last but one, and commit the roster together |
| A flag in the command that forbids the commit | Not built. Released nodes would ignore it, and their states would diverge |
| **Keep the approvals out of the log until the registry has read the keypers** | Chosen. The proposal copies already merge in any order, and the code that restores lost approvals already moves them into the log. The mesh already dials several addresses of one node |

**The reverse order had the same result.** A registry without keypers served an address change at once, a restore lost it, and another roster took its version.
Such a roster now waits for its confirmation like any other, which deleted the exception from the confirmed schedule.

`TestRestartedRegistryAcceptsNewAddressesWithoutKeypers` required the commit that was the bug. `TestRestartedRegistryReadsTheKeypersAtTheirProposedAddresses` replaces it:
all keypers really move, the approvals arrive at three nodes, and the registry restarts between them.
