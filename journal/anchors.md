# Fitting an anchor into 200 ms

## Problem

A bid root that one gateway signed after the key was out verified like any other. So a round now closes a margin before its trigger
time, and the registry countersigns its bid set within that margin. Traders lose the margin, so it should be short. The target was
99.9% of rounds anchored at 200 ms, also across regions and for large rounds.

Across regions 80 ms apart, the floor is 120 ms: a round trip for the commit, and half of one for the offer.

## Measurements

Separate machines in four regions 80 ms apart: five 8-core gateways, five registry nodes and four keypers, with the traders in one region.
Slack is how much later the offer could have reached the registry node of another region. A period of 200 ms gave enough rounds.

| | Bound from the majority's clocks | Narrowed by the node's own clock (chosen) |
|---|---|---|
| Typical slack | 30 to 40 ms | 60 to 80 ms |
| 5,000 bids/s, period 200 ms | 1,049 of 1,050 | 1,048 of 1,050 |
| Rounds of 925,000 to 990,000 bids, period 1 s | 2 of 4 | 4 of 4 |
| The other rounds of those runs, at 16,500 bids/s | 240 of 240 | 238 of 240 |

In one region, 70 of 70 rounds were anchored, with over 175 ms of slack. One run of the left column had epochs too short for bids a minute
ahead. It refused 64,596 bids, and the checker reported 132 refusals as beyond the schedule. That was my configuration.

The chosen rule anchored 1,290 of 1,294 rounds, which is 99.7% and misses the target. All four losses came in the first 5 s of the load,
on a network that had just started. After that it lost none. I did not establish their cause. The leader moves towards the traffic at
about that time, which takes three round trips, and the connections between regions still have small windows. The slack otherwise
stayed above 20 ms, so the default remains 200 ms.

## Which clock limits a countersignature

| Rule | Result |
|---|---|
| The clamped clock that ticks | Two liars can hold it back. It is a mutation of the simulation, which finds it. |
| The upper bound on a majority's raw clocks | Sound. But a peer's clock is known only to within the one-way delay, which costs 40 ms. |
| The own clock alone | One fast clock would use up the only spare signer. |
| That upper bound, lowered to the own clock plus 5 ms if that lies within the majority's bounds (chosen) | 35 ms more slack. |

The last rule needs no further trust. A node with a wrong clock already counts among the two faulty ones, and any four signers include two
of the three correct nodes, neither of which signs late.

## The tree of a large round

A late bid shifts every later leaf, so all inner nodes are hashed after the close. For a million bids with 2,000 late ones, on 8 threads
of a shared machine, in three alternating runs of `BenchmarkBidSetAfterClose`:

| | Time |
|---|---|
| One sorted array, every node stored | 62 to 78 ms |
| 256 buckets merged in parallel, the six lowest levels not stored | 29 to 38 ms |

The two changes were measured only together.

## Other choices

- The registry sends countersignatures to every gateway. Through the log, an anchor would reach a follower after the key, and the
  opening would have to wait or say "unanchored".
- The leader times the cutoff from clock queries, not from the last tick, whose delay it cannot know.
- One voter's offer is enough. Waiting for a majority's would keep one liar from spoiling an anchor, but followers learn of the commit 40 ms later.
- Across regions a bid still needs 80 ms for its probe. At a period of 200 ms, 2.3% of the bids, which were sent up to the cutoff, were too late.

## Three holes in the clock rule

A review by a model found three ways to get a late countersignature. Each is now a test in `protocol/anchor/clocks_test.go`.

| Hole | Cause | Fix |
|---|---|---|
| A suspended node signed a minute late, with a correct wall clock | Samples aged by the monotonic clock, which stops in a suspension. The node took its own clock for a fast one | A sample also records the local wall clock. What that clock has gained on the monotonic one since then is added to the upper bound |
| A node signed a round that it had ticked | Only the current samples were consulted | The ticked round is a floor |
| A slow clock overruled both sampled peers | With three samples, the lower bound was the node's own clock, so it always lay within the bounds | It must exceed the third lowest clock's lower bound |

`CLOCK_BOOTTIME` would cover a suspension but not a paused virtual machine. Refusing whenever the own clock is past the trigger
time is simpler, but one steadily fast clock would then use up the only spare signer, and stop all anchors of a three-node registry.
With the chosen rule a node abstains only after a forward step, until it has replaced its samples: 0.5 s, or 3 s if a peer is down.
