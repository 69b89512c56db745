# A registry node never rejoined a majority that was restored to before a recovery

Found by the [node simulation](../node-simulation.md), as `no_recovery` in one of 90 seeds.

## How it showed

The registry was wiped and recovered. Later two of its three nodes were restored from backups of the first generation. They read the keypers, imported the schedule, and elected a leader.
The third had the higher generation, and a replica gave up its files only for a leader of a still higher one. It reported "no leader" for good, without advice, and the registry had no spare voter.

A market does not have this problem, because the registry fences its old generations.

## Fix

A registry replica without a leader also yields to the leader of an earlier generation, if a majority of the roster's voters run with that generation.
Its own can then elect nobody again, and the keypers have supplied all that it acknowledged. Its files stay in `replication/superseded-*`.

Test: `replication.TestRebuiltReplicaJoinsAMajorityThatWasRestoredToBeforeTheRebuild`. Its first version restored the two nodes while the third still led.
They then joined the later generation without data, which needs an ordinary recovery.
