# Review of the bid path and of the changed tests

A model that wrote none of the code made this independent review. It read the segment store, the ID index, the bid log and its
migration, the backfill, state and log repair, parity, the format activation, compact appends, admission and the Go SDK's opening.
Nobody else has reviewed its fixes.

## Counterexamples

Each test failed before its fix. The seeded tests had found none of them: they cut the power instead of killing a process, and they
rebuild no group.

| Defect | Fix | Test |
|---|---|---|
| After a killed process, a repair found a segment whole in the page cache and claimed it without an fsync | Every verified repair is synced | `TestRepairSyncsWhatAKilledProcessHasWritten` |
| A gateway that was ahead of a rebuild set all open rounds aside, but still claimed the unchanged ones, and so could vote without them | They count as missing before a snapshot's required rounds are chosen | `TestInventoryOmitsTheRoundsThatARebuildSetsAside` |
| A gateway that rejoined a rebuilt group without a restart computed bid sets from cached trees of the old history | The cache ends with the loaded state | `TestCacheDropsTheBidsOfAReplacedHistory` |
| A round without a whole copy keeps every new ID index incomplete. A rebuild can discard it, but a group with a leader could not | `--discard-lost-rounds` works with a leader | `TestWorkingGroupDiscardsARoundThatNoGatewayHolds` |
| That option took a failed call for evidence that a member lacks a round | A failed call is an error without `--ignore-unreachable` | `TestFailedCallDoesNotShowThatARoundIsLost` |
| An overloaded gateway refused the resubmission of a stored bid | A shed bid gets a hash and an ID lookup, after a shared catch-up. The cost is not measured | `TestOverloadedGatewayAcknowledgesAStoredBid` |

Two options were rejected. Indexing around a lost round needs no operator, but a lookup would then deny an acknowledged bid without any
mark. Copying the diverged rounds instead of moving them would leave records of the old history for peers to fetch.

## The round that lacked a bid

One seed of `TestHistoryUnderRandomFaults` had once read a round without an applied bid, and the check was then put inside a view. The
original check passed 600 seeds here, so the cause is inferred: a repair loads an older state while the status still shows the old applied
index, and the test read the store directly. A gateway reads through `CaughtUpGroup`, which refuses then. The test now uses that
path, outside any view, and also requires every bid that was acknowledged before the gateway started. That guard took its
snapshot before it read the status; the order is now reversed. No test shows that race.

## Runs

| What | Result |
|---|---|
| `TestHistoryUnderRandomFaults` | 400 seeds before the fixes and 1,000 after them pass; all 11 mutations are found |
| `TestReplicaAnswersLikeTheModelUnderRandomFaults` | 6 of 400 seeds failed, because its backfill had no fetcher for a damaged archive segment, as a gateway has. With one, 1,000 pass; all 13 mutations are found |
| `TestPowerLossAtEveryWriteLosesNothing`, `replication.TestRandomFaults` | 20 and 300 seeds pass |
| 14 fuzz targets, 15 s each on a loaded machine | No failure in 1,600 to 84,000 inputs each |

New targets cover the inventory file, record payloads, the index's manifest and runs, log salvage and repair requests. `FuzzApply` now
covers every command kind, and loads the resulting state.

## Libraries

| Source | Assumption, which holds |
|---|---|
| Pebble 2.1.7 | Names that end in `.parity` do not parse as its files. A compaction syncs the directory of its tables. `OpenReadWrite` creates and does not truncate. Only `Write`, not `WriteAt`, may modify its buffer |
| raft 3.7.0 | An append sets no field that a compact append omits. A dropped proposal is an error of `Step` |
| reedsolomon 1.14.2 | `EncodeIdx` needs zeroed parity. `ReconstructData` reuses an empty shard's capacity |

## Changed tests

The review covers the tests, mutations and checks that were modified or deleted between 727b72c and b160da8. No scenario file changed.

| Strictness that was lost | Restored as |
|---|---|
| The checker verified signatures with the product's own function | The standard library again |
| `opened_at` could precede the trigger by the clock tolerance | No tolerance for that |
| A shed resubmission of an acknowledged bid counted as no answer | A violation |
| The SDK's cases of a missing summary and of faulty keys in a large round | A case of `TestWrongAnswersAreNotReturned`; `TestFaultyKeyAnswersCannotChangeALargeRound` |
| A refusal's `last_scheduled_round` | Checked on a devnet |
| An unexpected snapshot cursor; an overtaken staging database | `TestTransferStartsOverFromAnUnexpectedCursor`, `TestStagingDatabaseIsDeletedOnceOvertaken` |
| The scrub finds a removed table | `TestScrubRepairsARemovedTable` |
| Files that are set aside survive a restart and are reported | `TestLostLogsCauseNoBootstrapAndKeepTheState` |
| A round cannot expire without its root, which was skipped in format 2 | `TestRoundCannotExpireBeforeItsBidSetIsSettled` |

The subjects of the other deletions are gone: the change log, pipelined and resumed snapshots and their connections, the longer log for
an absent follower, key stealing, the limit on opening streams, and byte budgets per route. Late DKG repair remains only for old boards,
and the simulation still requires it to occur. The mutation `attested-time-precedes-the-trigger` has two successors for the new rule.
The other changes are ports, stricter, or follow a deliberate change of behaviour.

## Left

These come from reading, and have no test.

- A snapshot cannot resume, and must end before the leader's log moves past it. Until the migration has ended it holds all old bids, so
  a gateway that is wiped then may not rejoin before the state has shrunk. Nothing replaces `TestTransferOutlastsTheRaftLog` for that case.
- A request for history names no fork. A returning gateway can serve records of the old history until it receives a snapshot. The running
  hash refuses them, but only after `replaceSegment` has overwritten the requester's intact records.
- A lookup that hits a record with no intact copy fails its whole batch of bids, until the operator discards the round.
