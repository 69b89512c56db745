# Were checks or promises weakened since c8ecc101?

The [last section](#since-a511500d) covers the changes since a511500d.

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

## Since a511500d

A model that had changed none of them compared the checks, the tests, the promises and the README's limits at e3533557 with a511500d.
It read the scenarios' and the checker's changes whole. Of a Go test that has kept its name, it read the changes that removed an assertion or a duration, which a script selected.

**Two promises say less, one scenario is weaker, and one limit hides a bug. Four checks were weaker, and are strict again.**

### Made strict again

| Check | What it had come to accept | Now | Evidence |
|---|---|---|---|
| `late_opened_at` | Any dropped connection to one registry node excused a keyper for 2.5 s. Promise 6 needs the loss of a majority of the clocks | Only while the other registry nodes are no majority | A clock query that waits for every node fails 3 of 3 seeds of the new plan `dropped-connections-of-one-clock`, and none under the wider excuse. The six seeds that led to the excuse pass |
| `wrong_refusal` | Every election of the registry excused a refusal as unscheduled, although the schedule reaches an epoch ahead | An election prolongs an outage of the schedule, and starts one only beyond its last round | By reading. No mutation was tried |
| A node's start in the simulation | It did not count as up with fsyncs of over 8 ms. Before, 30 ms more had counted | 38 ms | By reading. No mutation was tried |
| `batchcheck.TestWrongValuesFail`, `TestAForgeryForOneTestFailsTheOthers` | One failed sub-test, or the pairing alone, gives a failed verdict. The bound of 2⁻⁶⁴ needs every sub-test | `TestEveryDigitHasItsOwnMembershipTest` | Without the membership tests of up to three digits, only the new test of that package fails |

### The promises and the limits

| Change | Verdict |
|---|---|
| 3: a ten-minute backlog has 3 s | Stronger |
| 4: the keypers need no second to sync | Stronger |
| 6: an unfinished batch gets its proofs, and a changed proof has a flag | Stronger |
| 8: a round whose close reached no 22 keypers opens only for a caller that accepts it | **Says less.** It had opened for every caller, but a restore of both groups could then change it without a mark. That fix costs this availability |
| 8: no exception for a drop of bandwidth, and a round behind a large one has its own deadline | Stronger |
| 9: a refused command is final, a lost key stops no other auction, and every keyper's signature is checked | Stronger. A key is lost only beyond the fault model |
| 9: a marked auction opens only for a reader that accepts the mark | **Says less.** An anchored one had opened with a warning, and could name the wrong winner with status 0. Promise 4 treats a round alike |
| Limit: an archive that was set back by less than two files, or 10 minutes | A limit, and narrower than before. Such a store equals one whose archiver has not written its next file yet |
| Limit: a journal's loss, if the next stream uses another path | A limit. That equals a second journal, which is allowed |
| Limit: a journal's backup from before the upgrade, or its loss after its bids have expired | **The rest of [a bug](bugs/journal-loss-made-second-bids.md).** The guide had admitted both, but promise 4 has no such condition, and no fix was tried or shown impossible. `TestSession/NoticesTheRestoreOfAnEarlierReleasesJournal` is now an expected failure: one client ID, two bids |
| Limits: 8,000 pending auctions and 20,000 a day for a market, slower receipts with slow keypers, 4 GiB for a backlog | Costs of fixes. No promise had a figure for them |
| Limit removed: a restart of a registry majority leaves a round undecided | It is a known issue now |

### The checker, the simulation and the scenarios

| Change | Verdict |
|---|---|
| `trigger-replay` bounds the registers' fsyncs by 170 a round, and no longer by the calm window | **Weaker.** One run had 103, so a replay could add 60 unnoticed. Confirmations now need a varying number of fsyncs. A relative bound needs runs at full size. The other fsyncs keep their 0.2 |
| An opening that spans a recovery may belong to the earlier generation | Accepts more, within promise 4: the call and the cutoff precede the recovery, and `lost_bid` applies. An opening at one gateway has no such choice |
| An opening's generation is that of its plaintext, not of its release | Corrects the record. The rules are the same |
| Of two generations' openings the later needs the mark, in whichever order they arrive | As strict for two generations. With three that arrive out of order, an unmarked opening is compared only with the first to arrive, and `lost_bid` applies |
| A marked opening may differ from an anchor that earlier and later generations serve | Accepts more, within promise 4. The old rule accepted that opening until a second recovery restored the anchor. An anchor of its own generation still binds it |
| An auction's proof waits while the gateways are cut off from the keypers | As strict. Such a cut had suspended both deadlines, and the plaintext's now applies |
| An auction's 6 s count from the trigger, not from a client's sight of the lock | Stricter, except after a time without a registry leader that began before that sight. Promise 9 needs a leader |
| A mark excuses only an auction's bid that a recovery can have lost. Three more rules for auctions | Stricter |
| A backlog's rate, a round's own deadline, an early `opened_at`, a late one after an outage, the deadline of an anchor's decision | Stricter |
| A scenario excuses a refusal as unscheduled only without 22 keypers or the registry. Three expect no refusal | Stricter |
| Deadlines apply per pair of hosts, at 150 ms, 5% loss and fsyncs of 250 ms. A dropped connection restarts them instead of adding 4 s | Stricter |
| An opening needs 22 keypers with timely disks | As strict. It had needed 43 |
| A leader that reaches no majority counts as none, for a round beyond the schedule | Accepts more, within promise 3 |
| The simulated operator gives `--discard-lost-rounds` when the command asks, after damage and the loss of a majority | Accepts more, within promise 4. The rules for marks and lost bids apply |
| A recovery that a further loss interrupts keeps its start | Corrects the record |
| An auction's gap excuses no round in a session's list | Stricter |
| Three more actions, consumers and fixed plans. AVX-512 is off | More faults, and other plans for all seeds. The simulation no longer runs the AVX-512 kernel |

### The tests

Eleven Go names of a511500d are gone.

| Tests | Verdict |
|---|---|
| `TestBidRootsDoNotWaitForKeypersThatAreDown`, now with `Unwitnessed`, and `TestRoundOpensIfOnlyTheClientReachesItsRelease` | **Weaker,** with promise 8: both now accept an unwitnessed round |
| `TestEachDurabilitySurvivesItsFault`, `TestSyncOfAReleaseCoversTheRegisters` | The unsynced write is gone. Their successors demand that every write survives a power loss |
| `TestFallbackNameserverCannotFailALookup` | Stricter, as `TestFallbackNameserverCannotOverruleTheFirst` |
| `TestErrorNamesAnUpgradeIfTheGatewaysLackTheProcedure` and its TypeScript counterpart, `TestKeypersWithoutRegistersCountOnlyWhileTheyAreConnected`, `TestRegistryOfWireLevel4LearnsASignedRecord`, `TestSalvageCopiesNoSupersededRecordOfAnOutdatedPeer`, `TestOutdatedPeerWithoutTheLostRecordDoesNotBlockASalvage` | bc9db09c deleted their subject, a peer of wire level 4 |
| `TestSmallRoundsTakeOneCallUnlessThePeerIsOutdated`, `TestNewestRoundsComeFirst`, `TestRemovedGatewayCannotSupersedeAWorkingGroup` | Each lost only its case for such a peer |
| `TestOnlyACurrentReplicaOfAnEarlierFormatDropsPositions` | Stricter: positions are refused instead of dropped |
| Three upgrade tests stop the fourth version's nodes, and the rolling upgrade starts from the fifth | As strict for the supported upgrades. Each version upgrades node by node only from its predecessor |
| The expected failures that fixes replaced since ee7805b7 | Those that were compared assert their former expectation, or more. For the quotas of auctions, the 101st creation is now refused. A gateway's snapshot in an outage of the keypers has a new expected failure |
| `TestStalledRepairAsksForAnOperatorOnlyWhileAllMembersRun` | As strict. Its three assertions have other damage, because the old one heals, which `TestTwoDamagedSurvivorsGiveUpAnEntryWithoutACopy` demands. `TestOperatorEndsAStalledRepair` has the operator's steps |
| "a stale trigger does not overrule the local clock" | Another answer, and the documented one: `+N` does not depend on the local clock. It waits where it answered by that clock. The bid is still not sent |
| `TestSession/StoresEachLineOnceAndInOrderThroughKills` accepts `rate_limited` and `overtaken` | Accepts more, within promise 4, and only after a gateway's metric shows an overload. The stored bids must equal the receipts |
| `TestLaterRoundsShareAByteBudget`, `FuzzMergeRequest` | They follow a larger budget and a second list of ranges |
| Three TypeScript tests say "limit" instead of "known bug" | The same assertions. The README of a511500d had that limit |
| `TestHistoryUnderRandomFaults`, for a voter that has fallen behind | It no longer demands that this voter holds the open rounds, [which the fix gave up](bugs/snapshot-waited-for-open-rounds.md). It demands each acknowledged bid at a majority, which is what that rule served. Other receivers are checked as before |
| `changeRoster` of the registry's tests | As strict. Every approval must still be accepted, and goes to a listed node only once its first has left the group |

## Since 34e1c122

Another model, which had changed none of them, read every change of a test or a checker from 34e1c122 on. No scenario has changed.

| Change | Verdict |
|---|---|
| 34e1c122 removes `TestJournalReusesItsFiles` | As strict. Its subject is gone, and power losses are applied as in a511500d |
| The checker compares all pairs of a round's openings. The history test counts a wiped voter only for earlier bids | Stricter |
| The expected failures for shed bids, deleted expired files, a lifted keyper minimum and damaged archive files | Stricter: they assert the right behaviour |
| The expected failure for a lost release accepts only the stalled opening | Stricter |
| `TestPendingAuctionsDoNotBlockALockedOneWithoutALeader` allowed 3 minutes instead of 2 s | **Weaker,** and tightened: one attempt must succeed within 2 s. That still accepts a delay of only the first attempts |
| Two tests of an overdue round's warning repeat a run in which the process paused for 400 ms | Slightly weaker. Only a measured pause causes a repetition, never the result, and the tenth run counts |
| `TestSlightlyFastClockDoesNotMoveARelativeRoundInAPause` makes two calls | As strict. It no longer covers a trigger that resumes during a call, which `TestStaleTriggerFarBehindTheLocalClockDecidesNothing` does |
| `TestOutageAndPowerLossAcrossKeyChanges` chooses a release that was saved with its time | Skips a release without one, but fails if none has it. Stricter about the sync before an attestation |
| `TestRestoredRegistryFinishesTheRecordThatItHasSigned` waits for the decision | As strict for the status. It had demanded an unacknowledged record of `WaitCurrent`, which promises none |
| Two tests of the archiver overwrite a file with another instead of flipping a bit | As strict. A flipped bit is now repaired, which a third test demands |
| `IsKeyErased` replaces `IsKeyLost` in the test of an interrupted takeover | As strict. It is the clause of the former predicate that applied there, and two new tests cover the report of a loss |
| Set-ups wait for votes, stopped threads, a logged bid, log records or a lead of key shares, repeat a creation, or keep their ports. The demo is paused. The registry's mock keypers serve approvals | As strict: the same assertions |
