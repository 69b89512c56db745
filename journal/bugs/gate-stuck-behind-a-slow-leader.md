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

Three changes were tried later. The model counts the commits while the followers offer 800 commands and the leader's links carry a fraction of the load.
The last column is one run of each on real processes, with the leader at 36 KB/s for 20 s, on a busy machine.

| Change | A 15th | A 25th | A 50th | Acknowledged |
|---|---|---|---|---|
| None | 66 | 20 | 2 | 22% |
| No floor for the leader's commands while relayed ones are held | Over 750 | 46 | 2 | 44% |
| None of the leader's commands while relayed ones are held | Over 750 | 729 | 298 | 38% |
| The relayed commands' drain time follows the latency of the leader's, up to 1.5 s | Over 750 | Over 750 | 410 | 32% |

None came near the followers' 80%, and none was kept. The first two can starve the leader's own intake when all links are slow or lossy, and the third lets a close wait longer.
The first ran `slow-links` and `slow-links-saturated` on four busy cores, which said nothing about that cost: most bids were too late without it too. Repeat that on a whole machine.

**Tests.** `replication.TestCommandsBypassASlowLeader`, and the expected failure `TestCommandsBypassALeaderWhoseLinksCarryAFiftieth`
