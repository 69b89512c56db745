# Two restored registry disks can lose acknowledged commands

**Known from** the design's own limits. A model then wrote tests for it.

**How it shows.** A command is committed on three of five nodes. Two of those are restored from older backups and start while the third is down.
The four elect a leader that lacks the command. With all five running, nothing is lost, also if the leader was restored or the third is slow.

**Why it is not fixed.** The four running nodes see exactly what they would if the two had merely restarted and the command had never been
proposed. In that case the group must resume with four of five. Either that promise goes, or a commit needs four nodes, or an outside party
records every commit, as the registry does for the gateways. None of these was built. Published assignments and rosters are imported again from the other nodes.

**Tests.** `replication.TestTwoRestoredDisksLoseNothingWhileTheLastHolderIsDown` is an expected failure. `TestTwoRestoredDisksLoseNothingWhileTheOtherVotersRun` passes.
