# Halted auctions delayed others, and one market could use up all auctions

**Found by** two model-run testers, on real processes. The shared limits were found by reading.

**How it showed.** 8,000 halted auctions had one latest round. An unrelated auction opened 20 s late, and a cancellation sent 5 s before its deadline was refused as too late.
One market could also take all 10,000 pending auctions, or in hours all 1,000,000 for good.

**Cause.** A halt is never refused, so it bypassed the limit of 100 openings at a round. The log locks about 500 auctions a second, and put every due lock before any command. No limit was per market.

**Fix.**

- An auction that may be halted counts at its latest round from its creation on.
- At most 300 auctions open in one second. With a short period, 100 a round exceeded the rate of the locks without any halt.
- A record leaves room for up to 28 waiting commands, since an outage can still leave thousands of locks due.
- A market creates 20,000 auctions a day, and holds at most four times what the network has left, of the pending ones and of all. Fixed shares for 65 markets would leave a single market 153 pending auctions.

Only the leader applies these rules, so every stored log replays as before and no keyper needs an upgrade. A lying leader could ignore them, but it can stop the log anyway.

**Cost.** A single market has 8,000 pending auctions and 800,000 in all. More than 100 auctions that can be halted need different latest rounds.

**What remains.** Auctions from before the upgrade may exceed the limits. A credential can still fill its own market's share, which takes 40 days for the total, and a market can fill the 100 openings of chosen rounds.

**Tests.** `auction.TestHaltsDoNotExceedTheLimitOfOneRound`, `TestShortRoundsDoNotExceedTheOpeningsOfOneSecond`, `TestOneMarketCannotUseUpThePendingAuctionsOfAnother`,
`TestOneMarketCannotUseUpTheAuctionsOfADayOrOfTheNetwork` and `sequencer.TestBacklogOfLocksLeavesRoomForACancellation`.
The first and third replace expected failures that required each creation to succeed, which no fix allows. They keep those tests' bounds.
