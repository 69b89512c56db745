# A round held one bid twice after a recovery, and never opened

A model that was fixing another bug saw `recoverytest.TestSeeds/1` hang once. A restart of that run's data showed why: the SDK refused round 476, which
held one bid hash twice. The round was due two seconds after a recovery beside a paused gateway.

**Cause,** inferred from the logs and then reproduced on the state machine. A command says up to which sequence its gateway found the bids' IDs absent, and
the state machine checks only the later ones. The resumed gateway looked the ID up in the old generation's longer log. Its proposal then waited for a leader,
and went to the new generation, where the client's retry had been stored under a lower sequence.

**Fix.** A lookup holds only until the replica's state is replaced. That is checked before the command is built, and again before each attempt to reach a leader.

**Cost.** A bid that waits through a snapshot is looked up again. A round that already holds a bid twice is not repaired.

**Test.** `bidlog.TestBidThatWasCheckedInAnEarlierGenerationIsStoredOnce` failed before the fix. It replaces the state before the proposal, not during it.
