# The keypers witness the registry

## The problem

The registry's log can lose committed commands when disks are restored. Six open bugs had that cause, and each earlier fix had left a narrower one:

| Bug | Page |
|---|---|
| Bids were sealed to an epoch whose rounds a restored registry gave another key | [schedule-forks](bugs/schedule-forks.md) |
| Two nodes served one assignment under different roster versions | The same |
| Gateways with a lost assignment stopped until their copy was deleted | The same |
| Approvals and rosters were lost | [two-restored-registry-disks](bugs/two-restored-registry-disks.md), [removed-voter-and-restored-disk](bugs/removed-voter-and-restored-disk.md) |
| A returning node undid the commands since a restore | [returning-registry-node](bugs/returning-registry-node.md) |
| Three nodes elected no leader after a plain restart | [restart-while-two-are-down](bugs/restart-while-two-are-down.md) |

Those pages prove that no election rule and no signing rule can fix them. The proofs hold, but they assume that a client sees whatever is committed. No promise requires that.

## The rule

A client sees an assignment, a roster or an acknowledged approval only once it is [confirmed](../docs/design/registry.md#confirmation). Everything else may be lost, and a node that holds it discards it.

## Options

These were compared on paper, except the first.

| Question | Option | Verdict |
|---|---|---|
| What waits | The signature | Built in d3943fb2 and reverted: ordinary faults stopped all rounds |
| | **Only what clients see** | Chosen. If the registry reaches too few keypers, rounds go on and only bids for new assignments wait |
| What the keypers store | The log position, as for gateways | A restored log could then only stop, and four restored nodes would need an operator, which they did not before. A leader that was elected without the keypers also has a higher term than the record, so its position looks new |
| | Everything in one signed register | 65 proposers may have four rosters each, of about 20 KB. That exceeds a register, so liars could crowd out the others. The schedule would be stored twice |
| | **The signed data itself, in the schedule's files** | Chosen. Any copy verifies, and the keypers already had rosters and assignments. The register holds only the term and the upgrade state |
| How a deposed leader is stopped | A fence at 43 keypers for each leader | A failover in an outage of 22 keypers would stop confirmations, and an hour later bids |
| | A fence only at restarts | A node that never restarted can lead after two others were restored, and has read nothing. We found no simple rule for when it must read again |
| | **A second step at a majority of current nodes** | Chosen. It needs no term and no leader; `registry/confirm.go` has the argument |
| How approvals return | A restore command | It needs a new format, which ends downgrades and [did harm before](bugs/schedule-forks.md#the-same-extension-under-another-roster) |
| | **As ordinary approvals** | Chosen. Anyone may replay those anyway |
| How a node discards an entry | In memory | The release machine, the saved key shares, the drand index and the peer list all derive from entries |
| | Gateways take only confirmed entries | They need an entry to verify its releases, so openings would wait |
| | **In its files, and it sets itself up again** | Chosen. It takes a restore to get there |

## Wrong guesses

- **A release was to confirm its whole entry.** But a lost extension and its replacement have the same epoch, so the replacement's releases verify under the lost entry. A returning gateway would have
  confirmed that one, and never discarded it. A release now lets a node serve only the released rounds, and moves no mark.
- **Comparing heads was to find every conflict.** The node with more entries compares, and only from memory. A restarted gateway with many lost steps has just its last entry in memory, and the restored registry signs one long extension.
  So each announced mark carries a hash, which a task compares with the files.
- **Entry files beyond the state file looked harmless.** The store reused them unread. After a crash between the two writes and a restore, it would have served the lost entry. Removing them at the start deleted intact history after damage, which a test showed. The store now overwrites them.
- **The clock was to leave the terms.** Four nodes still elect a leader without the keypers, for any length of time. A fence from the witness alone would be below such terms, even with correct clocks. The fence is above both.

All four were found by reading, before any test ran. The next was not:

- **Serving a released round's entry was to be safe enough,** because a returning node hears the registry about as soon as it gets a release. On separate processes, with seven keypers, five registry nodes and 4 s epochs,
  a client polled five nodes through 15 restores. Two runs of three got a lost extension: once from a keyper after a release, and once from a registry node after an erasure, which then counted as a release.
  The epoch was right, but the index was not. A release now counts only while recent heads of a registry majority match the node's schedule. `TestReleaseDoesNotMakeANodeServeALostExtension` failed before.
- **Each attempt was to confirm the newest head.** In one of those runs the machine's disk was overloaded, the schedule grew twice a second, and an approval timed out for 10 s.
  Keypers that lag by more than a call's 2 s never have the newest head, so nothing is confirmed. Attempts now keep their head, and an approval needs no assignment. `TestExtensionsAreServedWhileTheKeypersDisksLagBehind` failed before.
- **Equal last entries were to imply equal histories.** But a node fetches the newest entries first, and fills the gap from any peer that does not contradict it. A peer whose lost history ends inside that gap contradicts nothing.
  Under the race detector a gateway served such an entry in two runs of 18. A response now says how many entries are confirmed, and whether the sender has the requester's last one. A node takes only entries that one of those covers,
  and compares its own log in the same way. `TestFollowersMixNoHistoriesThatTheyCannotCompare` failed before. Both counts are unsigned, so a lying peer could still supply a lost entry for a gap if the registry nodes, which are asked first, are slow.
  Nodes now [compare such entries with the registry's](bugs/lost-assignment-from-a-lying-peer.md).
- **A registry's head was to be fully confirmed now and then.** A node with a shorter history discarded it only at such a moment. On an overloaded disk a gateway kept its lost entries for 50 s.
  A mark beyond the node's own head now suffices. `TestGatewayDiscardsLostExtensionsWhileTheKeypersDisksLagBehind` failed before.

A second model tested the change on separate processes, and found five more:

| Fault | Fix | Test that failed before |
|---|---|---|
| The minimum, lifted at one registry node, made every node serve assignments that no keyper held | Without the keypers, the second step counts only lifted nodes | `TestOnlyARegistryMajorityCanLiftTheMinimum` |
| A bid for an unconfirmed round failed with a stopped keyper's "connection refused" | The client prefers a node's answer to a failed connection. Nodes refuse at once after 2 s without progress, and warn in their status | `TestClientNamesTheMissingConfirmationAndNotAStoppedKeyper` |
| The list of proposals named an unconfirmed roster, so the client called the answer invalid | It is `unavailable`, with the cause | `TestGatewayWithTheOnlyCopyOfARegistryChangeFollowsTheRestoredRegistry` |
| A returning registry node restarted endlessly. It discarded only entries, which its log published again, and never its lost roster | Rosters go at once if the registry has confirmed a later version | `TestReturningRegistryNodeDiscardsARosterThatTheOthersHaveReplaced` |
| With a scheduled committee down, a roster took effect but could not be confirmed | The check before an approval covers every committee that must store it | `TestApprovalIsRefusedWhileTheScheduledSuccessorsAreDown` |

## What was deleted

Fixed extension steps for long epochs and silent nodes, the survey that allowed a long extension, the keypers' report of their saved epoch with the wait for every gateway,
and the acceptance of one assignment under two roster versions. Heads keep that normalized hash for nodes of wire level 4.
One planner rule stays: extensions that were due precede a new epoch. It protects what is served during an upgrade, or with the minimum lifted.

## Cost

- An assignment costs a keyper no further fsync: it answers once its usual two files are written, and saves the mark only with the next one. Other nodes write their state file once more.
- An approval costs each keyper one file. An election costs it one unsynced register entry.
- Approvals need 22 keypers, so the exchange cannot replace a gateway or its root key in a larger outage.
- If the registry reaches fewer than 22 keypers for an epoch, bids stop although the gateways may reach them.

## What remains

[The design page](../docs/design/registry.md#conflicting-copies) lists the conflicts that still need an operator. The last of them is new for extensions: a restored registry used to sign the same steps again, and now signs one long extension.
A keyper tells the registry of each entry that the registry lacks, so the window is about two round trips, unless a partition prolongs it.
`TestKeypersDiscardALostExtensionThatTheyFetchWhileTheRegistrySignsAnother` does that. [The keypers now discard their version](bugs/unconfirmable-assignments.md).

A node that has discarded lost entries can fetch them again from another that has not done so yet, and then restarts once more. It serves none of them. That happened in one of 18 runs under the race detector.

The count of keypers that dispute the exchange's key returns only with their pending approvals. Those of proposals that a later commit has dropped are lost with the log.

## On separate processes

Seven keypers, five registry nodes and three gateways ran under 20 bids/s, with 4 s epochs, on a busy machine. Each cycle copied four or five registry disks, added an approval, killed five keypers, later killed everything,
and restored the copies. The gateways and the last two keypers returned 0.8 to 4 s after the rest.

After the fix for released rounds, 20 cycles changed no served assignment and lost no approval and no acknowledged bid. Three nodes had a leader 2.1 to 5.3 s after a restart with two down.
A node-by-node upgrade from c8ecc101 in random order had no late round in two runs. A third, at a load average of 400, had three rounds of up to 4.1 s and refused bids as unscheduled.

## Tests

In `registry`, each of these failed at c8ecc101:

| Test | Failure before |
|---|---|
| `TestEpochThatARestoreToItsEndorsementsLosesWasNeverServed`, `TestEpochThatARestoreToBeforeItsDKGLosesWasNeverServed`, `TestKeypersReplaceTheirSharesOfALostEpoch`, `TestExtensionUnderALostRosterIsServedInOneVersion`, `TestGatewayAndKeyperDiscardExtensionsThatARestoreHasLost`, `TestExtensionsAreServedWithTheMinimumOfKeypers` | The gateway served an assignment that too few keypers had stored |
| `TestGatewayWithTheOnlyCopyOfARegistryChangeFollowsTheRestoredRegistry`, `TestApprovalIsRefusedBelowTheMinimumOfKeypers` | The approval was acknowledged |
| `TestRestoredRegistryLosesNoApproval`, `TestRestoredRegistryNodesLoseNoApprovalWhileItsOtherHoldersAreDown`, `TestRemovedAndRestoredRegistryNodesLoseNoRosterAndNoApproval` | The approval was gone |
| `TestThreeRegistryNodesResumeOnceTheyHaveReadTheKeypers` | No leader |

`TestUnconfirmedAssignmentAdmitsNoBidAndDelaysNoRelease` runs whole nodes, and covers the fault that stopped d3943fb2.
