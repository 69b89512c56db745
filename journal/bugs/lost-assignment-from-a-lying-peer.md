# A lying peer could make a node serve a lost assignment

Found by reading [the witness rule](../registry-witness.md), and then reproduced by `registry.TestLyingPeerCannotMakeANodeServeALostAssignment`.

**How it showed.** The registry signs assignment 1 for epoch 2, and a restore loses it. The registry then signs and confirms assignment 1 for epoch 1, and assignment 2.
One keyper gives a gateway the lost assignment 1 with the confirmed assignment 2, before a registry node answers. The gateway serves epoch 2 for a round for which the registry serves epoch 1, also once they are connected.
The first two cases of the test showed this in 10 runs of 10. The test signs the entries itself and runs only the nodes' followers.

**Cause.** Heads and marks hash only the last assignment, and an assignment does not name its predecessor. That the earlier entries belong to the same history is the sender's unsigned claim.
The lost entry must fit between its neighbours' rounds and epochs.

**Wrong guess.** We took this for a bug of the backfill. It needs no gap: a node that is two entries behind takes both from the first peer that announces them. That is the test's case "after the head".

| Option | Result |
|---|---|
| `fetchEntries` and `runDemands` ask only registry nodes | Built and dropped. The case "after the head" still served the lost entry. No node could fetch or repair its history without the registry: `TestFollowerBackfillsRepairsAndStartsWithoutReadingItsHistory`, `TestFollowerRepairsEntriesThatNoRequestReads` and `TestFollowersMixNoHistoriesThatTheyCannotCompare` failed after 60 s |
| Ask other peers only while no registry node is connected | Not built. No registry node is connected when the test's gateway fetches |
| Require the same entry from 22 keypers | Not built. It takes 22 responses for each batch, and history with fewer holders could not be fetched |
| Each assignment names its predecessor's hash | Not built. It changes what released clients verify |
| A mark carries a cumulative hash of its whole prefix | Not built, although we had called it the likeliest fix. An empty node could serve nothing before it has verified a year's 8,760 entries, and a repaired file could not be checked without reading all others. A Merkle root avoids both, but each node would have to store the tree |
| Each entry carries an unsigned hash of its prefix | Not built. A liar could then cause conflicts and restarts without any restore |
| **A node records which entries came from other peers, and compares those with the registry's** | Chosen. Nodes already trust one registry node's mark, and nearly all entries come from the registry, so the usual path has no further call or write |

**The same bug in three more places,** each with a test that failed without the fix:

- The node holds the lost entry itself, from before the restore, and the liar supplies only the confirmed successor. A relayed entry therefore also marks the unconfirmed entry before it.
- The liar supplies the replacement of a damaged file, far below the confirmed mark.
- The liar feeds a restored registry, whose log then imports the lost entry. The leader now compares each relayed batch with 43 keypers first: `TestRestoredRegistryImportsNoLostAssignmentFromALyingPeer`.

The record is a file that is written before the entry, because a restart would otherwise forget it. It also lists the refuted assignments, so that a liar who always answers first causes only one restart.

**A mixture of two lost histories.** Two restores each lose unconfirmed assignments with the same indexes and rounds. A liar then gives the registry the start of one history and the end of the other, and no keyper contradicts either.
A node that returned with the second history had the same last assignment, and served its own earlier ones. So "a registry node supplied it" is not enough; that node must have confirmed it.

| Option | Result |
|---|---|
| Confirm one assignment at a time | Not built. Every hash would then cover its own entry, but a node that missed two marks would still need a comparison |
| A mark lists short hashes of its last 16 assignments | Not built. An outage of the keypers leaves any number unconfirmed |
| Every unconfirmed entry counts as relayed | Not built. Keypers confirm no relayed entry, so a new one could never be confirmed |
| **Compare the unconfirmed entries that a mark or a copy request covers, except the last** | Chosen (`covered.go`). The hourly path has one unconfirmed entry, and so no further call. A start costs one call per 16 entries |

An entry that fills a gap below the node's mark also counts as relayed, unless its supplier has confirmed it. `TestReturningNodeDetectsAMixtureOfTwoLostHistories`, `TestKeyperWithAnotherEarlierAssignmentIsNoHolder`
and `TestStaleRegistryNodeFillsNoConfirmedGap` failed before; they start from the mixed registry.

The first version of that rule stopped all confirmations in one of 32 simulated runs. After a restore, every registry node held a relayed entry below its own mark, and its own log counted as an unconfirmed supplier. It now counts up to the mark.
