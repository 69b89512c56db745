# A restore from recent copies lost acknowledged bids without a mark

**Found by** a model that checked a record of clients' requests. The design had admitted a window of one second. It was really as
long as the leader was cut off from the registry, because the other gateways' probes still passed.

**Cause.** The leader reported its progress once a second, and no receipt waited for that. Disks that were copied after the last report passed for current.

## Options

| Option | Verdict |
|---|---|
| Each voter has the registry confirm a log write before it acknowledges it to the leader | A rollback then equals a lost disk. But a close would take two round trips and the offer half of one: 200 ms between regions that are 80 ms apart, which is the whole default margin. Closes would also need the registry's disks. Not built |
| The leader announces a write to the registry while it replicates it | The registry could not tell a lost uncommitted tail from a rollback, so every power loss would mark rounds. Not built |
| Gate receipts, and let each new leader register its term | Every election would need the registry, and two leaders of one forgotten term would need a tie-breaker. Not built |
| Gate receipts, and count each gateway's starts at the registry | Sound only for a command that is proposed after the count is known, which a duplicate is not. Not built |
| **Gate receipts, and let a voter that restarts without a leader record a fence** | Closes and ordinary elections are untouched. A starting gateway needed the registry anyway |

## The fix

`witness.Client.Confirm` holds back receipts, lookups and the exchange's changes until a registry majority has synced a committed position that
covers them. The gateway that answers sends that report itself, so the leader's links to the registry do not matter. A leader's response to a
forwarded proposal carries the position, from wire level 4 on.

The gate alone leaves a race: restored voters read the record, and only then does a delayed report of the forgotten entry arrive and earn a receipt. So
such a voter records its fence term before it is admitted, and a position below the fence is not confirmed. The first design used the usual fence, two
above the highest known term. That fails if the voters have also forgotten elections, so the fence is now 2^24 higher.

The first version let no node with a full disk confirm. That failed `gateway.TestRegistryNodeWithAFullDiskKeepsRoundsGoingAndRecovers`, rightly:
the registry's disks tend to fill together. Preallocated slots would not help on a copy-on-write file system. Such a node now answers from memory after
100 ms. If it is needed for the majority and then crashes, it is in the state of a restored node, and the keypers' copy is what is left.

Reasoned about and left: the fence is in the registry's memory when the voter goes on, and on its disks one write later. A fence that its
requester never records can be chosen again after a second rollback. Each needs a further fault within milliseconds.

**Tests.** `recoverytest.TestRestoreOfCopiesFromJustBeforeAnAcknowledgementIsDetected` and
`replication.TestRolledBackVotersFenceWhatTheyMayHaveForgottenBeforeTheyElectALeader`. The first version of the former passed without the
fix, probably because with rounds of 200 ms a report of a later close followed the copy. It now uses rounds of 5 s.
Later it passed without the fix again. It killed the registry nodes first, and the first disconnection made the gateway report its position to the others.
With the gateway killed first, 8 of 8 cases fail without the fix. `recoverytest.TestNoReceiptPrecedesTheWriteOfEitherWitness` depends on no such race: it blocks a witness's
writes, and covers both [the leader's notices](../leader-confirms.md) and a gateway's own confirmation.
