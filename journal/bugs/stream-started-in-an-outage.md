# A stream that started before the first round, or in an outage, skipped rounds

Found by a model that started the guide's command before the genesis time. Resolving `latest` timed out after 10 s, and the restart resolved it to a round after an acknowledged bid's.

Removing the timeout is not enough. After an outage the first answer can come when the backlog is already released, and the stream may be restarted while it waits.

So the cursor records the time of the first start before any call. If the answer comes a period or more after that, the stream starts no later than the first round that became due after it.
`FindRoundDueAfter` corrects that time by the nodes' own, so a fast local clock skips nothing.

| Rejected | Reason |
|---|---|
| Subtract the waited time from the answer | A node that returns first reports the round from before the outage, so the stream would start as much too early |
| Search the proofs at every first start | A named market's stream could not start while the default market is down. Only a start that has waited [does so](../client-check.md#overdue-rounds), for the rounds that were already overdue |

Two earlier calls had timeouts too: the lookup of a named market, and that of a replaced root key. My first fix repeated the second only after a timeout of 10 s, but it has its own of 5 s.
The test now rotates the key first.

Test: `markettest.TestStreamThatStartsInAnOutageWaitsAndSkipsNothing`. Before, its stream began at round 66 instead of 15 or earlier.
