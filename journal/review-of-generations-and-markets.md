# Review of generations, markets and the admission window

A review by a model that wrote none of the change after c75aba3. It read the code against the promises, and proved each finding
with a test that fails without the fix. It is no audit.

## Findings

| Fault | Fix | Test |
|---|---|---|
| Registry nodes shared their generations but not their revocations. With the gateways down, wiping them one at a time revived a revoked trader | They pull both from each other | `TestRevocationSurvivesRegistryNodesThatAreWipedInTurn` |
| A wiped registry node counted toward a majority at once. With one that had been down it passed a restored gateway, and a round with a receipt opened empty | It catches up first | `TestWipedRegistryNodeDoesNotWitnessARestoreAsCurrent` |
| Restoring the registry and the gateways together went unnoticed, although the keypers ran | The keypers keep a copy in memory | `TestRestoreOfTheGatewaysAndTheRegistryIsDetected` |
| A recovery's source had latent damage in an unsettled round. The other survivor quarantined its good copy, and the round never opened | The source scrubs those rounds first | `TestRecoveryRepairsAnOpenRoundFromTheOtherSurvivor` |
| One report of the highest allowed generation number made every later recovery impossible | The bound grows with time | `TestHighestAcceptedGenerationHasASuccessor` |
| One gateway could inflate its record beyond the messages that all markets share | Records have a size limit | `TestOneMarketCannotInflateTheTable` |
| A shedding gateway that lagged refused a committed bid as overloaded. Only the message's text said that it could not tell | It fails the call | `TestSheddingGatewayThatCannotCatchUpRefusesNoStoredBid` |
| Raising the cutoff margin to a minute and lowering it again expired bids up to a minute early | The retention allows for the actual lead | `TestBriefLongMarginDoesNotShortenTheRetention` |
| A market could be removed while a bid from just before its retirement still waited for its commit. Found by reading, and fixed after the review | The log itself stops storing bids before any gateway reports the market empty | `TestBidThatCommitsAfterTheRetirementIsRefused` |
| An opener admitted a credential that the same root key had issued for another network. The change's author reported this | A named market's grant names its network | `TestOnlyCredentialsOfTheOpenersNetworkAreAdmitted` |

The fencing of offers was right but untested; `TestOffersOfAnOlderGenerationAreNotCountersigned` fails without it.
The TypeScript SDK also lacked a way to ask whether a bid was sealed to a due round. It now exports `checkSecrecy`.

The first three have one cause. A register at a majority needs no log, but it also gets none of the log's rules for a node with an old
or empty disk.

## Found sound

"Run" means real processes. The rest was only read.

| Area | Checked |
|---|---|
| Generations | Run: three concurrent recoveries, three times, with one winner each; a restore after every registry node was replaced. Read: a crash after the claim, reservations across a registry restart, a probe that precedes a claim, majorities that include old versions |
| Markets | Run: another market refuses a bid, receipt, credential, export, proof file and inclusion proof; a round with a one-minute margin is anchored after every registry node restarts. Read: gateways of different markets have no connection, and a peer's market comes from the roster |
| Promise 7 | The countersigner allows one set per market name and round, so a reused name gives no second anchor. A long margin holds the offer back, and leaves the window and the abstention as they were. The exchange alone cannot fork a roster that gives a name a new ID |
| Admission window | Every path releases its charge, and a proposal ends with its leader or its connection. An empty window admits any size. A shed bid was never proposed by that request |
| Early call | The key, the bid set, its order, the root and the anchor are verified first. An unanchored round waits for its release. Each round is delivered once, in order |
| Batch cryptography | Combined points get a subgroup check, both levels of weights are fresh, and clearing the cofactor is linear. Key shares still leave only through the store, which demands a trigger. The generated kernel code was not read |
| Due rounds | A resubmission is never refused locally, and a wrong clock only causes a query |

## Reported faults, repeated with the CLI

Each ran on a devnet of four keypers and three registry nodes.

