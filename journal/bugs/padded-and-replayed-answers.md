# One lying keyper's answers could stop a market

**Found by** a model that read the code, and showed each case with real nodes in one process or with mock peers.

| The liar | Effect | Cause |
|---|---|---|
| Replays a signed entry, padded to 4 MiB with an unknown field | Each keyper that starts stores it, and its own answers then exceed the limit. No gateway starts again | `transport.NewCall` kept unknown fields |
| Sends 4 MiB of empty entries or board pages | 500 MiB for each answer | It had no element limit either |
| Sends 1,024 forged entries | 87 ms of signature checks for each liar, on the path of every receipt | Every entry of every answer was checked |

Two more followed from asking what a liar can do once those are closed. Both failed their new tests before the fix.

- **Replays need no forgery.** Every write is a newly signed entry, so a keyper soon has 1,024 valid ones. Discarding an answer at its first invalid signature, the first proposal, would not have helped.
- **Replays need no padding.** Two liars with 15 large old entries each made a refilled keyper's answer 7.9 MB.

**Fix.**

- `NewCall` decodes with `protolimit`, and so does the auction log's fetch.
- A caller keeps only the entries that a correct keyper could return for its request. A blind write normally keeps none.
- It checks one valid signature for each session, the latest entry first, and one invalid signature for each answer. The answer still counts, because a liar can claim to be a holder anyway.
  Discarding it would let one gateway with a false signature make every correct keyper's answer invalid.
- A refill takes the entries with the most copies first, and stops at 1,000 KiB for a register. A handover with an entry left over is not reported as done.

**The element limit was wrong in both directions.** One element for 24 bytes would have refused correct answers: a merged version takes 14 bytes, and a term start as few as 6.
Elements that have only numbers now count a quarter. Map entries were not counted at all, and the table of generations is recursive, although a comment denied that of every schema. Both are bounded now.

**Limit.** A liar that has kept over 256 sessions' entries of one register can delay the retirement of a committee. That needs as many restarts of its writers.

**Tests.** `internal/quorum/liars_test.go`, `boardcopy.TestFetchRefusesAPageOfEmptyEntries` and `protolimit.TestPeerAnswersAreBoundedInMapsAndDepth`.
