# A session's bids were out of order after a recovery

**Symptom.** In 3 of the first 12 seeds of the node simulation with a session, the first round after a recovery of the gateways held some of its bids in the wrong order. No release had the bug.

**Cause.** A gateway drops a request's positions until its group has activated format 5, because an older replica could not apply them. It read the format when the request arrived.
But a replica reports no format while it starts or is rebuilt. The request then waited for the leader, and was stored without positions.

**Fix.** Like any conclusion from what a replica lacks, this one now needs a catch-up first. If the replica is still not current, the call fails and has stored nothing. All 12 seeds then passed.

**Test.** `api.TestOnlyACurrentReplicaOfAnEarlierFormatDropsPositions`.
