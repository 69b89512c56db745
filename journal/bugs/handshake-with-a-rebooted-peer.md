# Peers ignored a rebooted node for up to 10 s

Found by the [node simulation](../node-simulation.md), as a `late_opened_at` of 4 s in one of 90 seeds.

## How it showed

A registry node had bound its listener but answered no handshake, and then lost power. It was back a second later and dialled every keyper.
The keypers' own dials still waited for the old process. Its kernel had acknowledged their first message, so they had nothing to retransmit and got no reset.
Until the handshake timeout of 10 s, no keyper could call that node. Another of the three was paused, so they could not read two clocks.

## Fix

When a peer connects, an unfinished dial to it gets another 500 ms, and at least 3 s in all. The 3 s cover paced dials, and two nodes that dial each other at once.
A shorter handshake timeout was rejected, because it would also end every handshake over a slow link.

Test: `transport.TestHandshakeWithARebootedPeerIsRepeatedOnceThePeerConnects`.
