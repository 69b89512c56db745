# Uploads to silent gateways kept the Go SDK's other dead connections open

**How it showed.** Seed 1000001 of the node simulation at cbe5aed1 cut off all gateways, and five seconds later dropped the clients' connections silently. The SDK's watch left its dead connections to the keypers only after 7.4 s, and got the releases late.

**Cause.** A ping may wait behind the bytes of any connection, so its timeout grows with an estimate of the uplink's backlog. The first dead connection had reset the assumed rate to 16 kB/s, and the bids that were repeated at the silent gateways then looked like 8 s of backlog.

| Option | Result |
|---|---|
| Ignore what is written after the ping | The seed still failed: the estimate was 4 to 9 s at the time of the ping |
| **Also ignore what was written before the start of the latest answered request** | Chosen, only for a connection without a recent upload of its own, whose bytes may wait in its socket |

What is written between the last answer and the ping still counts, so a client that repeats much more than 16 kB/s can still wait up to 10 s.

The seed passes now, but that shows nothing: the change has altered which faults it draws. `client.TestUploadToASilentNodeKeepsNoOtherDeadConnectionOpen` failed before.