| Steps | Result |
|---|---|
| Restore every gateway after a bid for `+35` and a revocation | The credential is refused, and the round is marked |
| Three of five gateways lose their disks, and return with them after a recovery | `declare-lost` is refused. After the advised recovery, 601 of 601 bids open |
| Flip a bit in an attestation on the only survivor | No `--discard-lost-rounds`; 1,277 of 1,277 bids open |
| `--round 5` for `+5` | `bid submit`, `seal` and `stream` refuse locally |
| One bid in each of 1,200 rounds, with 800 inodes | 308 are stored and the rest refused. The gateways restart and take near bids |
| Fill a 160 MB tmpfs by bytes, or by inodes | The gateways restart, delete the expired segments, and take bids once space is freed |
| Restart three gateways 7 s apart, each an hour fast for 4 s | `round stream` continues |
| Delete a segment and the ID index everywhere, and add `.snapshot` to every directory | No node exits. `status` and `/readyz` name the cause, and the advised command works |

## Fuzzing

New targets cover the salvage, its substitute records, markets on the wire, sealed files and repeated JSON fields. `bidlog.FuzzApply` lacked
the command that starts a generation. Twenty targets ran for 20 s each, and none found a failing input.

Three of those runs ended with "context deadline exceeded" at exactly 20 s and saved no input, which points to the fuzzing engine's own
timer. Two passed when limited by a count instead. The code of the third has since been deleted.

## Tests compared with c75aba3

`wrong_refusal`, `TestLogOutlastsASnapshot`, `TestTransferSurvivesFaults` and `TestUpgradeRepairsLatentDamageOnEveryGateway` have their
original bounds again. No scenario file of c75aba3 was changed and no mutation was deleted. These became less strict or were removed:

| Test | Change | Why it is justified |
|---|---|---|
| `TestOneTraderCannotFillARoundAheadOfTime` | 12,055 bids instead of 12,000 | The reserve for cancellations. The count is still exact, and a new test bounds the reserve |
| `TestRollingUpgrade` | No power loss during a migration, no wait for a board of version 2, and no refused downgrade of a keyper | Format 3 migrates nothing and changes no keyper's files. The migration from format 1 under load with real processes has lost this test |
| `replication/format_test.go` | Formats 2 and 3 replace 1 and 2, and format 1 ends without an absent member | No version that lacks format 2 can connect |
| `TestKeyChangesContinueDuringAnUpgradeWithAnAbsentKeyper`, the simulation's old keypers, `recent_ids_test.go`, trader changes in format 1 | Removed or narrowed | Their code is deleted. Stored boards and logs of the first version are still tested |
| `TestKeyperRemembersNoClosedRoundBeyondItsTrigger` | Removed | The witness replaces that memory |
| `TestMissesAreRequestedFromTheLeader` | Expects one request instead of retries | One copy in flight is the design, and Raft retransmits |
| `TestCutoffFollowsTheRegistrysClocksWithinItsLimit` | The close is 40 ms later | That is what lets `wrong_refusal` drop its tolerance |
| TypeScript: a watch polls only if a stream is silent | Replaced | A watch now polls once a round is overdue. The test still forbids polls beside a working stream, and adds a deadline |

The alerts' stall cases and the live page's forged receipts moved to other files and became stricter.

Three new tests were changed after they were written. None lost a check:

- The recovery test's dialer now fails as a real one does. Before, the SDK counted a bid for an excluded gateway as possibly sent.
- The window test's link no longer queues a read barrier behind bids, and neither does the transport.
- `burst-before-cutoff` sends the same 20,000 bids 10 ms earlier, because its last ones aimed at the next auction. The review did not repeat that run.

## Left as it is

- A block of format 1 that no replica can supply is corrected from its CRC, and other damage passes for one flipped bit about once in 30,000
  times. Without the correction, a bit flipped in every table stops the upgrade for good. Replicas' blocks differ, so they cannot
  confirm each other's bytes. A remedy is to compare state hashes at one index before a corrected replica serves a repair.
- After a restart of the whole network, a recovery marks every scheduled round: 7,560 in the first row of the CLI runs.
- A registry node now writes every second, so a full disk stops it at once and not at its next log entry.
- If a recovery's source loses its disk before the others have caught up, their logs are only in their `superseded-*` directories.
- If something else keeps every gateway's disk full, the log uses up the reserve, and nothing expires until an operator frees space.

Only the second of these was run.
