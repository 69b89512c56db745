# A released round did not open while the keypers were cut off from the gateways

Found by a model that tested the clients. With all packets between keypers and gateways dropped for 12 s, `round get` had the key from a keyper,
but `round open` waited until the links returned. Promise 8 requires only the registry and the gateways to be connected.

## Options

| Option | Result |
|---|---|
| The Go SDK opens with a keyper's key | Leaves out the HTTP calls, drand's API and clients that cannot reach keypers. The gateways also send a round's signed root only with its key |
| Registry nodes run the release machine | Shares, pairings and a round log on every registry node, in every round, for a rare fault |
| Keypers push each release to the registry | 320 messages per round, and no help with older rounds |
| **Gateways pull through the registry** | No message in a healthy network, no state, and it serves every interface |
| **The Go SDK supplies the release to the gateways** | Covers keypers that lose the registry too, between a trigger and the lookup |

In the same test, a gateway now has each release 0.19 to 0.35 s after `round get`, and rounds open within that time. The first round after a silent cut takes 1.6 to 2.05 s
(11.8 s before), which matches the timeout of the gateways' confirmation at the keypers.

During an outage of the keypers, every gateway asks three times a second in vain. They all ask for the same round, so a registry node shares each lookup for 100 ms.
That bounds its calls to about 60 a second, however many markets there are. The registry verifies what it relays, because a liar answers faster than a node that reads its disk.

## A wrong guess

The SDK at first supplied the releases from its own round on. The gateway then had the key, but the round still did not open: a gateway serves releases in order, and
had missed the three before it. Its answer now names the first round that it lacks, and the client supplies those too.

## What remains

- The relay needs wire level 5 at the gateway, a registry node and the holder.
- If only clients reach the keypers, a client of the HTTP API must call `SupplyReleases` itself. The TypeScript SDK opens no rounds, and reads releases from the keypers.
- Attestations are not relayed, so proofs wait for the link.

Tests: `client.TestGatewayOpensRoundsWhileCutOffFromTheKeypers`, `client.TestRoundOpensIfOnlyTheClientReachesItsRelease` and package `releaserelay`.
