# A recovery after a restart of the registry marks every scheduled round (open)

**Found by** a model that checked records of requests. It was a documented limit.

**How it shows.** Three of five gateways lose their disks while the registry restarts. About two hours of rounds are marked as incomplete for good, although nearly all are intact.

**Cause.** The registry nodes keep the reserved rounds only in memory. A file could be an old copy, and a bid for a round that it lacks would be lost without a mark.

**The attempt, which was undone** (commit 6f8c880). The reservations went into the file of the generation records, and each confirmation repeated them.
A restarted node used the file only if the keypers' copy was not ahead of it, and if the survivor's first open round was among the stored ones. That marked
61 rounds instead of all. But a registry that is restored from copies younger than 4 s, or together with the keypers, passes both checks. A recovery then
misses the rounds that were reserved after those copies, where before it marked everything. That trades too many marks for a loss without one, and would have needed a new exception to promise 4.

**Designs that were rejected on paper.**

- Trusting a file only if it has the newest position that any node knows. After a crash under load the nodes' files differ, so this would often fail.
- Making a reservation wait for the disk. A hung disk would then also hold up the reports that a starting gateway needs.

**Not tried.** Letting a new reservation wait until a threshold of keypers has it. That is rare, because reservations are 15 s wide, but it would refuse bids in an outage of the keypers.

**Tests,** both expected failures: `TestRestartOfTheRegistryMarksFurtherRoundsOnlyAfterARestore` and `TestRestartOfTheRegistryMarksNoFurtherRoundsIfNoGatewaySurvives`.
