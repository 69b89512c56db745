# A rolled-back gateway with a damaged state blocks its market's recovery

**Found by** a model that checked records of requests, after a power loss that followed an unsynced restore.

**How it shows.** Three of five gateways return with old disks and take new Raft IDs. One of them then loses tables of its state. The market does not recover by itself, although all five run.
The others wait for that gateway, and it asks for the other members to be started. No bid is lost.

**Cause.** A repair accepts only a state that lists the replica's Raft ID, and no state lists the new one. The replica gives up its files only if a majority runs without it.
That needs the recovery, which waits for every running replica.

**Way out.** Stop that gateway, run `admin recover --ignore-unreachable` where `status` says, and start it again.

**Not fixed.** Two changes were considered, and neither was built. The replica could take a state that lists its former Raft ID, or give up its files once a running peer has applied as much as its log holds.
Both need proof that its log is of the peer's generation, which only its unreadable state records. A mistake would discard the only copy of acknowledged bids.

**Test.** `replication.TestRolledBackReplicaWithADamagedStateBlocksNoRebuild` is an expected failure, with a control that passes.
