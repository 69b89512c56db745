# A restore of both groups went undetected if the keypers were silent or had restarted

**Found by** a model that tested recoveries. It paused the keypers for 4 s while the restored registry started. A round with five acknowledged bids was signed as empty.

**Cause.** A registry node asked the keypers for its copy during 2 s, took silence for an empty copy, and then overwrote it. The keypers held
the copy only in memory. It also counted only if 22 of them returned equal bytes, which a copy that changes every 2 s does not guarantee.

**Fix.** The node waits for a threshold of the serving or the newest committee, or for registry nodes in every majority that have done so, and sends
no copy before. Keypers store the copies in one file. Each value is the 22nd highest among the copies of one generation, so 21 liars raise nothing.

The first version asked only the newest committee. A model that tested it stopped two incoming keypers before their takeover: rounds were released, and no gateway started.

**Cost.** After a restart of the whole registry, gateways wait for 43 keypers. A network that has lost its keypers could then never be read again, so
`registry.start_without_keypers` ends the wait. Each keyper writes one small file at most once a second.

## Backups of the last seconds

The registry's copy is up to 2 s old, so younger backups of both groups passed. Now each confirmation also goes from the gateway to the keypers, and waits until a threshold has
it in memory. Any threshold that a starting registry node reads shares 22 keypers with that one. The call runs beside the one to the registry, so it adds no round trip.
A keyper that is down or has been silent for 2 s is not awaited.

**Cost,** with 16 keypers, five gateways and 1,000 bids/s on four busy cores, in three alternating runs each:

| | Before | After |
|---|---|---|
| Receipt, p50 | 32, 32, 37 ms | 39, 52, 52 ms |
| Receipt, p99 | 145, 132, 149 ms | 147, 219, 201 ms |
| CPU of one keyper per second | 19 to 21 ms | 39 to 41 ms |

When more than 21 keypers stop answering without closing their connections, receipts pause once for 2 s.

### The cost had no bound

A model then measured `peak` with 64 keypers, in three alternating runs. "After" also has the announcements.

| | Before (126fed0) | After (583acfe) |
|---|---|---|
| CPU of one keyper per round | 33 to 34 ms | 82 to 91 ms |
| CPU of one gateway per round | 656 to 706 ms | 904 to 998 ms |
| Opening, p99 | 488 to 627 ms | 782 to 1,909 ms |
| Receipt, p99 | 59 to 98 ms | 79 to 253 ms |

Each gateway called every keyper up to 100 times a second. That is about 50 ms of a keyper's second for each busy market, so some 40 markets would have taken both of its cores.

Now confirmations share the calls to the keypers. A gateway makes 25 a second, after a burst of 10. Each keyper also has a budget of 1,000 calls a second for all
markets, and answers with the spacing that keeps it. The gateway follows the median answer. In a simulation of 10 s with five gateways a market, which includes the bursts:

| Load | Calls per second at a keyper | Longest wait for the call to start |
|---|---|---|
| 1 busy market | 129 (before: up to 500) | 40 ms |
| The same, and 500 gateways that call once a second | 618 | 40 ms |
| 10 busy markets | 1,104 | 60 ms |
| 40 busy markets | 1,152 (before: up to 20,000) | 225 ms |

A gateway that calls once a second never waited. A gateway that ignores its spacing does not raise that of the others.
The tests are `witness.TestOneBusyMarketSendsFewCopiesAndIsNotSlowedByOthers` and `TestKeypersCopiesAreBoundedForAnyNumberOfBusyMarkets`.

## What remained: no keyper remembers

That is, most keypers have been down since the backups, were restored too, or crashed within the second before their write.

**No fix keeps the other promises.** Let the keypers be down from time T. In run A both groups lose power at T. In run B they acknowledge a bid, and are then restored to T.
Every disk is the same in both, so the network does the same in both. A mark in B is one in A, where it would be on every scheduled round, and would end all
credentials, after a plain power loss. Promise 4 says that a bid survives a power loss, without a mark. So B must not happen: no receipt without the keypers.

**That was tried.** A confirmation failed without a threshold of keypers. In a run of 25 s with an outage of 18 s, 34% of the bids were acknowledged instead of all, and the
others were too late. The rounds of an outage would be released afterwards, as promise 3 says, but without the bids that traders sent during it. That turns a
fault of the keypers alone into lost auctions, to guard against a restore of both groups during it. It was not kept. It would not help either if the keypers' disks are restored too.

