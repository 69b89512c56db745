# A wiped gateway was ready before it had a vote

**Found by** a model-run tester. It wiped three gateways in turn, each once the previous one was ready with `history_complete`. The second wipe stopped the market.

**Cause.** A replica that has caught up is a learner for another 140 to 210 ms on loopback. Only registry nodes reported that as a problem.

**Fix.** The check moved to `replicaadmin`, which both groups use. A gateway that the roster lists as a voter is neither ready nor complete until it votes.

**Test.** `gateway.TestWipedGatewayIsNeitherReadyNorCompleteBeforeItVotes`
