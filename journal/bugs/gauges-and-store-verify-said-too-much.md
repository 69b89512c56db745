# `store verify` and two gauges reported more than they knew

Found by a model-run tester's sweep over all files, and by a model that read the project's records.

| How it showed | Cause | Fix |
|---|---|---|
| A damaged parity file was "intact" | Only the state's data was read | `store verify` compares each file with its parity, without a write |
| So was a deleted `history/ids/manifest` | A new index has none either | Runs without a manifest are damage. An empty manifest precedes the first run, so a crash cannot look like that |
| So was a deleted `founding/*`, after a second start | A stop records the subdirectories that its process has prepared, and only a write did that | Each start prepares it |
| `tuvalo_gateway_spare_anchor_signers` and the live page counted a registry node with a hung disk | They counted connections | A node no longer counts once others have signed, or synced, three more seconds of rounds |
| The disk gauges kept their values while the disk hung | They showed the last sample | They are NaN once that is 5 s old |

**A wrong guess.** Counting countersignatures alone did not find the hung disk: such a node goes on signing, because the others hold its copies. Its reports of synced anchors and denials do stop.

**Cost.** `store verify` reads the protected files once more. The alert for low space does not fire while the disk hangs.

**Tests.** `gateway.TestStoreVerifyFindsDamagedParityAndDeletedRecordsAfterARestart` and `TestGaugesShowAHungDiskOfARegistryNode`. Each of their cases failed before.
