# A halted auction took bids again after its lock

A model-run tester halted an auction with the default terms and kept bidding. The bids were refused until ten seconds before the close. From then on all 9 were
acknowledged and opened, so a trader who retried could bid alone.

The lock replaced the status `halted` with `locked`, and the gateways and the Go SDK looked only at the status. With the default terms the close is at the latest round,
so it follows the lock.

`Auction.IsHalted` now says that the last command is a halt, and the lock keeps it. The gateways and the Go SDK refuse by it. The API, the TypeScript SDK, `auction get`, `auction list`
and the live page show it. It is derived from the records, so no stored form has changed.

A fifth status, or a new field in the JSON of `auction get`, was rejected. That JSON is evidence whose every field is verified, so saved evidence or older verifiers would have failed.
Its last element of `changes` shows the halt. A gateway that is not upgraded yet still takes such bids.

Tests: `gateway.TestHaltedAuctionRefusesBidsAfterItsLock`, `client.TestHaltOutlastsTheLock`.
