# A recovery after a restart of the registry marked every scheduled round

**Found by** a model that checked records of requests. It was a documented limit.

**How it showed.** Three of five gateways lost their disks while the registry restarted. About two hours of rounds were marked as incomplete for good, although nearly all were intact.

**Cause.** The registry nodes kept the reserved rounds only in memory. A file could be an old copy, and a bid for a round that it lacks would be lost without a mark.

**Fix.** The reservations are in the file of the generation records, and each confirmation repeats them, so a majority has synced a bid's round before its receipt leaves.
A restarted node uses the file only if the keypers' copy of its records is not ahead of it, and if the survivor's first open round is among the stored ones.

**Designs that were rejected** (on paper).

- Trusting a file only if it has the newest position that any node knows. After a crash under load the nodes' files differ, so this would often fail.
- Making a reservation wait for the disk. A hung disk would then also hold up the reports that a starting gateway needs.

**What remains.** If no gateway survives, all scheduled rounds are still marked: nothing could then tell a restart from a restore of the registry and the keypers together.
`TestRestartOfTheRegistryMarksNoFurtherRoundsIfNoGatewaySurvives` shows it as an expected failure: 36,000 rounds are marked. No fix was tried, because trusting such a file could lose a bid without a mark.

**Cost.** A registry majority that is restored from copies younger than 4 s, or together with the keypers, now passes for current here too. A recovery from a survivor
that is no newer than those copies then misses the rounds that were reserved after them. Before, it marked every round.

**Test.** `TestRestartOfTheRegistryMarksFurtherRoundsOnlyAfterARestore`.
