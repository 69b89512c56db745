# A discarded round changed after it had opened

**Found by** a model-run tester, with processes.

**How it showed.** Gateways returned with an older `history/`, and `--discard-lost-rounds` emptied a round of six bids. It opened without bids. 29 s later it opened with three, or was unavailable.

**Cause.** The round was not settled at the discard, so it only lost its extent. It then settled as empty, which writes no record. The repeated salvage of its archive segment
took it for a round whose settlement was in the gap, and its old bytes and ID index entries for the evidence.

**Fix.** A marked, unanchored round that an earlier salvage has left empty stays empty. The discard also records the round in `history/divergence`, so that a later first salvage does not trust its index entries.
Such a salvage reports the round as lost, because a settlement with later bids may really have been in its gap.

**Options.** A settlement for the empty round, or a replicated list of dropped rounds, needs a new format and would not help rounds that were discarded earlier. Adding the round to the discarded ones at once
would hide the bids that an open round takes afterwards. Keeping every round empty that an earlier salvage has left so would make the mistakes of older, unverified salvages permanent.

**Cost.** One more file write for each discard. A gateway that learns of the discard only from a snapshot has the first protection alone.

**Test.** `repair.TestSalvageDoesNotRefillARoundThatWasDiscardedBeforeItsSettlement`
