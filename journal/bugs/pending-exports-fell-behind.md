# With proof version 2, exports fell ever further behind their stream

Found by a model that ran `round stream --export-dir` at a period of 100 ms with 10 bids a round. A devnet with two markets shared its four cores, on a busy disk.
Three minutes after the activation, two streams had 426 and 552 files in `.pending/`. Each printed ten rounds a second and completed about seven exports. No bid was lost.

Pending files were built for outages, and were completed one at a time: a request, the verification of the proof and of every bid, and three syncs.
With version 2 every round takes that path. Up to eight are now completed at once.

| Completing the same backlog of about 540 rounds, alternately | Seconds |
|---|---|
| One at a time | 14.1, 15.3, 15.3 |
| Eight at a time | 5.1, 5.3, 7.1 |

No trader ran during these. One request for a whole batch's proofs would save more, and was not tried.

Test: `markettest.TestSlowExportDoesNotDelayOtherPendingRounds`.
