# Without a leader, pending auctions block a released one in the same client

Found by a model-run tester, on separate processes. Still open.

- **How it showed.** Two of three gateways were down. A Go client had 32 calls of `OpenAuction` for pending auctions, and its call for a released one timed out. With 31 it opened. In TypeScript, the watch of a pending auction kept that of a later auction from seeing its lock.
- **Cause.** Two fixes combine: [a pending auction cannot be read without a leader](stale-gateway-hid-an-auctions-mark.md), and [a client bounds its queries](waiting-auctions-exhausted-proxies.md). Go's `GetAuction` holds one of the `maxAuctionQueries` slots through all its retries. TypeScript's `#fetchListings` reads the watched numbers in ascending order, and retries a pending auction's page without end.
- **Proposed fix,** not tried. In Go, hold a slot for one attempt and release it during the backoff. In TypeScript, give each page a timeout, and continue with the next number after a failure.
- **Test.** `client.TestPendingAuctionsDoNotBlockALockedOneWithoutALeader` is an expected failure. The TypeScript case has no test.