Waiting for the keypers' disks would close the last second. It was not built: it means a sync at 43 keypers for each confirmation, up to 100 a second per gateway, on the
disks that a key change needs.

## Tests

`recoverytest.TestRestoreOfBothGroupsIsDetectedByKeypersThatAnswerLate`, `TestRestoreOfBothGroupsFromJustBeforeAnAcknowledgementIsDetected`,
`witness.TestKeypersCopiesNeedNotBeEqualAndLiarsRaiseNothing`, and for the
cost `recoverytest.TestGatewayStartsWithoutKeypersAfterARollingRestartOfTheRegistry` and `TestOperatorCanStartTheGatewaysAfterTheKeypersAreLost`.

**A second reader,** a model that wrote none of this, checked the argument on paper. The argument holds only if the keypers' disks are restored too. No promise requires receipts during an outage of the keypers, so the dropped attempt, no receipt without them, remains a fix. It would change the `quorum-outage` scenarios, which expect such receipts.

## The fix for outages, crashes and wiped keypers

The argument above overlooked a middle way between a threshold and no keyper at all. A receipt now needs `n − t + 1` keypers, which write [a signed record](../keyper-witness.md) before they answer.
`recoverytest.TestRestoreOfBothGroupsIsDetectedAfterFaultsOfTheKeypers` lost a bid without a mark in each of its three cases before: all keypers killed just after the receipt, only the minimum running, and one holder wiped.
`TestBidIsRefusedWithoutTheKeyperMinimumUnlessThatIsLifted` tests the cost.

**Open: a power loss of the holders within 1 s,** with backups from the same time. A sync before each answer closes it, and [was built and measured](../keyper-witness.md#when-a-keyper-syncs):
17.8 fsyncs per round against a limit of two. `quorum.TestWrittenValueSurvivesAnImmediatePowerLoss` is the expected failure.

## Why a mark cannot close the last second

The idea was that a keyper says after an unclean stop that its record may be a second old, and that a restarted group marks rounds if too few records are certain. Take two runs that are equal until time T, under load.

| | At T | Then |
|---|---|---|
| A | Every node loses power | All start again |
| B | The disks of the gateways and the registry are snapshotted | A bid is acknowledged, and every node loses power before any keyper's next fsync. The snapshots are restored, and all start again |

A snapshot can hold exactly what a power loss leaves, and the keypers' disks have not changed since T. So every disk is equal in A and B, with any flag or lease that was synced beforehand, and so are the clocks at the start.
B must mark the bid's round, which can be any reserved one. A then marks them too, but promise 4 lets no power loss mark a round.
A second reader, a model that wrote none of this, agrees. The argument excludes only fixes in which a receipt waits for no sync outside the restored disks.

A fix therefore needs a difference between the runs:

| Difference | Cost |
|---|---|
| The holders sync before they answer | Measured above |
| A receipt waits for the release's fsync | No further fsync, but half a period more in the median |
| The keypers take turns to sync, and a receipt waits for one of them | By arithmetic, the spare 0.4 fsyncs per round give one every 40 ms, and the receipt also waits for that fsync. The bid is still lost if that one keyper does not answer the read |
| The files' inode numbers or change times | A snapshot of a volume keeps both |
| An operator declares the restore, or a trader shows the receipt | The market may have served the round by then |

Only the first was built.

A later attempt narrowed the idea: only a *recovery* that reads such keypers would mark the rounds that were open at their stop, so run A would mark nothing.
It changes no outcome, and was not built. Run B starts no recovery, because every log reaches the position that the keypers have synced. With an older backup a recovery does start,
but it marks the bid's round already: the keypers sync a reservation before the bid is stored.

## The last second is closed

Promise 4 gives receipts no deadline, so the cost was no reason to keep a silent loss. A keyper now syncs before it answers: see [when a keyper syncs](../keyper-witness.md#every-answer-waits-for-a-sync).
`quorum.TestWrittenValueSurvivesAnImmediatePowerLoss` is no longer an expected failure. A read also returned unsynced entries, and now waits for them: `TestUnsyncedValueAnswersNoRepeatedWriteAndNoRead`.
