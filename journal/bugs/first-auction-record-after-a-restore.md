# A restore during the first auction record stopped auctions for good

**Found by** the node simulation, seed 2142 at 68447daf. The code is older than a511500d.

**How it showed.** Every registry node was restored from a copy that preceded the first long-term key. Rounds went on, but no call about auctions ever returned.

**Cause.** The keypers had signed record 1, which names that key. The restored leader had an empty log, no long-term epoch and no command, so it skipped Paxos and never finished the record.
The request for a key would have ended that, but a gateway first waits until its log is current, and the nodes waited for the record that the keypers had signed.

**Fix.** A leader with nothing to record reads the keypers' proposal once per term, and goes on if there is one.
It claims no ballot before that, so a network without auctions writes nothing at the keypers, and shows no warning about auctions in their outage.

**Test.** `sequencer.TestRestoredRegistryFinishesTheFirstRecord`, which did not end in 60 s before the fix.
