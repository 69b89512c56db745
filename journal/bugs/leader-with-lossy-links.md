# A leader whose links lost packets kept leading

**Found by** a model that checked a record of clients' requests under random faults. With 22% loss on the leader's links alone, small
rounds opened up to 7.8 s late.

**Cause.** Commits waited for TCP's retransmissions, but enough heartbeats arrived to reset the followers' timers. Each false suspicion
doubled their timeouts, and an election needs a majority to time out together.

**Fix.** Every voter averages how late each other voter's statuses are. It reports a peer whose statuses have had several gaps, are
15 ms late on average, and 64 times later than those of a majority. Once a majority reports the leader, they forget it and ignore its
campaigns. A link that is only slow delays all statuses alike. That comparison also replaced leaders under equal loss, and
[has been changed](equal-loss-replaces-a-healthy-leader.md). The figures below are from before that.

**A failed attempt.** At first the leader stepped down when its commits stalled and its own links were far lossier than its followers'.
It learned of their links late and announced its decision over the lossy ones. It was once elected again.

Each run applied the loss to every new leader for 120 s, on a busy machine:

| | Late rounds of 125 | Slowest | Leaders |
|---|---|---|---|
| Before | 4 | 4.3 s | 10 |
| The leader decides | 9 | 5.9 s | 12 |
| The followers decide, with a factor of 16 | 1 | 3.1 s | 20 |
| The same with 64 | 0 of 127 | 2.8 s | not counted |

**What remains.** The followers need a few seconds of statuses, during which a round can still be late. A second run with 16 had no late round.
At first they did not see a loss of only the packets to the leader. Each status now returns its sender's measurement of the link.

**Cost.** Losses are random, so equal loss on all links can pass for the leader's. With a factor of 16, groups of three and of five had no election in 45 s each
at 2% and 5% loss, and three in all at 10%. With 64 and 135 s at 10%, the group of five had one and the group of three none.
A leader that pauses twice within some seconds, for 0.4 s or more, while its followers do not, is replaced too.

**Tests.** `replication.TestLeaderWithLossyLinksIsReplaced`, `TestLeaderThatLosesOnlyIncomingPacketsIsReplaced`, `TestLinksThatAreLossyForEverybodyCauseNoElection`

**Late reports.** The script that found this bug drops 22% of each successive leader's packets for 120 s. At 33970291 its slowest round took 1.7 s. At f47282cb one of 127 rounds took over 3 s,
and the next slowest 2.75 s. Of eight more runs there, one had three late rounds, the slowest after 5.1 s.
No change between those commits concerns the choice of a leader, so I take it for chance. One cause is the time that the followers need: up to 3.5 s in 50 runs of a model.
`election.TestMajorityReportsALeaderWithLossyLinksBeforeARoundIsLate` showed that. A link that stalls for a second is [now reported at once](../replication-failover.md#the-comparison-of-links-two-corrections), and the test passes.

At a730cc13, on busy cores, one of five runs had a late round, at 3.05 s. In a logged one, 8 of 18 replacements took 3.2 to 7.9 s. So the bug is rarer, but still open.
