# Waits for auctions exhausted the gateways' proxies

Found by a model-run tester.

- **How it showed.** One client waited in `OpenAuction` for 800 auctions. Every bid and opening of other clients timed out behind nginx with 768 connections.
- **Cause.** Each wait held a long poll, and its hedges put one at every gateway.
- **Fix.** A client holds 8 such polls. Its other waits share one list of the pending auctions per second, and poll only once that shows a change or the lock is due. It runs 32 calls of `GetAuction` at a time.
- **Options.** Sleeping until near the earliest round would report a cancellation days late. A long poll of the whole log needs a new procedure, and a fallback for earlier gateways.
- **Cost.** Waits beyond the eighth see a change about a second later. The list is unverified, so a lying gateway can hide a change from them until the known version's lock is due. Waits whose lock is overdue each hold a poll.
- **Test.** `client.TestManyWaitsForAnAuctionHoldFewLongPolls`.
