# The key never changed while the registry's leader reached too few keypers

**Found by** a model that tested key changes. With two of seven keypers down, it cut one more link of the registry's leader.
No DKG started in seven epoch durations, and every node was ready.

**Cause.** The planner counted the leader's own connections, although a keyper takes part in a DKG through any registry node.

**Fix.** A leader that reaches fewer than a threshold asks the other registry nodes twice a second for their keypers, and counts those too.
Starting an overdue DKG regardless of the count was considered and not built: in a real outage each attempt would fail, and each failure
doubles the timeouts of the DKG that follows the outage.

**Cost.** One new kind of call. A node of the previous version does not answer it, so its keypers do not count.

**Test.** `registry.TestKeysChangeWhileNoRegistryNodeReachesAThresholdAlone`
