# Rounds stayed undecided after an outage of both groups, and at a network's start

Two tests failed now and then. Each was repeated on a build that printed the inputs of every inquiry.

## After an outage of both groups

`TestRoundsOfAnOutageAreDecidedAfterwards/both` failed in 4 of 160 runs: every round of the outage stayed undecided.

**Wrong guess.** The leader was thought to propose its first close before it had caught up. A test with syncs of 50 ms, which should have forced that,
passed 9 times of 9 without a fix. `Status.IsLeader` is set only once the leader has applied an entry of its term.

**Cause.** A follower caught up first and proposed the close. The other gateways, the leader among them, first looked at their logs after applying it,
so only that follower could vouch for the rounds. But only a leader asked the registry about earlier rounds.

**Fix.** Each gateway asks about every round that it can vouch for. The test then passed 180 runs of 180. A later fix made the outage's own rounds need the statements of a majority,
so after an outage of both groups they stay undecided in any order.

## Just after an outage of both groups

**Found by** a model that read the code for a cause, after the same test had failed on an overloaded machine. That failure's log was not kept, so the link to it is an inference.

**Cause.** A restarted registry node may deny a round whose cutoff follows its start, on one gateway's statement of the round's margin. But a gateway that had seen the round close late
stated a lead of 0 in place of the margin, which counts only from a majority. If it alone had seen the round open, as in the order above, the stronger statement decided nothing.
The rounds of the first 1.375 s after the registry's start then stayed undecided for good.

**Fix.** The gateway states both, in a new field that an earlier registry node ignores. The statement of the margin is the one that it would have made after a truncation of its log.

**Test.** `gateway.TestOneGatewayGetsALateRoundDecidedWhoseCutoffFollowsTheRegistrysStart` leaves one gateway to speak for the close. Without the fix the round opens and stays undecided.
Its first form restarted a gateway that was cut off from the registry. That failed with the fix too, because such a gateway never votes.

## In the middle of a registry outage

The node simulation reported `undecided_round` in about one seed of 64. A plan that only cut the power of two registry nodes and wiped or restored two others did so in 6 seeds of 20.

**Wrong guess.** Three nodes were thought to have lost their records. In both seeds that were traced, the inquiry had enough of them, but every gateway stated the margin as the round's lead.

**Cause.** The first trigger after an outage can be an old one. The leader then closed the next round ahead of its trigger, as it does at a cutoff, although that round had been due for seconds.
Such a close shows nothing to an inquiry.

**Fix.** A round that is overdue by the registry's clocks closes only after its trigger. The first 12 seeds of that plan then passed, of which 4 had failed. Only the condition has a test of its own.

## At a network's start

`TestFirstRoundsOfANetworkAreDecided` failed in 27 of 120 runs on an otherwise idle machine.

**Cause.** The first round was due 1 s after the first DKG. If that ended within 375 ms of the registry's start, the round fell into the nodes' abstention of 1.375 s.
A node with an empty disk cannot tell that no earlier process has signed such a round.

**Fix.** The first round is due after 1.5 s, and the test passed 120 runs of 120. Letting a node without records deny on a gateway's word was rejected: a lying gateway could then have an anchored round denied.
