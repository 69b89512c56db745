# The long-term keys of auctions, on the code of the hourly DKG

An auction needs a key that lasts up to 120 days, moves to each new committee, and survives wiped keypers and a recovered registry.
The hourly DKG already had boards, coverage proofs, copies and erasure. The task was to use each of them twice. The rules are [H1 to H5 and K6](../docs/design/auctions.md).

## What became generic

| Part | Used twice | Particular to long-term keys |
|---|---|---|
| Registry state | `schedule.boardSet`: the boards, their entries, proofs and summaries | Three commands: request, start, prune |
| Leader | `schedule.boardDriver`: coverage, timeouts, retries | `findSharingGoal`, a function of the auction log and the latest roster |
| Keyper | `epochkeys.worker`, `Ledger`, `BoardCopy`, lost and missing boards | `ledger_sharings.go` and `sharings.go` |
| Copies after a recovery | `boardcopy`, `registry/board_copies.go` | The list of epochs to copy |

The plan was to make `Ledger` an interface. That was unnecessary: an hourly epoch and a sharing are both a verified record with a share, and only the source
of "which records count" and "what may be erased" differs. One immutable value, `auction.Sharings`, answers both, for the leader and for each keyper.

Each ledger has its own worker. With one, a successor that verifies 43 coverage proofs for 3.5 s could miss the review of an hourly DKG, which aborts it.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How do keypers get the coverage proofs that they must store? | Beside the entries, in the same pages and the same file. The canonical hash of a copy covers them | One request per proof, as for an hourly key: a second path for fetching, storing, serving and comparing |
| Which number does a board get? | 2⁴⁰ plus the network's age in milliseconds | A counter that a restore raises by 1,000. After a loss of the whole log the counter restarts, and a second board with the same number would replace shares that the auction log could still record |
| When does a keyper erase? | When no further lock can name the sharing, and it has synced the releases of those that do. A release is worth as much as the share that made it | Signed votes, as for hourly keys: they need a second erasure certificate at every node |
| When does the registry prune? | When a threshold of the keypers reports those releases. It asks every 2 s, and only while a lock is open | With the hourly erasure. A lock can be made after its opening round, so a vote on rounds says nothing about it |
| How does a successor know that its log is not just empty? | The registry's board head carries its last auction index | `Log.WaitCurrent`. It would make every committee change depend on the auction log's read path, also in a network without auctions |
| What is "every node is upgraded"? | The registry's group format, and no connected peer below wire level 5 | Requiring every node to be connected: one dead keyper would then block the first auction |

The handover check first ran only where the committee of two consecutive epochs differs. That missed a change from A to B and back within one epoch: the auction log passes
through B, no round does, and the erasure would retire B while it holds the keys. The check now runs at every new roster version. This was found by reading, and has no test.

A keyper verifies the stored coverage proofs only before it endorses a resharing. One that copies a board from a lying peer may store useless proofs.
That costs one of 64 copies, and the registry's nodes take only a copy on which 22 keypers agree.

The first test of H5 passed with either of its conditions removed. The check for missing shares also counted the old committee's sharings, and so held back every new keyper
by accident; a keyper of both committees would have depended on the two untested conditions. It now counts only the keyper's own sharings, and the test fails without either.

## A handover in the worst case

One run each, with all nodes in one process on 4 cores, and a period of 50 ms. Every keyper is replaced, and just a threshold of each committee runs.

| | 21 of 31 | 43 of 64 |
|---|---|---|
| First key, with every keyper up | 0.8 s | 3.8 s |
| From the roster change to the new committee's key, without a retry | 3.6 s | Not measured: the process ran out of file descriptors |
| To the end of the handover, with one live key | 12.1 s | |
| From the start of an absent successor to its share | 0.12 s | |

## Yielding at ten rounds a second

Below a period of 250 ms, DKG work did not pause at all, because the fixed 40 ms before a trigger left too little room. Now that margin is a fifth of the period at most,
and the wait for the release ends after half a period, so 30% of every period remains. Making a dealing and computing the epoch record were single steps; they now yield
after each point. A step of a coverage proof still takes 5 to 10 ms.

Release latency at a client, in ms, from `tuvalo-bench` on 4 cores of a busy machine: a period of 100 ms, 300 rounds, no bids, 3 registry nodes, 1 gateway, 13 keypers of which 4 are dead.
The coverage proofs for those make a keyper's DKG cost about 50 ms, and every live keyper is needed for each release. The runs were alternated.

| | p50 | p99 | Maximum |
|---|---|---|---|
| A DKG every 2 s, before | 24, 25, 22, 23 | 57, 49, 42, 45 | 64, 68, 52, 68 |
| A DKG every 2 s, yielding | 23, 23, 21, 22 | 41, 39, 34, 39 | 45, 43, 51, 54 |
| No DKG | 21, 20, 20 | 36, 28, 35 | 41, 38, 44 |

Every run made all 15 key changes. The DKG's cost at the p99 fell from about 15 ms to about 5. The registry's nodes verify the proofs on the same four cores without pausing,
which may be the rest. The smaller steps and the pause were not measured apart.

Two earlier setups showed nothing. With 22 keypers and none dead, one run each gave a p99 of 56 before, 58 after and 50 without a DKG: a keyper's DKG took only about 28 ms there, and 7 keypers were spare.
32 keypers with five gateways needed all four cores for empty rounds. 64 keypers at this period were not measured.
