# Handshakes that were dropped in both directions took 10 s

**Found by** the node simulation: `late_release` of 6.2 s in seed 179, at commit 1f22085e.

**How it showed.** All keypers restarted, and 36 ms later their connections were dropped silently, in the middle of their handshakes with each other.
They replaced their established connections to the registry and the gateways within 3.5 s, but reached no other keyper for 10 s, and so released nothing.

**Cause.** Only the handshake's timeout of 10 s ended such a dial. The [earlier fix](handshake-with-a-rebooted-peer.md) shortens it once the peer connects, but the peer's own dial was lost too.

**Fix.** A handshake on any lane now has the rule of an established connection: after 2 s the node probes the peer on a new connection, and dials again if the probe finishes 500 ms ahead.

| Alternative, not built | Why not |
|---|---|
| A shorter timeout, at least for every other attempt | It also ends the handshakes of a slow link or of an overloaded mass restart, and repeats their work |
| Use whichever of two dials finishes first | The peer keeps only the newest connection of a lane, so the loser could replace the winner |

**Cost.** A handshake that takes over 2 s causes a probe, which is another handshake.

**Tests.** `transport.TestHandshakesThatAreDroppedInBothDirectionsAreRepeated` failed before. `TestSlowHandshakeIsNotAbandoned` covers a slow link.
