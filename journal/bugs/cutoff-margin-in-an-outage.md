# The cutoff margin was unreadable in a keyper outage

Found by a model that tested the clients. With the keypers down, the gateways accept bids, but `cutoff get`, `GetCutoffMargin` and `getCutoffMarginMs` timed out.
They ignored a gateway that reported any problem, because a wiped or lagging one has an old margin.

They now also accept the Raft leader's answer, whatever problem it reports. Accepting any gateway would have given old margins.
A client that cannot reach the leader still times out in such an outage.

Tests: `TestCutoffMarginIsReadInAKeyperOutage`, `TestCutoffMarginOfAnUnreadyFollowerIsIgnored` and the TypeScript SDK's `stale-nodes.test.js`.
