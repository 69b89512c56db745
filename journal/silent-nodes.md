# Passing many silent nodes

This changes the hedging of [client-failover.md](client-failover.md).

## Problem

Promise 3 allows all gateways and 21 of 64 keypers to be paused. A call asked one further node every 150 ms and at most eight at once, so it needed
30.3 s of virtual time to pass 26 silent ones. A release stream moved to the next node once per period.

## Options

| Option | Result |
|---|---|
| Open more streams while a release is overdue | Not built. After an outage, every keyper would send the whole backlog to every subscriber |
| Poll every node's status | Not built. A node that is cut off from its peers answers too |
| Double the nodes of a call, up to 32, and use that call while the streams are overdue (chosen) | Each node sends at most one release per poll |

Polling also passes a proxy that buffers streams, so the code that detected one is gone. Submissions still add one gateway at a time, because their copies add
to an overload. The Go SDK orders nodes at random instead of in rotation, since neighbours in a roster may share a region. The cost is that in an outage each
subscriber holds up to 32 waiting requests.

`BenchmarkWatchWithPausedNodes` pauses 5 gateways and 5 of 16 keypers under 20 watches. The latest release of three alternating runs came after
4,856, 4,892 and 4,868 ms at c75aba3, and comes after 565, 479 and 499 ms now.

## Refusals that added up

A call ends once a majority has refused it, and a refusal counted until that node answered. The watch of an empty round is silent, so gateways that
refused one after another, each for seconds, ended `OpenRounds`. Forgetting a refusal when its node is asked again would never reach a majority on
a slow link. A refusal now counts for one second. A round that fails ahead of its turn is also retried, since its error may be minutes old by then.

## One round trip

Submissions, releases and the key connections each probed the gateways, and the opening's scheduler learned the same distance from its answers.
One task now keeps the lowest round trip of each gateway, and the four read it. Submissions still track commit times, and the scheduler its workers' delays above that bound.
