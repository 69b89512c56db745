# A discard emptied a round that a removed gateway still had

**Found by** a model-run tester, on real processes. Every current gateway lost a round while a replaced one still ran with a whole copy. With a leader, `admin recover --discard-lost-rounds` emptied the round.
Without a leader, the same command copied it.

**Cause.** Only a rebuild added the removed gateways as sources, and their list is empty while the group has a leader.

**Fix.** A discard asks the removed gateways that are connected, and succeeds without a mark if they supply everything. Their records are verified like any peer's.
The automatic discard of an auction's lost set waits while one is connected.

**Test.** `gateway.TestDiscardCopiesALostRoundFromARemovedGateway`, seen to fail.
