# A leader with a full, hung or slow disk kept leading

**Found by** three models that tested bids, disks and field reports. With the leader's history volume full or hung, no gateway acknowledged a bid.
With 2 s for each of its fsyncs, 22 to 50% of the bids were refused. The other four gateways were healthy each time.

**Cause.** The leader answers only what it has synced and applied itself. It stepped down only if one write of its Raft log took over 3 s,
or waited for space. Nothing timed its apply.

**Fix.** Each replica samples the age of its append and its apply on every tick, and reports their moving average in its status. One whose average
has been over 50 ms and over four times that of enough other voters for 1.5 s steps down, and does not campaign until the group has lacked a leader for 1 s.
"Enough" is a majority if its log is slow, and one if only its apply is. Disks that are slow for everybody therefore cause no election.

It steps down instead of transferring, because the message that starts a transfer waits for a write to the slow disk.

**Cost.** One election, in which the commands under way get an unknown outcome and are repeated. A single write of over 3 s still ends a
leadership, whatever the other disks do: in the test cluster, 2 s for every fsync of all five did that.

**Tests.** `replication.TestLeaderWithSlowStorageIsReplaced`, `TestLeaderWithAHungApplyIsReplacedWhileTwoVotersAreDown`,
`TestStorageThatIsSlowForEverybodyCausesNoElection`, `TestSingleSlowWriteCausesNoElection`
