# One burst of unsigned bids stopped a market's intake

**Found by** two model-run testers, one by reading and one with a flood on real processes.

**How it showed.** A client without a key sent each gateway 250,000 bids for round 0, with one session ID and descending numbers, and then 50,000 more that named the highest.
For over a minute after it had gone, 0 of 272 bids of an enrolled trader were acknowledged.

**Cause.** The sequencer remembers each refused bid of a session, so that its successor need not wait for it. It did so before any signature was checked.
An entry pointed past its refused predecessors only if those had arrived earlier, so descending numbers made a chain. Each further bid walked it, 5 ms under the mutex that every batch needs.
The same burst also filled the one budget of refusals, after which the successors of every honest refusal waited for a second.

**Fix.**

1. Only a bid that has reached the queue under an enrolled trader's name leaves any state. A bid for an invalid round or an unknown auction has no successor that could be stored.
2. A walk compresses its path. An enrolled trader can build the same chain from signed refusals, so the first rule alone was not enough.
3. Each trader has 1,024 refusals beyond the shared budget, for bids with a verified signature. Shed bids are unchecked by design, so they use only the shared part.

Recording nothing for shed bids would have been simpler. But in an overload every successor of a shed bid would then wait for the hold's timeout, which is when it costs most.

The flood's script now has 367 of 367 bids acknowledged. A gateway whose batches time out still counts as ready: it must go on serving released rounds.

**Tests.** `admission.TestRefusalsOfStrangersLeaveNoState`, `TestDescendingRefusalsLeaveNoLongChain` and `TestFloodOfRefusalsHoldsNoOtherTradersBid`.
