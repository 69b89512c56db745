# An honest gateway is dropped for another's false bid set

**Found by** a second reader of the verified keys, with mock gateways.

**How it shows.** One gateway signs and serves a round's bids in another order, while the other gateways' watches are delayed. The client named an honest gateway as a liar
and dropped it for good. The payloads were right, because the values were recomputed.

**Cause.** A gateway is asked for values by index, and pairs the points of its own order.

**Fix.** Only a gateway that has signed the client's bid set is blamed. Another one gets a warning that says so, and no work for ten minutes.
Accepting values only after the signature was not built: it would put each gateway's watch on the opening's path.

**What remains.** A liar that withholds its signature costs a recomputation every ten minutes, and is in the log but not in the metric.

**Test.** `client.TestFalseBidSetDropsNoHonestGateway`.
