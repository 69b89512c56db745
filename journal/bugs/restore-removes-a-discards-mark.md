# A restore removed the mark of a discarded round

**Found by** a model-run tester, on real processes.

**How it showed.** A discarded round opened as empty and marked. After a restore of the gateways from before the discard, it opened with its three bids, and without a mark or warning.

**Cause.** No witness knew of a discard, and a recovery marks only from the survivor's last close on.

**Fix.** The witnesses' record has the discarded sets, and every recovery marks them. A working group confirms them before the discard, and its position after it. A recovery adds its own to its claim.

**Options.** Discarding the rounds again would keep the answer too, but would destroy the only copy of acknowledged bids. So they return, in a marked round.

**Cost.** One field of the record, of at most 32 ranges of rounds and 32 of auctions. Beyond that the smallest gaps are filled, so a recovery marks some intact rounds.
It also marks the rounds of a discard that was confirmed and then failed. A discard needs the registry and the keypers.

**Test.** `operationstest.TestRestoreKeepsTheMarkOfALaterDiscard`.
