# A restored registry revived a replaced root key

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

## A stale majority, and a restored holder

If a majority of the gateways missed the rotation, they have the same disks and messages as after a plain restart of the registry without keypers, where promise 8 makes them open rounds for that key.
No check at the gateway can keep both, so such a rotation must not be acknowledged. `waitForFormerRootKey` now also waits until a majority of each market's gateways has synced the roster.

The cost is that `rotate-root` reports an unknown outcome while a market lacks its majority, although the rotation is committed and takes effect at every gateway that hears of it.
Repeating the call used to fail with "already the exchange's root key", which an operator would take for success. It now repeats the approval, and so the wait. Gateways of wire level 4 count without the call.

**Wrong guess.** We expected a restore of both groups to remain open, and wrote its expected failure. The bug did not show: a restarted gateway serves nothing until a registry that has read the keypers names its generation.
But such a gateway did answer the roster fetch of a running, stale one, and so completed its majority. The case "minority and a restored holder" served the bid.
A gateway now counts only once it has caught up. It serves nothing before that, so promise 8 is unchanged.

**Failed attempt.** Counting it once a *current* registry majority had answered its probe did narrow that promise. While an incoming committee is down, a restarted registry names generations but is not current,
so no credential worked. `TestGatewayStartsWhileTheIncomingCommitteeIsDown` showed it by chance on an overloaded machine, and now makes such a call.

The test's case "majority" failed before the first change, and that case before the second.
