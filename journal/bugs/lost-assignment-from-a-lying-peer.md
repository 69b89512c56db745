# A lying peer can make a node serve a lost assignment

**Open.** Found by reading [the witness rule](../registry-witness.md), and then reproduced by `registry.TestLyingPeerCannotMakeANodeServeALostAssignment`, an expected failure.

**How it shows.** The registry signs assignment 1 for epoch 2, and a restore loses it. The registry then signs and confirms assignment 1 for epoch 1, and assignment 2.
One keyper gives a gateway the lost assignment 1 with the confirmed assignment 2, before a registry node answers. The gateway serves epoch 2 for a round for which the registry serves epoch 1, also once they are connected.
Both cases of the test showed this in 10 runs of 10. The test signs the entries itself and runs only the nodes' followers.

**Cause.** Heads and marks hash only the last assignment, and an assignment does not name its predecessor. That the earlier entries belong to the same history is the sender's unsigned claim.
The lost entry must fit between its neighbours' rounds and epochs.

**Wrong guess.** We took this for a bug of the backfill. It needs no gap: a node that is two entries behind takes both from the first peer that announces them. That is the test's case "after the head".

| Option | Result |
|---|---|
| `fetchEntries` and `runDemands` ask only registry nodes | Built and dropped. The case "after the head" still served the lost entry. No node could fetch or repair its history without the registry: `TestFollowerBackfillsRepairsAndStartsWithoutReadingItsHistory`, `TestFollowerRepairsEntriesThatNoRequestReads` and `TestFollowersMixNoHistoriesThatTheyCannotCompare` failed after 60 s |
| Ask other peers only while no registry node is connected | Not built. No registry node is connected when the test's gateway fetches |
| Require the same entry from 22 keypers | Not built. It takes 22 responses for each batch, and history with fewer holders could not be fetched |
| Each assignment names its predecessor's hash | Not built. It changes what released clients verify |
| A mark carries a cumulative hash of its whole prefix | Not built, and the likeliest fix. It needs a new field in heads and in the state file. A node with a gap could check it only after the backfill, unless the hash is a Merkle root and entries come with proofs |
