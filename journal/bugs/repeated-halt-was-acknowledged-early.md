# A repeated halt was acknowledged before it held

A model-run tester repeated `HaltAuction` every 100 ms, with two regions 200 ms apart. After a repetition had returned, a gateway of the other region stored 12 of 18 bids.

The SDK acknowledges a repetition if `GetAuction` shows it as the last change. A gateway can have a final record before a registry majority does, and the other gateways read that majority.

`GetAuction`, `ListAuctions` and a command's answer now show a record only once a registry majority has it. The gateway usually knows that from the answers to its own read,
and otherwise asks again. That makes all reads monotonic. Submitting the repetition again would have fixed only this path, and would need a leader.

Tests: `gateway.TestAuctionIsShownOnlyAsFarAsTheRegistryVouchesForIt`, `auctionlog.TestRecordIsHeldOnlyOnceARegistryMajorityHasIt`.
