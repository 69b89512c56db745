# A recovery after a simultaneous restart of the registry marked every scheduled round

**Found by** a model that checked records of requests. It was a documented limit.

**How it shows.** Three of five gateways lose their disks while the registry restarts. About two hours of rounds are marked as incomplete for good, although nearly all are intact.

**Cause.** The registry nodes keep the reserved rounds only in memory. A file could be an old copy, and a bid for a round that it lacks would be lost without a mark.

**The attempt, which was undone** (commit 6f8c880). The reservations went into the file of the generation records, and each confirmation repeated them.
A restarted node used the file only if the keypers' copy was not ahead of it, and if the survivor's first open round was among the stored ones. That marked
61 rounds instead of all. But a registry that is restored from copies younger than 4 s, or together with the keypers, passes both checks. A recovery then
misses the rounds that were reserved after those copies, where before it marked everything. That trades too many marks for a loss without one, and would have needed a new exception to promise 4.

**Designs that were rejected on paper.**

- Trusting a file only if it has the newest position that any node knows. After a crash under load the nodes' files differ, so this would often fail.
- Making a reservation wait for the disk. A hung disk would then also hold up the reports that a starting gateway needs.

**Fixed: a rolling restart.** A restarted node now pulls the reservations from a majority of nodes that have them all, which is what a recovery reads. It waits 5 s first, the
timeout of a report: one that its last process answered could otherwise reach the other nodes after the pull, and be confirmed.

**One case has no safe fix: the gateways and a registry majority crash at the same moment.** That holds while bids are accepted during an outage of the keypers. In run A, the gateways lose their disks and the registry loses power at time T.
In run B the keypers are cut off at T, a bid for a distant round is acknowledged, the gateways lose their disks, and the registry is restored to T. The keypers
have heard the same in both, and all disks are equal. B must mark that round, which can be any scheduled one, so A marks them all.

The only way out is to forbid B, by letting a new reservation wait for a threshold of keypers. An outage of the keypers would then stop every bid that is more than 30 s ahead. The same
wait for all bids [was tried](restore-of-both-groups.md#what-remained-no-keyper-remembers), and not kept. Reservations on the keypers' disks would also turn a restore of the
registry and the keypers, which marks all rounds today, into a loss without a mark.

**A design for the other cases: a handover.** A registry node that is shut down, or outlives the gateways by some seconds, could leave its
reservations in the keypers' memory, and take no more until it has withdrawn them from a threshold. Its next process would adopt them. The design has these costs:

- A node's disk may be an old copy, so no starting node knows whether a handover exists. Each must withdraw one before it confirms a reservation.
  After a restart of a registry majority during an outage of the keypers, no bid would be accepted. Today they are, as `TestRecoveryMarksARoundThatWasReservedWhileTheKeypersWereCutOff` requires.
- A handover that expires bounds that wait, but then covers only restarts that are faster than the wait. A reboot needs minutes.
- Bids would also wait whenever an outage of the keypers begins during one of the gateways.

A mistake in it would lose bids without a mark, whereas the bug marks intact rounds. It became the third attempt.

**Tests.** `TestRollingRestartOfTheRegistryMarksNoFurtherRounds`, and two that were expected failures until the fix below: `TestRestartOrRestoreOfTheRegistryMarksNoFurtherRounds` and `TestRestartOfTheRegistryMarksNoFurtherRoundsIfNoGatewaySurvives`.

**The second attempt: the keypers' memory.** A second reader, a model that wrote none of this, thought that the argument needs a restart of the keypers. In a prototype, each confirmation
took the reservations to the keypers, and a starting registry node adopted them. Both expected failures disappeared. But keypers that are cut off keep their memory too:
in run B a bid was acknowledged for round 9008, and the recovery marked only rounds 13 to 224. The prototype was not kept.
`TestRecoveryMarksARoundThatWasReservedWhileTheKeypersWereCutOff` is that run, and passes without it.

**The third attempt: the handover, built and not kept.** Once no gateway was connected, a registry node refused reservations and left its own in the keypers' memory.
Its next process withdrew them, and adopted them if a threshold returned the same. When the registry outlived the gateways by a second, both expected failures disappeared.
Three rules were tried for a starting node that reaches no keypers:

| It confirms a reservation | After a restart | After a start from an older backup |
|---|---|---|
| Only after the withdrawal | No receipt in 3 minutes, also without any handover | No receipt in 3 minutes |
| At once, unless its disk records a handover | No receipt in 3 minutes | Round 9033 lost its bid, and only 25 to 224 were marked |
| After a timeout of 2 s | A bid was lost without a mark | A bid was lost without a mark |

The columns are the two cases of `TestRecoveryMarksARoundThatWasReservedAfterAnOutageOfTheGateways`, which pass without the prototype.
The last two rules passed the older test of run B, so that test alone would have let a loss through.

**So the argument also covers an orderly shutdown.** We had guessed that it needs a simultaneous crash. But a registry cannot tell lost gateways from ones that are cut off. In run B,
cut them off for as long as they are down in A, and take the backup after the shutdown. Then cut the keypers off, start the registry, and let the gateways return and take the distant bid.
After their loss and the restore, every disk and every keyper is as in A, whatever was handed over. A fix must therefore refuse that bid, as the first rule does,
although bids [are acknowledged in an outage of the keypers](../../docs/guides/runbook.md#region-outage). By reading, even that rule is unsafe if the process in between is of the previous version, which withdraws nothing.

**The fix** forbids run B, but needs only `n − t + 1` keypers for that: they [sync each reservation](../keyper-witness.md) before its bid is proposed. A recovery reads them if no registry majority remembers.
Both tests marked about 36,000 rounds before. A reservation that counted without them, under a lifted minimum or with keypers of the previous version, raises a round in the registry's record,
and a recovery marks everything up to that. `TestRecoveryMarksARoundThatWasReservedDuringAnOutageOfKeypers` covers the default and the lifted minimum.

The price is the one foreseen above. If the keypers are restored as well as the registry, a distant round can go unmarked, where every round was marked before. That takes more faulty keypers than the reservation's holders tolerate.
It has at least 22, so one answers unless more than 21 keypers are down, restored or lying in all. Just after an outage of keypers it can have fewer holders than its bid's position, until the gateway next extends it, within about 17 s.

`TestRecoveryMarksARoundThatWasReservedAfterAnOutageOfTheGateways` then failed once under load, and in none of 40 repetitions. A recovery had run before the gateway's first report, so it did not know
that the minimum was lifted, and trusted the keypers. Delaying that report by 3 s reproduced it. The responses to the claim now decide.
