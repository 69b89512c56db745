# The keypers as a witness

## Problem

Only the keypers can show that both the gateways and the registry were restored. At c8ecc101 they did so badly, in four ways:

- A gateway that reached no keyper gave its receipt anyway. [The bid could then be lost without a mark](bugs/restore-of-both-groups.md).
- The copies were unsigned, so a reader needed 22 of them. A write of 43 and a read of 43 share exactly 22 keypers, so one wiped keyper hid a restore.
- The keypers had no [reservations](bugs/marks-after-a-registry-restart.md), and only some [term starts](bugs/refused-bid-returns-from-a-deposed-leader.md).
- They replaced a file once a second, with two fsyncs. `slow-disk-key-change` allows two per round in all, and measured 3.09.

The rule is now that a timeout never confirms. Demanding 43 keypers would refuse every bid of a long outage, so 22 suffice once the others are silent.
Any 43 readers include one of those, and a signature makes that one enough.

## What a keyper stores

| Option | Verdict |
|---|---|
| The merged value | Nobody has signed a merger, so a reader again needs 22 copies |
| The highest version for each writer | A restarted writer's next version lacks its earlier reservations |
| Signed values, with the merge function deciding which are redundant | Sound, but each call decodes and merges, and each new field needs upgraded keypers. Not built |
| **Signed values that name the versions they include** | The keyper compares integers and decodes no value |

A version is a random number per process and a counter. A call costs the gateway one signature. The keyper checks none, because the mesh has
authenticated the writer. Readers and refilling keypers do.

The registry nodes' records and revocations have trusted holders and a released protocol. They share `quorum.Replica`, which replaced two copies of the rules for damaged and unreadable files.
They keep their own messages, and their reservations stay a map in memory. One protocol for both kinds of holder would have had to run beside the old one until wire level 4 is dropped.

## When a keyper syncs

`tuvalo-bench run scenarios/slow-disk-key-change.toml` on 32 cores of an AMD EPYC, three alternating runs each. It has 64 keypers with 50 ms per fsync, and 5,000 bids/s.

| | Fsyncs per round | Receipt p50, ms | Receipt p99, ms | Keyper CPU per round, ms |
|---|---|---|---|---|
| c8ecc101: memory, and a file once a second | 3.09, 3.09, 3.10 | 39, 38, 38 | 88, 77, 72 | 70, 64, 62 |
| **Written, and synced with the release** (8a3705d1) | 1.54, 1.53, 1.53 | 39, 39, 38 | 104, 91, 87 | 70, 69, 68 |
| The same, synced before each answer (the change of 1cb67d3c) | 17.8, 17.9, 17.8 | 123, 121, 121 | 193, 174, 171 | 74, 70, 70 |

The last variant closes the window of a power loss. It keeps every keyper's disk busy all the time, and triples the median receipt, so aed81513 removed it.
We had expected it to delay releases or key changes, and it did neither.

The higher p99 in the second row looked like a cost of this change, but other work lies between those commits. Just before it (bcaf8f41) the p99 was 91, 133 and 94 ms,
against 88, 99 and 102 ms in alternating runs of 719aa04f.

An fsync covers one file, so a separate log needs a second one in each round. With the 0.5 that key changes take, that misses the limit too. Syncing only every four seconds would pass,
but widens the window. So the unsynced entries are also written to one of two slots behind the round log's newest segment, and the release's fsync covers them.
Entries merge, so a second copy needs no coordination. The fallback was at first 1.25 s, because a timer of exactly 1 s races with each release.

That had weakened promise 4, which said one second. The timer also started only after the previous fsync had ended. It is now 1 s from the first write that no started fsync covers.
To win the race, the round log's commit waits until 998 ms after the previous one, if that is at most 50 ms away. Commits thus follow the latest of the recent releases,
and only a release that is later than those costs a second fsync. Attestations wait for that commit; keys and releases do not.

| The same scenario, three alternating runs | Fsyncs per round | Release p50, ms |
|---|---|---|
| A deadline of 1 s | 1.80, 1.77, 1.81 | 34, 26, 27 |
| **With spaced commits** | 1.74, 1.66, 1.63 | 33, 25, 25 |

