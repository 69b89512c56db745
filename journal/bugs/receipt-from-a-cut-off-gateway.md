# A cut-off gateway signed receipts for resent bids after a recovery

**Found by** a model that tested recoveries. It followed the guide and sent each bid of a marked round again. All 20 got a receipt, and 4 were not in the round.

**Cause.** A duplicate was decided from the local replica alone. Only a new bid waited for the probe, which the registry refuses to an old generation.

**Fix.** Every receipt and every lookup passes the [confirmation](restore-from-recent-copies.md), which fails for an old generation. Waiting for the
batch's probe would have been enough here, but would not cover a duplicate of a bid whose first receipt still waits.
A refusal that follows from a committed close needs no fence: no generation admits a bid after its cutoff.

**Cost.** A gateway that reaches no registry majority gives no receipt for a resent bid.

**Test.** `recoverytest.TestCutOffGatewaySignsNoReceiptForAResentBid`.
