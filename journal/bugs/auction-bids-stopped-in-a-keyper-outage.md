# In a keyper outage, auctions took no bid after a restart or a roster change

**Found by** a model-run tester, on real processes.

**How it showed.** Two of four keypers were down, which is enough for receipts. After the replacement of a gateway, or a rolling restart of the registry, every bid for an auction timed out. Rounds took bids.

**Cause.** Before a bid, a gateway asks a registry majority for the log's head. A node answered only once it had read a threshold of the keypers, since its start and since the last roster change.

**Fix.** A node may instead copy the registry nodes that have caught up, if they share one with every majority of each roster since then. The generation record and the schedule already have such a rule. Three details:

- A starting node waits 2 s before it copies. Its earlier process may still count as the holder of a record that the others have not fetched yet. It is not ready until then, so a rolling restart waits.
- A leader does not count a holder that knows a later roster, since that one may have been copied already.
- Nodes catch up at their start, not at the first question. Otherwise no peer might have caught up when the outage begins.

**Rejected.** Reading only 22 keypers, which share one with the 43 voters. One wiped keyper could then hide an acknowledged halt.
Skipping the read while the registry's members are the same does not cover their replacement, and keeps a read of the wrong keypers by a node whose schedule was old.

**Cost.** A new call of wire level 6, which the peers must have. Each registry node reads the keypers at its start and at each roster change, also in a network without auctions.

**What remains.** If a registry majority restarts at once during the outage, nobody can tell that from a restore. Auctions then wait for a threshold of the keypers, and `status` says so.

**Tests.** `operationstest.TestAuctionTakesBidsInAKeyperOutageThroughRestartsAndRosterChanges`, `sequencer.TestRestoredRegistryNodeCopiesAPeerOfEveryMajorityInAKeyperOutage`,
`auctionlog.TestPeersMustShareANodeWithEveryMajoritySinceTheirCatchUp`. Both variants of the tester's script pass.