We had expected the first row to miss the limit. By arithmetic it nears 2 once writes follow each commit more closely, so the spacing stays. Its delay of proofs was not measured.

Every gateway extends its reservation every 15 s, also when idle. By arithmetic that is 0.33 fsyncs per round and market. It therefore writes first, and asks for the sync two seconds later, when a release has done it.

## Every answer waits for a sync

The deadline of 1 s [lost bids](bugs/restore-of-both-groups.md#the-last-second-is-closed), so it is gone, with the spaced commits and the two-step reservation. A keyper syncs before it answers, with one fsync for all writes that arrived during the previous one.

With 50 ms fsyncs that is the 17.8 fsyncs per round of the table above. So a keyper whose last eight fsyncs each took 40 ms or more lets positions wait for the next release's fsync, until 1.25 s after the last one.
It times those fsyncs too, and one fast one ends the mode. A mean would have let one stall of a fast disk delay receipts by seconds. Reads, fences, auction records and the reservations for which a bid waits still get an fsync at once.

A gateway has 16 calls in flight. At one every 8 ms they would all wait 130 ms after a release, and later bids would need the release after the next. A slow keyper therefore asks for a spacing of 80 ms.

**Cost,** with 7 keypers, five gateways and 1,000 bids/s for 20 s on four cores of a busy machine, in three alternating runs. "After" also has the other fixes of that day.

| | Receipt p50, ms | Receipt p99, ms | Too late, of 19,919 | Fsyncs per round | Keyper CPU per round, ms |
|---|---|---|---|---|---|
| Fast fsyncs, a511500d | 14, 16, 17 | 72, 74, 86 | 2, 2, 2 | 1.4, 1.4, 1.4 | 18, 20, 19 |
| Fast fsyncs, after | 16, 19, 17 | 77, 91, 85 | 3, 4, 1 | 63, 65, 60 | 25, 26, 25 |
| 50 ms fsyncs, a511500d | 18, 21, 20 | 100, 96, 140 | 4, 3, 5 | 1.3, 1.3, 1.3 | 20, 20, 20 |
| 50 ms fsyncs, after | 664, 662, 645 | 1,455, 1,476, 1,592 | 47, 62, 68 | 1.6, 1.5, 1.7 | 22, 21, 19 |

Runs of 60 s had 37 and 54 late bids, so those probably come from the start. We did not find their cause. With 50 ms fsyncs, an fsync for each group was faster (123 ms above); the scenario's limit of two per round decided against it.

`trigger-replay` compared a keyper's fsyncs in two windows to within 0.2 per round. Those of the registers now vary by more with the bids' timing, so it compares all others, with the same bound.

## Upgrades

The plan was a switch that turns the minimum on after the last node. A restore would have turned it off again. Instead a connected keyper of the previous version counts as a holder, and gets the old call.
Only the claim that the keypers have *all* reservations waits for data format 5. The old calls are answered from the new store, so a registry that is restored with its old binary still learns the position.

## What a tester broke

A model that wrote none of this ran it on real processes, and found three silent losses and a stall within the hour.

| Wrong guess | What happened | Fix |
|---|---|---|
| A lifted minimum belongs on the disk | A backup brought it back, and the restored registry read no keyper | The command lasts until a restart. The setting is the permanent form |
| Both witnesses can be called at once | The registry answered, was restored and read the keypers, and only then did they confirm | A keyper's answer has a token that changes with each read and start. After a change the gateway calls the registry again |
| Gateways need fences only at the registry | A registry that was restored in an outage of the keypers confirmed a superseded generation | Entries carry a fence, and every write returns the higher ones |
| A predecessor runs until it is retired | Two of four old keypers failed, and no gateway started although the successors had everything | A read skips a predecessor that 22 successors have copied |

Calling the keypers first and the registry afterwards would fix the second without a token, but adds a round trip to every receipt. A lying keyper can force that round trip now.
`recoverytest/late_confirmation_test.go` has the first three, and `quorum.TestPredecessorIsReadUntilItsSuccessorHoldsEveryEntry` the last. Each failed before its fix.

## Not built

The keypers hold the number of the last revocation, but not the list, which can have 6 MB. A restore of both groups that loses one therefore still revokes every trader.
The registers of a removed market stay at the keypers.
