# A bid that was refused as too late was stored after a recovery

**Found by** a model that checked a record of clients' requests. With a margin of a minute, it sent the refused bytes again after a recovery, as the guide
advises for a marked round. A trader that had sealed the order again would have bid twice.

**Cause.** The new generation reopened every round that was not due, whatever the lost log had closed.

**Fix.** The registry's record keeps the closed round across generations, and a recovery closes through it. The periodic report alone would leave the last
second open, so a refusal is [confirmed](restore-from-recent-copies.md) like a receipt while rounds close more than a second ahead.

**Cost.** A bid that is lost in a closed round cannot be sent again. With a long margin, a late bid's refusal takes a round trip to the registry.

**Test.** `recoverytest.TestRecoveryReopensNoRoundThatHasRefusedABid`.
