# A lagging gateway does not catch up while the load exceeds one connection

**Found by** a model that measured across regions; see [the figures](../final-figures.md#a-lagging-gateway).

**Cause.** A current follower gets each command from its proposer. One that is over 2 s behind gets all of them from the leader, over one connection.

**Not fixed.** In the test each link carries 40 of 100 commands a second. A follower that was cut off for 3 s was 2,300 entries behind 20 s later.
No fix was built. A follower could fetch entries of the leader's term from all peers and pass them to Raft as appends. But the leader would keep
filling its own connection with the same entries, and needs a rule for returning to references. Shrinking the admission window instead would let one slow gateway cause refusals.

**Test.** `replication.TestLaggingFollowerCatchesUpUnderLoad` is an expected failure.
