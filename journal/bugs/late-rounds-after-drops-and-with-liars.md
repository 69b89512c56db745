# Rounds are late after a deep drop in link speed, and in a backlog with selective liars

**Found by** models that [measured sudden drops](../sudden-drops.md) and [reviewed the backlog](../review-of-slow-links-and-anchors.md). The liars' case is fixed; the drop is not.

- A close commits behind the bids that entered the log before any was overdue. After a drop to a fiftieth of the load, the test's close takes 8.1 s.
  Appending a command only once a majority holds it would remove that, and add a round trip to every acknowledgement. That was not built.
  A stricter gate cannot do it: the leader learns of the drop a round trip later, by when the test's log has 8 commands, which take 4 s.
  An election that discards those commands [was tried and failed](../replication-failover.md#late-closes-alone-failed).
  The late rounds at [a twentieth of a small load](saturated-links-scenario.md) had other causes, which are fixed.
- 21 liars that sent their combined values to only five honest keypers stretched a ten-minute backlog to about 3.4 s. See [the fix](selective-liars.md).

**Tests.** `replication.TestControlCommandOvertakesTheBacklogOfADropToAFiftieth` is an expected failure.
