# Lost registry disks let a recovery enrol a revoked trader again

**Found by** two models that checked records of clients' requests. Three of five registry nodes stored a revocation. One of them got a flipped bit or an old disk,
the other two were down, and a recovery from a gateway that lacked the revocation exited with 0. After a first fix, it did the same with two wiped or restored holders and the third down.

**Cause.** Two majorities share only one node, and that one may have forgotten. The first fix read one node more than a majority, which only moved the limit.
Two wiped nodes also counted each other's pulls as having caught up.

**Fix.** A restored disk does not look damaged, but a restore needs a restart. So a recovery counts a registry node as intact only if it has run since a leader's
full report, which repeats all revocations, and has found no damage in that file since. It needs a majority of intact nodes, or all nodes, or `--ignore-unreachable`.
A wiped node catches up from all of its peers, or from enough that have their records.

**Cost.** If a registry node is down and no majority has run since the gateways were lost, a rolled-back market waits for that node or an operator.
With two down and three that kept running it no longer waits.

**Limit.** A revocation is lost if every gateway and every registry node that held it loses it.

**Tests.** `recoverytest.TestRecoveryDoesNotRelyOnOneRegistryNodesRevocations` and `TestRecoveryDoesNotRelyOnTwoWipedRegistryNodes`, and for the cost
`TestRecoveryNeedsNoFlagWhileARegistryMajorityHasKeptRunning`. The last two failed before the fix. The first used to accept a recovery with four answers, and now expects its refusal.
