# Uploads to silent gateways kept the Go SDK's other dead connections open

**How it showed.** Seed 1000001 of the node simulation at cbe5aed1 cut off all gateways, and five seconds later dropped the clients' connections silently. The SDK's watch left its dead connections to the keypers only after 7.4 s, and got the releases late.

**Cause.** A ping may wait behind the bytes of any connection, so its timeout grows with an estimate of the uplink's backlog. The first dead connection had reset the assumed rate to 16 kB/s, and the bids that were repeated at the silent gateways then looked like 8 s of backlog.

| Option | Result |
|---|---|
| Ignore what is written after the ping | Alone, the seed still failed: the estimate was 4 to 9 s at the time of the ping |
| Also ignore what was written before the start of the latest answered request, for a connection without an upload of its own | The first fix. What was written between the last answer and the ping still counted, and a test with 256 kB there waited 11 s |
| **For such a connection, dial the address again once the ping is overdue, and close it if that handshake overtakes the answer** | Chosen, in place of the previous row. It measures the queue instead of estimating it, as the peer mesh does |
| **For every connection, ignore what is written after the ping** | Chosen too. The first closure resets the rate, and its repeated bids had kept the busy connections open for 11 s |
| The handshake for a connection with an upload too | Not built. With fair queuing a handshake overtakes a live upload, and a proxy need not send anything meanwhile, so a large bid on a slow link would never finish |

A connection with an upload therefore still waits for as long as the bytes before its ping could take. That is short at a measured rate, which a busy client has about two seconds after its start or a closure.

The seed passed after the first fix, but that showed nothing: the change had altered which faults it draws.
`client.TestUploadToASilentNodeKeepsNoOtherDeadConnectionOpen` and `TestRepeatedUploadsKeepNoDeadConnectionOfABusyClientOpen` both waited 11 s before the second fix.
