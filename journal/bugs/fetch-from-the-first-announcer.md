# Nodes learned a roster 3.4 s late if its first announcer lost power

Found by the [node simulation](../node-simulation.md), as a `late_opened_at` of 4.0 s in one of 60 seeds.

## How it showed

The registry's leader committed a roster, announced it, and lost power 4 ms later. Every keyper and gateway began a fetch from the peers that were ahead at that instant,
which was only the leader. Three other registry nodes announced the roster within 15 ms, but the fetch loop is serial. It waited until the mesh had given up the silent connection.

Meanwhile the keypers discarded the registry's clock samples, which named a roster version that they lacked. The same wait can delay an assignment, and with it a release.

## Fix

A fetch ends after the hedge delay of 200 ms if another registry node has announced a newer head since it began. The next one hedges between all of them.
Only a registry node ends a fetch, so a lying keyper cannot keep a node from finishing one.

Adding every registry node to the first fetch was rejected: one that has not applied the change yet answers without it, and is not asked again.

Test: `registrysync.TestFetchFromASilentNodeDoesNotDelayALaterAnnouncement`.
