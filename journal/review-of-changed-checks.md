# Were checks or promises weakened since c8ecc101?

A model that wrote none of the code compared the checker, the names of all tests, the scenarios and [the promises](../docs/promises.md) with c8ecc101.
It did not compare the bodies of all tests that have kept their names.

**One check was relaxed, and two sentences promise less.** Each has a reason, below.

## The promises

| Promise | Against c8ecc101 | Verdict |
|---|---|---|
| 1, 2, 3, 5, 8 | The same | |
| 4 | Adds sessions, times of receipt and consumers, and detects more restores | Stronger |
| 4 | Acknowledgements also pause while the gateways reach fewer than 22 keypers | **Less available.** Without the keypers, a restore of both groups lost bids without a mark |
| 6 | A recovery can also change a proof that a survivor holds, if no hash verifies its signers | **Weaker.** An expected failure became an exception. No fix exists: the disks are the same as if the entry had never been committed. It needs `--discard-lost-rounds`, and marks the round |
| 7 | Adds that no round is both anchored and unanchored | Stronger. A round can now stay undecided, where it was wrongly called unanchored |

## The checker

| Change | Verdict |
|---|---|
| `anchors.go`, `check.go`, `history.go`, `opening_deadline.go` | The same rules, and three new ones for an anchor's status |
| `mark_bounds.go`, and the limits in `recoveries_test.go` | Stricter by 3 s |
| A refusal for a mark needs `isMarked` | Stricter. Any earlier recovery had excused it |
| `late_opened_at` excuses absent signers | Promise 6 had that exception. Half of the signers must be both late and absent, which only the node simulation records |
| An auction's opening and its proof each have a deadline | One more check. Only the proof's waits for the default market, which archives it |
| A round may stay undecided after an outage of both groups | Right, because [no node can tell that from a restore](../docs/design/anchors.md#lost-anchors). It excuses no round that any answer has decided. But a decision has no deadline, so any later restart of a registry majority also excuses a round |
| A backlog has 1 s for each 600 rounds, if that is more than 3 s | **Relaxed** for more than 1,800 rounds. Promise 3 already let a backlog take time in proportion, but stated no rate |
| `waitForStatus` repeats a failed `status` | The pattern and the timeout are the same |

No scenario file had changed by 43d4bbc2. The expected failures fell from 30 to 10.

## Removed and renamed tests

54 names were gone at 43d4bbc2. Each has a successor, or its subject was deleted.

| Commit | Names | Why |
|---|---|---|
| 75f5e0ac | 14 | A lost anchor leaves its round undecided instead of marked. The displacement rule and its files are gone |
| 8a3705d1 | 11 | Clients see only what the keypers have confirmed. Two expected failures about the log became passing tests of what a client sees, so the registry's log can still lose an unconfirmed command |
| 6ca30d4c | 6 | Every worker's result is verified, so tests that recomputing exposes a lie became tests that it changes nothing |
| 4e41eac1 | 6 | The keypers keep every term start, and no longer answer by the caller's wire level |
| 41aa588a | 3 | A credential names its generation, and the list of fast clocks is gone |
| aab827ee, 5c76bbfb | 4 | Versions before c8ecc101 no longer upgrade node by node |
| 814d4076 | 1 | The exception of promise 6, above |
| feb9954a | 1 | A restarted registry reads the keypers at their proposed addresses instead of going on without them |
| Six others | 8 | Renamed or moved |

## Commits that had no tester

They ran through the CLI on real processes, with four keypers, five registry nodes and five gateways.

| Commit | Test | Result |
|---|---|---|
| a1ec4970 | Another credential moves, removes or adds a consumer, also after a restart | Nothing changed. A renewed credential and the root key work |
| c1df5864 | Each auction command twice, and one again after an unknown outcome | One version each |
| 6cab84db, eff01f95 | No keyper reaches another | Eight rounds, each released within 0.1 s |
| 18091be8, 5eca7922 | 7 s without two, three or five registry nodes, and without both groups | 0, 1, 0 and 8 rounds stayed undecided. No final status changed |
| 4a5173a1 | A new root key while five non-voting gateways are down | Acknowledged, and the old credential ended |
| 43d4bbc2 | All connections of a stream of 50 bids/s are dropped silently | Every bid was acknowledged, after a gap of 2.1 to 2.4 s |
| 32e8e446 | A consumer is added after the backup. Then all gateways, both groups or a majority are restored, or only lagging gateways survive | The unread round outlasted its retention each time. A credential that tried to remove the consumer `recovery` got exit status 3 instead of 1 |

2cde02ab needs a wrong clock, which these processes cannot be given. The overload of b13582eb was not measured, because the machine was contended.
