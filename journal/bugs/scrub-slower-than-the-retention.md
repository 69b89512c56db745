# The scrub could be slower than the retention

Found by a model that read the project's records, and confirmed by reading the code. No run has shown a loss.

**Cause.** The scrub read a fixed 8 MiB/s. At 20,000 bids a second, a pass took nine days, and bids are kept for seven. Damage at several gateways could then add up unnoticed.

**Fix.** The pause after a segment is at most a seventh of the period, unless the whole pass has under an hour of pauses. So the pauses of a pass take at most a day for a week of bids. The retained bytes would give a smoother rate, but only a read of every archive segment tells them.

**Cost.** At that load the scrub reads about 70 MB/s, which by extrapolation takes under a tenth of a core. A history of up to 28 GiB in even rounds keeps the old rate.

**Test.** `segment.TestScrubPausesOfAPassFitIntoAFractionOfTheRetention` checks the computed pause. It is new with that function, so it was not seen to fail.
