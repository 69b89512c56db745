# The send margin

A client checks that a bid's round is not due, and then writes it. It can be paused between the two, the kernel can retransmit while it is paused or after Node was killed,
and the network can hold a packet. [No client can rule that out](bugs/bid-retransmitted-after-its-key.md#what-remains). But the Go SDK, the CLI and Node sent until the trigger time itself,
so an ordinary delay of one trip was enough. Only browsers stopped 100 ms earlier.

All clients now treat a round as due one margin early: they send no first copy, and reset a connection that may still hold one.

| Default | Why not |
|---|---|
| 0 | Between regions, a bid that leaves in the last milliseconds races its key |
| **100 ms** | |
| 200 ms, the default cutoff margin | A bid that arrives just in time is still unanswered at the cutoff. It would be reset, with the other requests of its connection |
| The market's cutoff margin | That is a gateway's unsigned word, and the gateway is who gains from a late bid |

In a market whose cutoff margin is below 100 ms, traders lose the difference unless they lower theirs. `+N` counts from the larger of the two margins,
or a client with a wide one would select rounds that it then refuses.

Tests: `client.TestNoBidLeavesWithinTheSendMargin` and `saved-bids.test.js`.
