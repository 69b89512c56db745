# A recovery and the archiver ignored the lifted keyper minimum

**Found by** a model that tested storage. The keypers were lost, two gateways had lost their disks, and the third had every bid. `admin recover` failed with any flags, so no earlier round opened again.

**Cause.** The recovery fetched the schedule from a threshold of the keypers, although its claim honoured the lifted minimum.

**Fix.** With the minimum lifted it fetches from every node that answers, and needs a registry majority. The marks were already right for that case: the registry's reservations, or every scheduled round.

A recovery of the registry still needs the keypers. It signs assignments, which returning keypers could contradict, and the gateways serve earlier rounds without a registry leader.

**Test.** `recoverytest.TestGatewaysRecoverWithoutKeypersWhileTheMinimumIsLifted` hung before.

## The archiver

A model that tested the archive found that `archive run` then waited silently for good, and that `auction open` failed for an auction that had opened.
Both need a current auction log, which a restarted registry node confirmed only after a read of the keypers. With the minimum lifted it now answers from its own copy. That does not count as having caught up, so it ends with the lift.

Archiving the rounds without the list would put an auction into the wrong file, or omit it. So without the lift the archiver still waits, and warns after 15 s.

**Tests.** `operationstest.TestArchiverRunsWithTheKeyperMinimumLifted` was an expected failure. `archive.TestOutageOfTheAuctionListIsReportedAndOutlasted` covers the warning.
