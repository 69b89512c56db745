# During an upgrade, rounds did not open while the gateways reached no keyper

**Found by** a model-run tester. With the registry and the gateways upgraded and the keypers not, a released round stayed unwitnessed. An older CLI has no option to accept that.

**Cause.** A keyper below wire level 6 refuses an entry whose signer is not the caller, so the [relay](opened-round-changed-after-a-restore.md) found no holder. An older registry node has no relay.

**Fix.** Such a keyper counts as a holder while it is connected to the relaying node, as one of level 4 does for every write. Such a registry node counts as a confirmation after 700 ms, in which the other routes can win.
A switch at the activation of the format was no option: the gateways activate it before the keypers are upgraded.

**Cost.** Until the registry and the keypers are upgraded, a restore of both groups can change the unacknowledged bids of such a round without a mark, as in the previous release.

**Tests.** `quorum.TestConnectedKeyperThatPredatesRelaysCountsAsAHolder`, `witness.TestOnlyARegistryNodeThatPredatesRelaysCountsAsAConfirmation`
