# Restored gateways of the old version call an upgraded survivor unreachable

**Open.** **Found by** a model that tested the operator's tools.

**How it showed.** After the activation of format 4, two gateways of three were restored from earlier backups, together with the old binary. The third ran with all data.
The two advised to start it or to pass `--ignore-unreachable`, and it gave no advice. A recovery with that flag starts from the backups, and marks the later rounds.

**Cause.** A replica forgets a peer whose version cannot read its format, and so never echoes that peer's status. Only its log says that the peer needs an upgrade.

**Way out.** Upgrade the restored gateways. Their survey then names the survivor.

**Not built.** The old binary's advice changes only if the survivor echoes it. An echo also makes the survivor count when the old replicas decide whether they may vote again,
and that has not been tested with the old binary.

**Test.** `replication.TestRestoredMembersOfAnOldVersionSurveyTheUpgradedSurvivor`, an expected failure.
