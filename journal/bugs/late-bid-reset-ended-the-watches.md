# The reset of a late bid ends the client's watches

**Found by** the node simulation, with a latency of 150 ms on all links. This was not repeated with real processes.

**How it showed.** Rounds opened up to 3.1 s after their release at a period of 500 ms, and up to 6.4 s at 250 ms. With bids that were sent 2 s ahead, they took 0.6 s.

**Cause.** The SDK [resets a connection](bid-retransmitted-after-its-key.md) whose bid may still be unacknowledged when its round is due. The same connection carries the watches of the openings.
A client that bids within a round trip of every trigger loses them in every round, and a new one needs two round trips.
The simulation exaggerates that: as on systems other than Linux, the SDK cannot read the send queue, and resets until it has an answer.

**Fix.** The watches have connections of their own. **Cost.** A client that opens rounds has one more connection to each gateway, whose handshake its first watch awaits.

**Test.** The plan `late-bids-over-long-links` of `runner.TestFixedPlansKeepThePromises`. Seven of eight seeds failed before, and none of ten after.
