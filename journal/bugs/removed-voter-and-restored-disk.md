# A removed registry node and one restored disk overwrote the intact member

Found by a model that tested the fixes of recoveries.

**How it showed.** Of three registry nodes, r0 was replaced by r3 while it was down, and then ran again. Later r1 was restored from before the replacement, and r2 was wiped. They started six seconds before the intact r3.
Without an operator's command, r0 and r1 elected a leader, r3 gave up its log, and an acknowledged roster proposal was gone.

**Cause.** Both disks had the membership r0, r1, r2. Every voter in it had answered and two had their Raft IDs, so `hasAllAnswers` concluded that waiting could reveal nothing.
As with [two restored disks](two-restored-registry-disks.md), a majority has old data while the last holder is down. But that page's proof does not apply: these nodes knew the roster, which names r3.

**Fix.** In a group without an external witness, a restarted replica also waits for the roster's voters that have no vote in its membership, if a voter is gone and an intact one is no longer in the roster.
The wait ends when they run, with or without data, or are declared lost. `admin declare-lost` accepts such a node while the group has no leader.

**A gap in the first fix.** A second model found that `admin declare-lost` refused the awaited node, which is in no membership, while `admin recover` advised that command.
A replacement that could never start would have stopped the registry.

**Cost.** Availability in that state, also if the replacement has never run: with a lost disk and a restart during a replacement, the registry has no leader until the new node starts or is declared lost.
A restart without a lost voter waits for nobody new, so a single registry node still resumes before its successor runs.

**What stays open.** The fix needs the new roster. If both nodes are admitted before they have fetched it from another node, they see exactly a power loss with one lost disk, from which the group must resume.
That is the case of two restored disks. In one run on real processes, in which neither disk had the roster, they fetched it in time. Nothing enforces that order.

**Tests.** `replication.TestRestoredMemberAndRemovedVoterWaitForTheSuccessor` failed before the fix. `TestLeavingVoterResumesOnceItsReplacementIsKnownToHaveNoData` covers both ends of the wait.
`TestRemovedAndRestoredVotersLoseNothingWithoutTheNewRoster` is an expected failure.

**Closed by [the keypers' copies](../registry-witness.md).** The two still elect a leader, but it acknowledges nothing until they have read the keypers, which hold the roster and the approvals.
`registry.TestRemovedAndRestoredRegistryNodesLoseNoRosterAndNoApproval` replaces the expected failure. It starts the keypers only after that election.
