# The gateways could not be recovered with the keyper minimum lifted

**Found by** a model that tested storage. The keypers were lost, two gateways had lost their disks, and the third had every bid. `admin recover` failed with any flags, so no earlier round opened again.

**Cause.** The recovery fetched the schedule from a threshold of the keypers, although its claim honoured the lifted minimum.

**Fix.** With the minimum lifted it fetches from every node that answers, and needs a registry majority. The marks were already right for that case: the registry's reservations, or every scheduled round.

A recovery of the registry still needs the keypers. It signs assignments, which returning keypers could contradict, and the gateways serve earlier rounds without a registry leader.

**Test.** `recoverytest.TestGatewaysRecoverWithoutKeypersWhileTheMinimumIsLifted` hung before.
