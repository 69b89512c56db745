# A returning gateway denied a stored bid

**Found by** a model-run tester, with processes.

**How it showed.** A round expired, and two gateways were then recovered from an older backup, which retains it. The third returned, and opened the round with its bid.
But its lookup said "is not stored", and it refused the same bytes as too late. A restore with a `history/ids` that was newer than the state did the same.

**Cause.** The ID index drops the entries of expired rounds. When the expiry went back, the store fetched the bids again, but the index still claimed to cover them.

**Fix.** The index's checkpoint lists the expired rounds as missing, and a compaction drops only rounds that the stored checkpoint lists.
Loading a state removes its expired rounds from that list, so exactly those that it retains again are indexed again. A load in a running gateway adds them in memory.
Indexing waits for a compaction that began with the higher expiry, which could otherwise drop the new entries.

**Options.** A new field for the highest dropped round would change the checkpoint's format. The list of missing rounds says the same, and the previous version reads it.

**Cost.** Expired entries stay until the next checkpoint, at most 2,048 rounds later. A checkpoint of the previous version lacks the list, so it is protected only by the inventory's expiry until the next one.

**Test.** `segment.TestRoundThatIsRetainedAgainIsIndexedAgain`
