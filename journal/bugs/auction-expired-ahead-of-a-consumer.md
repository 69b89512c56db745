# An auction's bids expired ahead of a consumer

**Found by** a model-run tester, with processes.

**How it showed.** The gateways had no quorum across an auction's opening at round 21, and then all nodes restarted. A consumer stayed at round 19.
Round 21 still opened, but `auction open` failed with "bids are past their retention".

**Cause.** The end of an auction is the last closed round when the leader commits it. A restarted leader has the key on its disk but no trigger,
so it committed the end with the last round before the outage. The auction expired with that round, which the consumer had passed.
A cancellation during an outage had the same effect.

**Fix.** The leader commits the end only once the round of the opening or the cancellation is closed, and the expiry only once that round has expired.
Both watermarks are committed and only rise, so a deposed leader whose proposal reaches its successor cannot end an auction early.
The second condition also protects an auction whose early end is already stored, and one that a leader from before a recovery ends.

**Options.** A round in the command would need a new format, and would not protect the stored ends.

**Cost.** None in format or speed. A leader without the auction log expires no auction until it has that log.

**Test.** `retention.TestAuctionDoesNotExpireBeforeTheRoundOfItsOpeningOrCancellation`
