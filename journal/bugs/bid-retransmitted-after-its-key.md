# The kernel retransmitted a bid after its key

Found by a model that tested the clients. With the packets to the gateways dropped until after the release, the gateways then received the bid, and could open it.
The client had long reported it as too late, or had exited.

## Cause

The SDKs checked the round before they wrote a bid. The kernel keeps written bytes until they are acknowledged, also after the request is cancelled and the socket closed.

## Fix

Only a reset discards those bytes. It applies while no gateway is known to have the bid.

| | Go | Node |
|---|---|---|
| The round becomes due | Resets the connection, unless the peer has acknowledged the request's bytes. Only Linux with HTTP/2 shows that | Aborts the request, with a reset |
| The caller leaves first | Goes on watching until the round is due | Resets at once |
| The process ends | `SO_LINGER` is 0, so the kernel resets | Resets in the main thread's `exit` event |

The bid then counts as unanswered: an inclusion proof gives its outcome, and without one that is unknown. The Go transport's own repetition of a request now checks the round too.

Node has no `SO_LINGER`, and `resetAndDestroy` refuses a TLS socket. The SDK first replaced `close` on the socket's internal handle, and now [owns the TCP socket](../node-transport.md).

With `nft` dropping the packets of a devnet's bid for 4 s, each SDK sent 3 to 6 copies after the key before the fix, and none after it.

## The resets starved other bids

A model that tested this fix found that on a slow uplink, a bid for the next round waited behind large ones and became due in every round. Each reset restarted all uploads on the HTTP/2 connection, and up to 22 of 30 bids for a distant round timed out.
The Go SDK now repeats an interrupted request on a connection that only requests with the same earliest round share. That costs a handshake for each such round and gateway.
That alone was too little at 512 kbit/s, because all hedges restarted too. They now wait for the first copy, for a quarter of the time until the round and at most 4 s, which delays such a request's failover.

At 1 Mbit/s, all distant bids then got receipts in 3 runs, as did 108 to 132 of 160 near ones (53 to 106 without any reset).
At 512 kbit/s, 20 of 360 distant bids still timed out (26 of 240 without any reset), which is [an older problem](submissions-on-a-slow-uplink.md#what-remains).
Tests: `client.TestInterruptedUploadSharesNoConnectionWithEarlierRounds` and `client.TestCopiesOfAnInterruptedRequestWaitForTheFirst`.

## What remains

- No client can recall a packet that has left its machine. A router, a proxy or a paused gateway can hold a timely bid until after its key.
- A client that is paused at the trigger time resets late. A Node process that is killed by a signal closes without a reset.
- A worker thread that is terminated, also by the main thread's exit, runs no more JavaScript, and Node closes its sockets without a reset. Node offers no way to arm one in advance. `kernel-buffer.test.js` has this as an expected failure.
- A browser, or a caller's `fetch`, offers only an abort. `kernel-buffer.test.js` has the second as an expected failure.

## Cost

A reset fails the connection's other requests, which are repeated. In Node, a bid that is unanswered at its trigger time now always needs an inclusion proof. Go makes two more system calls for a request.

Tests: `client/kernel_buffer_linux_test.go` and `kernel-buffer.test.js`. Their peer does not read, which keeps a large bid in the sender's kernel without root.
