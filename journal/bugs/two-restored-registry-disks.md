# Two restored registry disks can lose acknowledged commands

**Known from** the design's own limits. A model then wrote tests for it.

**How it shows.** A command is committed on three of five nodes. Two of those are restored from older backups and start while the third is down.
The four elect a leader that lacks the command. With all five running, nothing is lost, also if the leader was restored or the third is slow.

**Why it is not fixed.** The four running nodes see exactly what they would if the two had merely restarted and the command had never been
proposed. In that case the group must resume with four of five. Either that promise goes, or a commit needs four nodes, or an outside party
records every commit, as the registry does for the gateways. None of these was built. Published assignments and rosters are imported again from the other nodes.

**Tests.** `replication.TestTwoRestoredDisksLoseNothingWhileTheLastHolderIsDown` is an expected failure. `TestTwoRestoredDisksLoseNothingWhileTheOtherVotersRun` passes.

## A second model's check

**The argument holds for the log.** It needs no assumption about timing: the two restored disks are states that those nodes really had, and the other two never saw the command.
A fence in a higher term, as the gateways use, only finds a holder that runs.

**The keypers do not refute it.** They could record every commit, but the registry must also commit in their outage, to extend the schedule and to replace gateways. With them and two registry nodes down, a
commit has three holders and no witness. Using them only when they run would narrow the case and not remove it, and they already serve that way for everything that is published. Three of five nodes fail here, which is beyond the tolerated minority.

**What a user can lose.** The registry's log holds no bid, key or proof, and the gateways' generations are in other files.

| Lost command | Effect |
|---|---|
| An assignment | A new signature needs a restored node, which first fetches the copies of a threshold of keypers. An extension is [signed again unchanged](schedule-forks.md) |
| A roster that a running node holds | It is imported again. `registry.TestTwoRestoredRegistryNodesLoseNoRosterThatTheKeypersHold` shows that |
| A roster that no running node holds | It returns with its holder, unless another was committed meanwhile. Then it is lost, although its command had reported success |
| A DKG's entries | An unfinished DKG is repeated. The keypers [keep copies](lost-boards.md) of a finished one |
| An approval of a pending roster, or a request for a DKG | The operator must repeat it |
| An erasure vote | The erasure waits for the votes on the next epoch |

Only the second row was tested; the others are by reading.

## A further check, of both arguments

By a model that wrote neither. **The proof holds for the log, but not for every loss that a user can see.**

- **The log: confirmed.** In the twin run, the two nodes crash at the moment of their backups and nothing is proposed. The four then have the same disks and get the same messages, so
  no election rule can separate the runs. Waiting for the fifth would let one dead node stop the registry after a power loss. No change of the elections can make the expected failure pass.
- **It needs more than three faults.** The other two nodes must also miss the command until its three holders have failed.
- **A user loses an acknowledgement, which need not follow from a commit.** The registry could commit on three nodes, and report success only once a fourth has the command.
  But the loss arises only when no fourth gets it. So this would turn every approval with two nodes down into an unknown outcome, and the registry must tolerate two.
- **With the keypers and gateways down too, the proof is complete.** An acknowledged approval has three holders at most. Such approvals are needed, for example to reach keypers that have all moved.
- **While the keypers run, a fix is possible and was not built.** They hold committed rosters, but no pending approvals. Approvals are signed and name their roster's predecessor, so the keypers could
  store them before the acknowledgement, and a starting registry could import them. That needs a new call, a bounded file at each keyper, and a rule that keeps a replaced proposal from returning.

So the proof covers rosters and approvals from an outage of the keypers and gateways. For the others, the bug is open without an attempt. This check was by reading.

## The fix

That check's proposal was built: [the keypers store approvals and rosters](../registry-witness.md) before the acknowledgement, and the registry refuses both while fewer than 22 are reachable. Only a change of addresses is exempt.

The log itself still loses the command, as the proof says it must. So the expected failure, which asserted on the log, was replaced by `registry.TestRestoredRegistryNodesLoseNoApprovalWhileItsOtherHoldersAreDown`.
That test has the same faults, and asserts on the first answer that a client gets afterwards, at a node that never restarted.
