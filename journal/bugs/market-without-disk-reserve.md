# A market whose disk reserve was used up waited for good

A known limit from the [review of generations and markets](../review-of-generations-and-markets.md), reproduced with in-process nodes.

Bids expire by a replicated command. If something else had filled a majority's disks until the log had used up the reserve, no command could commit.
So nothing was deleted, even after the operator had shortened `bid_retention` as the runbook advises.

A gateway whose log cannot be written now deletes the settled rounds that its applied state makes due, under the longest retention of all gateways. The leader would expire the same rounds,
and does once the freed space lets the log continue. If no round is due, the market still waits until the retention is shortened or space is freed: anything else would delete retained bids.

Test: `TestShorterRetentionFreesAMarketWhoseReserveIsUsedUp`, which timed out before the fix.
