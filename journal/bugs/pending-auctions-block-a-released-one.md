# Without a leader, pending auctions blocked a released one in the same client

Found by a model-run tester, on separate processes.

- **How it showed.** Two of three gateways were down. A Go client had 32 calls of `OpenAuction` for pending auctions, and its call for a released one timed out. With 31 it opened. In TypeScript, the watch of a pending auction kept that of a later auction from seeing its lock.
- **Cause.** Two fixes combined: [a pending auction cannot be read without a leader](stale-gateway-hid-an-auctions-mark.md), and [a client bounds its queries](waiting-auctions-exhausted-proxies.md). In both SDKs a query held one of 32 slots through all its retries. TypeScript also read the watched numbers in ascending order, and retried a pending auction's page without end.
- **Fix.** A query that a gateway answers with `unavailable` leaves its slot. It continues in a second group of 32 slots, in turns of 10 s. TypeScript's poll asks first for the auctions whose locks are due, and repeats no refused page.
- **Rejected.** Releasing the slot during the backoff: a gateway takes 5 s to refuse, so with hedges some attempt is always running. Ending each turn at the first refusal: the client then never gets to look for a newer roster.
- **Cost.** Up to 64 concurrent queries in an outage. A new query still waits 5 s for each 32 pending ones that have started just before it. One whose auction is locked meanwhile waits 10 s for each 32.
- **Tests.** `client.TestPendingAuctionsDoNotBlockALockedOneWithoutALeader`, and the last two in `sdk/typescript/test/auction-load.test.js`.
