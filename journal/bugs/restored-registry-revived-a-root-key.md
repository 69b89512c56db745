# A restored registry revived a replaced root key

Fixed for a minority of a market's gateways, and open for a majority.

**How it showed.** It was found by reading the other users of the probe after [a similar bug](restored-registry-denied-rounds.md). A gateway is cut off during `credential rotate-root`.
A registry majority is then restored to before the rotation, and neither reaches a node that has the new roster. In a test, the gateway served a round's bid to the former key.

**Cause.** A gateway took its roster as fresh once any registry majority knew no later one, also a majority that had not read the keypers since its start.

**Fix.** Unless a current majority answers, the gateway also imports the rosters of a majority of its market's gateways (`SyncRoster`). That costs four small calls a second to each of them, and none while the registry is current.
The request is the released schedule fetch. `recoverytest.TestRestoredRegistryDoesNotReviveTheFormerRootKeyAtAStaleGateway` failed before. It also opens the round without the keyper.

| Option | Verdict |
|---|---|
| Count only current registry nodes | Complete, but no round would open after a restart of the registry in an outage of the keypers, which narrows promise 8 |
| Ask the reachable keypers, with a timeout | Gains little: every node announces its roster version on each new connection |
| **Ask a majority of the market's gateways** | Chosen. Promise 8 assumes that majority anyway |

## What remains

If a majority of the gateways in the stale gateway's roster has missed the rotation too, or is restored as well, the former key and its credentials work until one of them reaches a node with the new roster.
`recoverytest.TestRestoredRegistryDoesNotReviveTheFormerRootKeyAtAStaleGatewayMajority` is the expected failure.

Those nodes have the same disks and messages as after a plain restart of the registry without keypers, where promise 8 makes them open rounds for that key. So no check at the gateway can keep both.

**Plan.** `waitForFormerRootKey` also waits until a majority of each market's gateways has synced the roster, with `NewCopyCall`. An acknowledged rotation then survives every restore that spares the gateways.
It is not built: one stopped market would make `rotate-root` report `unavailable` for a committed rotation, and gateways of wire level 4 lack that call.
A restore of both groups needs the first option, and so a narrower promise 8.
