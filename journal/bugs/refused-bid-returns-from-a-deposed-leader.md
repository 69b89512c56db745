# A refused bid was in its round after a recovery from a deposed leader

**Found by** a model that checked a record of clients' requests. A leader that was cut off logged a bid. The others closed the round without it, refused it
as too late, and then lost their disks. After a recovery at the former leader the round had the bid. A trader that had sealed the order again had bid twice.

**Cause.** A rebuild committed the survivor's whole log, because it cannot know which entries were acknowledged.

**Fix.** Each confirmation and each announced close tells the registry the first index of the current term. A rebuild drops the survivor's entries of earlier terms from
that index on. Dropping everything after the survivor's commit index would lose acknowledged bids that it holds. The registry's last position alone is too
late a bound, because the replaced entries have lower indexes.

The first version left the starts out of what a registry relearns from the keypers. A model that tested it also wiped the registry, and the bid returned.
A start that 22 keypers hold is now relearned, and a gateway's copy at the keypers has its newest start.

The second version kept only the starts of the last 12 terms. The same model changed the leader 13 times while the deposed one was down, and the bid returned.
A rebuild needs just the first start after the survivor's last term. So the record now also keeps the first starts after the last entry that each voter is known to have synced.
The absent voters share ten, because a log can be some terms ahead of its last report. Keeping every start that a voter has missed would grow without a bound.

The third version had no position of a non-voting or removed gateway. The leader now reports those too, for every gateway that is still a peer, and a removed
voter keeps its last position. They share ten further starts. They are not listed among the voters, whose positions also prove rollbacks and name the members.

A model that read the third version found a shorter way. A gateway reported only its last start, and only with a confirmation or a close. If the registry heard nothing of the term
that replaced the bid, the next start was too late a bound, and two elections sufficed. A gateway now reports its last 12 starts, finds them in its log after a restart,
and as leader also sends them with every periodic report.

**What remained,** by reading. The record was bounded, so it lacked the start if the absent voters, or the other absent gateways, together need more than ten.
It also lacks one for a survivor that was itself restored from a backup, or after 12 elections of which the registry heard nothing. The round is marked in each case.

**The fourth version keeps every start.** Three versions had guessed which starts a survivor would need, to keep the record small. But only the record travels with each receipt.
The starts now have their own [register at the keypers](../keyper-witness.md), written once per election, and the selection is deleted. The register holds the last 5,000, and the registry's record the last 44.

A refusal as too late was also confirmed only under a long cutoff margin. Gateways that were cut off from the registry could thus refuse a bid in a term of which no witness knew. Each one is confirmed now.

By reading, a start is still lost if more than 44 elections follow it while the keypers are away, the logs are compacted past it, and every gateway restarts.

**A survivor of an earlier generation.** A first recovery lost an acknowledged bid, and the market refused it as too late. A second recovery from a backup of the first generation brought it back.
We had taken the second recovery for the bug. But the refusal is false already without it: the round had closed *with* the bid, and the exchange may have opened it before the loss.

| Option | Verdict |
|---|---|
| The second recovery empties the rounds that a later generation has closed | Destroys the only copy of acknowledged bids, and leaves the false refusal. Not built |
| `EXPIRED`, which means "no longer known", for every marked round | Tried. It gives a false cause, and an unknown outcome also for a bid that was never sent before |
| `TOO_LATE` with a flag | Released clients ignore the flag, and keep the wrong answer. Not built |
| **Two new reasons,** `INCOMPLETE_ROUND_CLOSED` and `INCOMPLETE_ROUND_FULL` | By reading, released SDKs take a reason that they do not know as denying only its own call, which is what these mean |

Lookups and proofs of absence already followed this rule. A full round had the same bug, because a recovery keeps it full. The new SDKs still report "too late" or "round full" for a bid of which they sent no other copy.
A bid that was truly refused before the recovery gets the new reason too when it is sent again, because the gateways cannot tell it from a lost one.

The expected failure had demanded the false refusal, and then that the acknowledged bid stay lost. `TestGenerationThatLacksAnAcknowledgedBidDoesNotDenyIt` replaces it with the same steps, and failed before the fix.
The scenarios' checker had excused that refusal, and now reports it.

**Tests,** all in `recoverytest` and all of a client's answer. `TestRecoveryFromADeposedLeaderStoresNoRefusedBid`, `TestRecoveryFromANonVotingGatewayAfterManyElectionsStoresNoRefusedBid`,
`TestRecoveryFromARemovedGatewayAfterManyElectionsStoresNoRefusedBid` and `TestRecoveryAfterAnUnreportedTermStoresNoRefusedBid` failed before their fixes. So did
`TestBidIsRefusedAsTooLateOnlyOnceTheCloseIsConfirmed` and `TestRecoveryFromARestoredBackupAfterManyElectionsStoresNoRefusedBid`. With 13 elections the latter passed without the fix, so it holds 26.

**With a lifted minimum.** Only the registry's record then named the terms, and it keeps the last 44. After more elections, a recovery from the deposed leader committed the refused bid in a marked round.
A model-run tester showed that on separate processes. Once the record has 12 starts, each new leader now also copies all that it knows to the registry's file of the market's revocations, which keeps 5,000.
That file is already synced, pulled by new nodes and read by each recovery, so no call or file is new. No answer waits for the copy: a start stays in the record for 44 terms, and each of their leaders repeats it.

| Option | Verdict |
|---|---|
| A larger record | It travels with each receipt, and released nodes refuse one above 12 KiB |
| Combine old starts, as those of generations are | A later term with an earlier index drops acknowledged entries |
| **The file of the revocations** | Built. It costs one synced write of that file at each registry node per election |

`TestRecoveryAfterManyElectionsWithALiftedMinimumStoresNoRefusedBid` failed before. So did a script on separate processes, with 50 elections and a crash of the registry, which now passes.
A registry node of the fifth version drops the copy.
