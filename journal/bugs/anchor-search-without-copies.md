# A round stayed unanchored after two of its signers were wiped

**Found by** a model that ran random faults under load. Six rounds had four or more countersignatures at the registry, and ended unanchored and unmarked.
That run's record was not kept, and those six may have been a false alarm. A second model found that its checker also counted a successor at a registry node's old address,
whose signature is not valid for earlier epochs: that rule flagged 32 rounds of a new run, and verifying each signer flagged none. The search for a cause found the bug below.

## How it showed

On real processes, with a period of 500 ms: the registry cannot dial the gateways, the leader is cut off from two registry nodes, and those two are then wiped.
One round that all five had countersigned stayed unanchored. With a period of 1 s, such a round got its anchor only from the search of every minute.

## Cause

A gateway that misses countersignatures depends on the leader's search, and after a wipe on the other nodes' [copies](unsaved-countersignatures.md#the-third-fix), which last for 64 rounds.

- A registry node sent copies only to a caller of wire level 4. It took the level from its own connection to the caller, which is 0 until it has dialled.
  A gateway searches as soon as its connection in the other direction is up, so the search after a partition could lack the copies.
- A search that found nothing was repeated only on a new connection, in a new term or after a minute. The copies could be displaced by then.

The first guess was that such a search was never repeated.

## Fix

The request says whether the caller takes copies. The leader searches for an unanchored round again when it is 2, 4, 8, 16, 32 and 48 rounds old.
The case above then kept every anchor.

Repeating each undecided search every second was rejected: while two registry nodes are down, that is every round of the last 4,096.

## Cost and limits

One field in a request between nodes. While rounds are unanchored, each is searched for seven times instead of once, in the same calls.

## The second fix

An anchor that no gateway had assembled was still lost if a signer was wiped, and the leader reached no holder of its copy for 64 rounds. A model confirmed that with a test.

A registry node now archives each copy for 4,096 rounds, which is as far back as the leader searches. It does so in the background when the copy is 32 rounds old,
and at the latest before the write that displaces it. If a search leaves an older round undecided, a second call asks the archives of the nodes that have answered.
The previous version is not asked, and sends no copies.

| Rejected on paper | Why |
|---|---|
| Keep 4,096 rounds of copies in memory | About 500 MB with 64 markets |
| Refuse a new copy until the gateways have confirmed the one that it displaces | Clients see only copied signatures, so gateways that confirm nothing could hide every later anchor |
| Keep each copy until the gateways confirm it | They could fill the registry's disks, with the same effect |
| Offer no round while an earlier one is undecided | One dead and one restarted registry node would stop all anchors |
| Mark a round that is still undecided at that age | It would mark the intact rounds of a registry outage, an hour after they opened |

**Cost.** With five registry nodes, each keeps up to 6.5 MB per market, and rewrites a file of up to 360 kB every 32 rounds. While old rounds are undecided, as with two nodes down,
the search of every minute reads about 850 bytes more for each of them and each node. These sizes are calculated.

**What remained.** Such an anchor was lost without a mark if the leader could not fetch it for 4,096 rounds, with or without a wipe. The last four options above are those that would prevent it.
`gateway.TestAnchorThatExpiresAtTheRegistryMarksItsRound` was an expected failure.

## The third fix

[A third state](../undecided-rounds.md) makes such a round undecided, and the registry keeps its copies until the gateways have stored the decision or the bids expire.
They cannot fill its disks that way, because a nearly full one keeps only 70 minutes. One backoff replaces the searches at fixed ages. Test: `TestAnchorThatNoGatewayFetchesFor4096RoundsIsKept`.

## Tests

`gateway.TestSearchGetsCopiesFromRegistryNodesThatCannotDialTheGateway` and `TestFailedSearchIsRepeated`. Both failed before the fix.
`TestAnchorOfAWipedSignerOutlastsFailedSearches` failed before the second. `recoverytest.TestSalvageRestoresAnAnchorFromTheRegistrysArchive` reads the archive on real processes.
