# A busy registry's extensions fell behind

Found by a model-run tester: `quorum-outage-extensions` refused 878 to 2,463 bids on 32 cores.

## Cause

With epochs of 2 s an extension adds 200 ms, and only one is pending at a time. A registry that needs longer to commit and sign one lost ground with each, and caught up only when half an epoch was left.
A round that the leader was about to schedule was refused at once, too. With the default epochs a step is six minutes.

## Fix

Each extension takes every step that is due. It ends where single steps would, as the long extension after an outage always did.
`GetAssignment` waits up to 1 s for a round whose extension is due. So a registry without a leader refuses such a round a second later than before.

A longer lead time was rejected: it would extend every short epoch before its successor's DKG can finish.

## Test

`schedule.TestSlowRegistryRestoresTheHorizonWithEachExtension` and `registry.TestRoundWithinTheHorizonIsAwaitedBeforeItIsRefused` failed before.

## What remains

Three runs of the scenario on 32 cores with AVX2 had no violation, and refused no bid during the outage. Two met every expectation; the third had no key change in the outage's window, which needs a DKG to finish in the seconds before it.
They still refused 8,460, 453 and 8,770 bids after the outage, when the machine opens 300,000 bids and was too late for 25,000 to 63,000 new ones. The reasons of those refusals were not recorded.
