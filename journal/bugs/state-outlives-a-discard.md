# State that derived from a discarded set outlived the discard

**Found by** a model-run tester, on real processes. All cases need the same data damaged at every gateway, and then `admin recover --discard-lost-rounds` in a working group.

**How it showed.**

| Derived state | Effect |
|---|---|
| Merkle leaves of an open set | The gateways signed and anchored the discarded bids in place of acknowledged ones |
| The tree of a closed set | They still signed the old root, and the auction did not open |
| The lister's trader prefixes | `bid list` omitted bids that were acknowledged later |
| Session numbers, in the state and in the sequencer | Resent bids were `overtaken` in an empty set |
| The pullers' cursors | The proofs of a discarded segment never returned, because the leader stored its old cursors again |
| The pullers' refilled rounds | A second salvage of one segment collected no proofs |
| The lost rounds that a gateway had found (by reading) | A delayed second discard dropped bids that were acknowledged after the first |

**Cause.** A discard is the only command that takes records back. The caches followed the load count, which only a replaced state raised, and no command said which history it was derived from.

**Fix.** `bidlog/discards.go` has one rule for each place where derived state lives.

- Memory: a discard raises the load count. `HistoryVersion` adds the salvages, for the pullers and the anchor resolver. A tree whose build spans a change is built again.
- Replicated keys: the discard deletes the set's session numbers and reserved counts.
- Commands in flight: discards and cursors carry the replicated discard count, and have no effect after a later discard.

**Options.** Raising the load count once is not enough: the store changes during the apply and the state at the commit, and a reader can cache either side under the new count.
Naming the lost extents in the command would guard a discard, but not the cursors. Changing the existing command would let old and new replicas give different verdicts.

**Cost.** Two command kinds and one key, in format 6. Until that is active, session numbers survive a discard, and only local checks guard the two commands.
A discard interrupts the reads in progress, which clients repeat.

**Tests.** `bidtree.TestCacheDropsTheBidsOfADiscardedSet`, `bidlist.TestPageHasTheBidsThatFollowADiscard`, `admission.TestSessionIsStoredAgainInOrderAfterADiscard`,
`archive.TestProofsOfADiscardedSegmentArePulledAgain`, `repair.TestEachSalvageOfASegmentChangesTheHistoryVersion`, `bidlog.TestDelayedDiscardKeepsTheBidsThatFollowAnotherDiscard`
and `bidlog.TestCursorsFromBeforeADiscardAreNotStored`.
