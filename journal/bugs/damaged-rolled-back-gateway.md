# A rolled-back gateway with a damaged state blocked its market's recovery

**Found by** a model that checked records of requests, after a power loss that followed an unsynced restore.

**How it showed.** Three of five gateways returned with old disks and took new Raft IDs. One of them then lost tables of its state. The market could not be recovered, although all five ran.
The others waited for that gateway, and it asked for the other members to be started. No bid was lost.

**Cause.** A repair accepted only a state that lists the replica's Raft ID, and no state listed the new one. The replica gives up its files only if a majority runs without it.
That needs the recovery, which waits for every running replica.

**Fix.** The repair needs proof that the log is of the peer's generation, which only the unreadable state recorded. A replica that keeps its log under a new Raft ID now copies
the low 24 bits of that ID from the group ID. If no state lists its ID, it takes one whose group ID has those bits. It so keeps its log, which may be the newest.

**Rejected.** Giving up the files once a peer's log is as new, because that does not help the replica with the newest log. A field in the log's metadata, because that changes the format.

**Cost.** Such an ID has 39 random bits, and passes for another generation's with a probability of 2^-23. An ID that an earlier version chose has no such bits.
The repaired replica may be as new as its source, and then no longer proves the rollback. `status` then asks for `admin recover`, without a flag.

**Not changed.** A damaged replica for which no peer has a recent enough state may hold the only copy, such as a removed gateway of a wiped market.
The recovery waits until the operator stops it, as `status` and the guide say.

**Tests.** In `replication`: `TestRolledBackReplicaWithADamagedStateBlocksNoRebuild`, `TestRejoiningReplicaWithADamagedStateKeepsTheNewestLog`,
`TestRejoiningReplicaTakesNoStateOfAnotherGeneration` and `TestSurveyWaitsForADamagedOnlyCopyUntilItsNodeStops`.
