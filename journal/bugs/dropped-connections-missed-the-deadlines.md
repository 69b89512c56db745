# Silently dropped connections made rounds late

**Found by** the node simulation, once it no longer suspended all deadlines for 4 s after a drop. This was not repeated with real processes.

**How it showed.** The plans drop every connection of one group at once. New connections work. These are the worst delays of six seeds, with links of 5 ms:

| Dropped connections of | Before | After |
|---|---|---|
| The keypers: release, s | 3.11 | 2.61 |
| The gateways: opening, s | 3.20 | 2.39 |
| The registry: release, s | 2.11 | Unchanged code |
| The clients: opening, s | 0.87 | Unchanged code |

**Cause.** [The earlier fix](dropped-peer-connections.md) pinged a used connection every 2 s, waited 1 s for the pong, and ended the session half a second later.

**Fix.** The spacing is 1.5 s, and 1 s between the gateways of a market, which may need an election afterwards.

**Cost.** A third more pings on a keyper's used connections to keypers and gateways. Their CPU time was not measured.

**Test.** The plans `dropped-keyper-connections` and `dropped-gateway-connections` of `runner.TestFixedPlansKeepThePromises`. Before the fix, two and one of their six seeds exceeded 3 s. CI runs one seed of each, which need not be such a one.

## Raft lanes

If only the Raft lanes between a majority of the gateways were dropped, rounds opened after 4.2 to 4.7 s. The receiver replaced such a lane after 5 s without a byte.
A random seed showed 7.7 s: the lane between two followers had been dropped, the leader was cut off, and a second drop followed. That seed was not run again.

The other lanes' check would misjudge a slow Raft lane, because it counts only the bytes since the last ping. But a ping arrives on this lane every 500 ms.
So the receiver starts a handshake after 1 to 1.5 s of silence, and replaces the lane half a second later if that has overtaken it.
A receiver whose handler blocks is silent too, so the silence counts only while a read waits for bytes. The 5 s remain for all other cases.

**Cost.** A lane that loses the same packet three or four times in a row may now be replaced, with the peer's other lanes.
Two runs each of `slow-links` and `slow-links-saturated`, on four overloaded cores, replaced no lane and had no election.

**Test.** The plan `dropped-raft-lanes` failed with `late_opening`, and now passes with six seeds. `highest-loss`, `highest-latency` and the failovers pass with one each.
