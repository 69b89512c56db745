# A lagging gateway did not catch up while the load exceeded one connection

**Found by** a model that measured across regions; see [the figures](../final-figures.md#a-lagging-gateway).

**Cause.** A current follower gets each command from its proposer. One that was over 2 s behind got all of them from the leader, over one connection.

**Fix.** While commands are being relayed, the leader replaces each committed entry in an append by its hash, without a proposer. The follower takes the command from
its cache, or requests it from any replica whose log has that index. Each source has a window of requests that follows its latency, and a silent one is left out for 10 s.
A follower that has lagged for 2 s says so in its status, and gets no relayed commands until it is current. Raft still receives exactly the leader's messages, and an attempt that fails ends with a full retransmission.
An older node is sent what it was before, and can be asked for commands.

| | Before | After |
|---|---|---|
| Fake time: links of 40 commands a second, a load of 100, cut off for 3 s | not within 20 s | 5 to 8 s |
| The same, cut off for 15 s | not within 40 s | 26 to 30 s |
| Real nodes, one run each: connections of 600 KB/s, a load of about 1.2 MB/s, cut off for 10 s | only after the fault's end, 50 s later | about 20 s |

**Wrong turns.**

- The expected failure had kept only 40 log entries. So its follower waited for a snapshot, which for the test's state machine holds every command. The test now has the default retention, and fails without the fix.
- A window that shrank by one for each late answer oscillated between 1 and 22, and used about 80% of the links.
- The leader at first remembered only the highest index that it had replaced. An append that the follower would reject then kept the whole backlog from being replaced. That was found by reading.
- 4 of 70 runs still failed. A repeated probe kept its entries if the answer to the first one had arrived in the same batch of messages, so the leader sent the backlog twice. With that fixed, 120 of 120 passed.

**Cost.** Catching up under load takes a further round trip, a hash of each entry at the leader, and reads of the other followers' logs. A source that has compacted the entry costs 1 s.
A snapshot still comes from the leader alone.

**After a snapshot** a follower could still lag for good. In fake time it got seven snapshots in 90 s and never caught up. There were two causes.

- Only the leader kept its log for a lagging member. After a transfer that outlasted the usual retention, the leader was the only source again. Now every replica keeps those entries,
  within the leader's bound: 4 GiB or the size of the state, and nothing while its disk is nearly full.
- The leader serves each relayed command once per follower. If that copy went into an append that Raft rejected, the later fetch got no answer, and after 2 s the leader sent the whole backlog itself.
  A reference for fetching now permits another request.

Dropping only the appends before a gap at a timeout did not help, because there was no gap. A follower still lags if the log outgrows that bound during one transfer.

**Tests.** `replication.TestFollowerCatchesUpUnderLoadAfterOneSnapshot`, `relay.TestLeaderServesTheFetchOfACommandThatWasRequestedForARejectedAppend`,
`replication.TestLaggingFollowerCatchesUpUnderLoad`, `relay.TestFetchesOfASilentSourceGoToTheLeader`, `TestDroppedAppendsAreNotFetched`, `TestEntriesBeforeARejectedAppendAreFetchedToo`
