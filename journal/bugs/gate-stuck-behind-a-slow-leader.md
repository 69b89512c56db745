# Commands could stay throttled behind a slow leader

**Found by** a model that restored `TestCommandsBypassASlowLeader` to its strict form. Its author had lowered the expected 150 commands to 120,
and the test's floor of uncommitted bytes. The first floor was never committed, so it now has the ratio of the defaults: twice the size from which a command is relayed.
With that, 40 commands were committed in the time in which the followers offer 160.

**Cause.** The limit on uncommitted bytes grows by the ratio of the drain time to the latency, here 1.25. From two commands that never
reached three, so the limit stayed at its floor.

**Fix.** While commits are faster than the drain time, the limit grows by at least half the floor. The test now commits 180.

**Cost.** Up to 16 KiB more per queue can be in the log when a link slows.

**What remains.** If the floor alone takes the leader's link longer than the drain time, the limit still cannot grow. With `slow-link-minority` at a tenth
of its load and rates, so 36 KB/s, 21% of the bids were acknowledged while the leader was slow. The rest were refused or too late, with no election or violation.

**Test.** `replication.TestCommandsBypassASlowLeader`
