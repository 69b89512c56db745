# A restored registry denied scheduled rounds

**How it showed.** In 2 of 24 seeds of the [node simulation](../node-simulation-mutations.md), a node answered the final `out_of_range` for a round whose assignment a client had seen.
A registry majority had lost its data, and had not read the keypers yet.

**Cause.** A denial follows a probe, whose answers carry each registry node's number of assignments. A restored node answered with that of its old disk.
The same probe stood behind the refusal `UNSCHEDULED`, drand's 404, a retiring market's last bid round, and the empty list of roster changes that lets a client deny a market.

**Fix.** A node that is not current answers with an unknown count, and a denial needs known counts from a majority. `TestRestoredRegistryDeniesNothingUntilItHasReadTheKeypers` failed before, for a round and for a roster.

Reading the code showed a second way. A node with many lost extensions has more entries than the registry, which signed one long extension in their place, so its count passed although its schedule ended earlier.
Admission already waited until the node's whole schedule was confirmed. Now every denial does: `TestNodeWithUnconfirmedAssignmentsDeniesNoRound`.

| Option | Verdict |
|---|---|
| A node answers no probe until it is current | Bids and openings would stop after a restart of the registry in an outage of 22 keypers, which narrows promise 8 |
| A denial calls `FetchFromCurrentMajority` | Five calls for each anonymous request, where probes are shared |
| A flag after the answer's 40 bytes | As good as the next, with a second message size |
| **A reserved count** | Chosen. Nodes of wire level 4 get the plain count, because they would wait for that many entries |
