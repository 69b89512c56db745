# One damaged registry disk let a recovery enrol a revoked trader again

**Found by** a model that checked a record of clients' requests. Three of five registry nodes stored a revocation. One of them got a flipped bit or an old disk,
the other two were down, and a recovery from a gateway that lacked the revocation exited with 0.

**Cause.** Two majorities share only one node, and that one may have forgotten.

**Fix.** A recovery reads the revocations of one node more than a majority, and copies them to a majority before its claim. With fewer it needs
`--ignore-unreachable`. Not counting a node with a damaged file would have been cheaper, but a restored disk does not look damaged.

**Cost.** With two of five registry nodes down, a rolled-back market waits for an operator or a fourth node.

**What remains.** If two of the three holders lose their disks and the third is down, four nodes answer and none has the revocation. By reading, the two
empty nodes count each other's pulls as having caught up. Counting only peers that have themselves merged would cover wipes, with an exception for the
founding, but not restored disks. That was not tried.

**Tests.** `recoverytest.TestRecoveryDoesNotRelyOnOneRegistryNodesRevocations`, and the expected failure `TestRecoveryDoesNotRelyOnTwoWipedRegistryNodes`.
