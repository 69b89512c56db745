# A wait without a long poll missed the loss of its auction's key

**Found by** a model that read the TypeScript SDK. The Go SDK had the same mistake.

**How it showed.** Only a long poll is refused for a lost key. A client has one in TypeScript and eight in Go, and its other waits follow a shared list. While healthy auctions held the polls, such a wait did not fail until its lock was due. Only the tests below showed it.

**Cause.** The list was searched for a new version or a lock. The loss of a key is neither.

**Fix.** A wait whose auction is listed with a lost key starts its own long poll, which the gateways refuse. The list alone, which is unverified, ends no wait.

**Tests.** `client.TestWaitWithoutALongPollFailsOnceTheKeyIsLost`, and the last test of the TypeScript SDK's `auction-load.test.js`. Neither ended before the fix.
