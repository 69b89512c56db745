# A restart dropped the replaced committee of an unreleased lock

A model-run tester suspected it by reading. It showed with in-process nodes: a handover stalled until the hourly erasure had passed the old keyper, and ended in an auction's last ten seconds.
The other nodes then restarted. They refused the old keyper, which alone had the lock's sharing, so the auction did not open, and `status` suggested a takeover.

An unreleased lock only delayed the removal of a committee that the process already kept, so that a wiped node would not admit every retired one.

A node now also keeps the committee of the last lock of earlier keypers, while that lock is neither released nor erased. The same steps then opened the auction.

Until the log has that sharing's erasure, a wiped node or a restarted registry node admits that one retired committee until it learns of the release.
An unreleased lock of a still earlier committee is not covered, if a later replaced committee also has a lock.

Test: `auctionlog.TestRestartedNodeKeepsOnlyTheLastReplacedCommitteeForAnUnreleasedLock`.
