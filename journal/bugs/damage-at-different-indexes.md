# A group waits for good if all its replicas are damaged at different indexes

**Known from** [the design of the repairs](../repairing-damage.md).

**How it shows.** Every replica has a table that its parity cannot repair, and their stored states are at different log indexes. None can load its state. They keep their files and wait.

**Cause.** A state is rebuilt from copies at one index. Copies at other indexes help only for the keys that no entry in between writes,
and those keys were known only for the commands of format 1, which has no parity.

**Partly fixed.** The later formats now use that repair too, if no membership change lies between the two states. It then needs either no command in between, or a list of each command's writes.
The gateways' list says only that the commands of bids and rounds write no trader, revocation or result of a trader change. `bidlogtest` checks that against every batch in every test that uses it.
So a market should heal if the damage of any one gateway is confined to those keys. That was tested with a model of the list, and not on real gateways.

**What remains.** The group still waits if each gateway has damage in the keys of rounds, if a trader changed between the indexes, or if it is the registry and a command lies between them.
Those keys depend on the state, and a wrong list would give a wrong state. Three general ideas were rejected without being built:

| Idea | Why not |
|---|---|
| Replay the entries on a state that has the missing range from the later index, and watch the writes | A command that finds its own effect writes nothing, so the replay can hide a change |
| Store the keys of each batch in the state, for the last seconds | Exact, but it adds a key for each bid, and snapshots and older versions would have to skip the records |
| Keep a checkpoint at an index that all replicas share, with the log since | Exact. But every replica must flush at that index, the checkpoint keeps obsolete tables and needs parity too, and the gateways' history would have to replay from it. There was no time for that |

**Tests.** `replication.TestReplicasOfTheCurrentFormatCompleteEachOtherInUnwrittenKeys` and `TestReplicasOfTheCurrentFormatCopyNoKeyThatMayDiffer`.
`TestReplicasOfTheCurrentFormatThatStopAtDifferentIndexesCompleteEachOther`, whose state machine has no list, is an expected failure.
