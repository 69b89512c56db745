# Restored gateways of the old version call an upgraded survivor unreachable

**Found by** a model that tested the operator's tools.

**How it showed.** After the activation of format 4, two gateways of three were restored from earlier backups, together with the old binary. The third ran with all data.
The two advised to start it or to pass `--ignore-unreachable`, and it gave no advice. A recovery with that flag starts from the backups, and marks the later rounds.

**Cause.** A replica forgot a peer whose version cannot read its format, and so never echoed that peer's status. Only its log said that the peer needs an upgrade.

| Option | Verdict |
|---|---|
| Refuse the old binary in the handshake | Done for versions before format 4, but the bug would return with the next format |
| The witness refuses a claim from a lower format | Stops the recovery, but the advice stays wrong. It also blocks a recovery from old backups when no survivor exists |
| **The survivor echoes the old peer, as it does a peer of another generation** | Needs no change in the old binary |

The echo had been left out for fear that the old replicas would count the survivor when they decide whether they may vote again. They do, and that is safe: its status is true,
and it drops their Raft messages and fence requests, which the network could do as well.

**Fix.** The old gateways now name the survivor as the newest replica, and a recovery there asks to upgrade them first.

**Test.** `replication.TestRestoredMembersOfAnOldVersionSurveyTheUpgradedSurvivor`, which was an expected failure.

The registry also refuses the claim of a gateway that cannot read the market's recorded format, which holds even if the survivor is down.
The test is `registry.TestClaimOfAGatewayThatCannotReadTheMarketsFormatIsRefused`. A gateway of c8ecc101 reports that refusal only as too few answers of the registry.
