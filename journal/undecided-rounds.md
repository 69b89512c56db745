# Undecided rounds and denials

## Problem

Four open bugs gave the same wrong answer: a round was called unanchored although it had an anchor, or got one later.

| The anchor was | Page |
|---|---|
| Delayed past the opening | [late-countersignatures](bugs/late-countersignatures.md) |
| Unknown to a lagging gateway | [live-round-without-its-anchor](bugs/live-round-without-its-anchor.md) |
| Not fetched for 4,096 rounds | [anchor-search-without-copies](bugs/anchor-search-without-copies.md) |
| Lost with all its copies | [unsaved-countersignatures](bugs/unsaved-countersignatures.md) |

Each had been narrowed up to three times, and two pages proved that no fix exists. Both proofs assume two states. "Unanchored" was inferred from
the lack of a record, and an opening cannot wait for one. So there is now a third state, and `unanchored` needs signatures of its own: the denials of two registry nodes of five.
[The design page](../docs/design/anchors.md#three-states) has the result.

## Who may deny a round

This was the hard part. The most common unanchored round has three signers and two nodes that were down, so it needs the denials of exactly the nodes that
cannot remember it. A restarted node's disk looks the same whether it was down or was restored from a backup.

| Option | Verdict |
|---|---|
| Only the process that ran through the round | Safe, but that common case stays undecided for good |
| A node trusts its own disk | One restored node and one honest non-signer deny an anchored round |
| A majority seals the round and refuses later copies | It decides at once with two nodes down, but a paused signer may hold a fourth signature, so an anchor can still exist |
| Ask every node for a copy, and trust a majority's disks | Built as a mutation. With the registry restored and the anchor lost in a crash, it denies an anchor that a client holds: `TestRestoredRegistryDoesNotDenyAnAnchorThatACrashHasLost` fails |
| The same, but three nodes must have been running | Safe, but every round of an outage of the whole registry stays undecided |
| The same, or else a gateway must have been running since before the close, and have no anchor | Built, and wrong; see below |
| **The same, or else a gateway must have seen the round close after its trigger, or after the inquirer's start** | Chosen, and later [narrowed](bugs/anchor-denied-after-a-restore-of-both-groups.md) |

The gateway's word is only a further condition. It cannot cause a denial while any registry node has the signature, so the gateways still decide nothing.
A late close names its proposer's trigger in an extra item of the command, which the previous version applies alike. So every gateway learns which rounds were never offered in time.

**The wrong version.** It inferred from a gateway's silence. We knew that, and took the case for too narrow, because it decided every round of an outage.
A model that tested the change reproduced it on real processes within 20 minutes: the registry's packets to the gateways are dropped, a client fetches the anchor from the registry, and the whole registry is restored.
Three nodes then denied a round that they had signed. `TestRestoredRegistryDoesNotDenyARoundThatARunningGatewayHasMissed` failed before the second version.

**What that costs.** That run looks to every node like a crash just before the offer arrived. So a round that had closed when a registry majority stopped stays undecided for good,
and so can one whose cutoff precedes the restart. The same holds for the rounds of an outage of two nodes, if a third restarts before they return.

One lying node and one honest non-signer can also make both an anchor and two denials. Demanding four denials would prevent that, but a round with two or three signers could then never be decided.
The SDKs therefore ask the registry even if the gateway sends denials, and an anchor prevails.

## Released verifiers

They refuse unknown fields, also in a saved HTTP response, and no field of a proof can carry a status.

| Option | Verdict |
|---|---|
| Always add the status | A server upgrade breaks every script that saves a response and verifies it |
| Add a field only to undecided rounds | The same, for as long as two registry nodes are down. And a file without the field would mean unanchored, which is the old inference |
| **A file without signatures is undecided, and denials are added on request** | Old files get their true meaning, and the default bytes do not change. The cost: `verify` calls an unanchored round undecided unless it was saved with `--include-denials` |

## Storage

The registry had three stores: its own last 64 signatures, the last 64 rounds of copies in eight files, and an archive of 4,096 rounds. Each new signature rewrote a file with two fsyncs.
It now has one log, with one fsync for each batch, and moves that to the archive's files every 30 s. Keeping everything for a week would take 860 MB per market, or ten times that at ten rounds a second.
So the gateways' leader reports the rounds that it still needs, and the rest goes after 70 minutes.

Denials go into the gateways' archive like anchors. A set of ranges in the state would be smaller, but it would be only the gateways' word, or would grow without bound with the signatures.

Deleted: the search at six fixed ages and every minute, the second call for archived copies, the rule against displacing unsaved signatures, two waits before serving an anchor (250 ms and 1 s, now one of 250 ms),
the read barrier of `GetProofs`, the guess at which anchors a salvage had lost, and the marks of rounds that had lost only their anchor.

## Measurements

Real processes: five registry nodes, three gateways, four keypers, a period of 100 ms and 50 bids/s, on four cores of a machine with a load average of about 100. The versions ran alternately.
The noise exceeds the difference, so this shows only that openings did not get slower.

| Time to open, p50 / max in ms | Before | After |
|---|---|---|
| No fault | 49 / 187, 67 / 513, 79 / 752 | 30 / 70, 35 / 83, 40 / 117 |
| Two registry nodes down | 43 / 152, 55 / 531, 40 / 99 | 31 / 93, 37 / 75, 33 / 90 |
| Anchored at the opening, no fault | 100%, 96%, 94% | 100%, 100%, 100% |

One devnet was upgraded node by node, and then had two registry nodes killed and one of them wiped, two paused, and all gateways and registry nodes killed.
35 rounds opened as undecided, and all of them ended unanchored at every gateway. No round had both final states, and the previous version verified the evidence.

## Wrong guesses

- The checker first excused an undecided round only if the gateways had stopped within 3 s of the registry's return. Two of six runs with a random fault every 8 s, on overloaded cores, broke that rule.
  Both had a crash of both groups a few seconds after an earlier outage, probably before its rounds were decided. The rule is now the design's own condition: a registry majority has restarted since, no running gateway saw a late close, and no answer was ever final.
- Recording on disk which rounds a node was running through would decide the older ones of those rounds. It is sound only if the node also refuses every later copy of them, and was not built.
- Every gateway first retried all undecided rounds once a minute. By calculation, a day with two nodes down would have cost each 4,000 verifications a second. Retries are now limited to 250 rounds a second.
- Until every gateway is upgraded the log takes no denials, and they were only in memory. A test with mixed versions lost those of 37 rounds to a restart and one wiped signer. They now share the file of uncommitted anchors.
- A call about an old undecided round waited 250 ms at a gateway without a trigger, which made the tests of old data formats 35 times slower.

## Tests

The three expected failures failed before this change. Their successors, and the new tests, need the new status, so each was also run against a mutation:

| Mutation | Fails |
|---|---|
| No signatures mean unanchored | `TestRoundThatGetsItsAnchorLateOpensAsUndecided`, `TestGatewayThatLacksAnAnchorCallsItsRoundUndecidedUntilAClientSubmitsIt` |
| An inquiry ignores copies | `TestRestoredRegistryNodeDoesNotDenyARoundThatItHasSigned` |
| 5 s instead of 70 minutes, and the gateways' report is ignored | `TestAnchorThatNoGatewayFetchesFor4096RoundsIsKept`. It passes with 5 s and the report |

No committed test runs for the 70 minutes. The store's pruning and the leader's report have one each.
