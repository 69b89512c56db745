# One marked distant round made every lookup inconclusive

**Found by** the node simulation: `early_expiry` in seeds 20003 and 20005, at commit 7d762246.

**How it showed.** A recovery marked round 547, which had a bid. A lookup of an absent bid of round 50 then said that this round was past its retention or incomplete, although it was neither.
Until the distant round closed, which can take hours, no lookup could show that a bid was not stored.

**Cause.** `expired_round` was the lower of the last closed round and the highest marked round.

**Fix.** It is the highest marked round that has closed.

**Rejected.** The first guess was that the checker was wrong, because it knows only the marks that a client has read. Telling it the others would have hidden the bug.

**Test.** `recoverytest.TestMarkOfADistantRoundLeavesLookupsOfEarlierRoundsConclusive` failed before the fix.
