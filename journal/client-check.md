# A check of the clients' fixes, and of the changed tests

A model that wrote none of this code followed the exchange's and the traders' guides on processes, and then read every test that had changed since c8ecc101.
The network had 5 registry nodes, 4 keypers and 3 gateways per market on four shared cores. Behind nginx it had one node of each role.

## Bugs

Each test failed before its fix.

| Bug | Evidence | Fix | Test |
|---|---|---|---|
| TypeScript delivered a bid after its key | nginx answered with an empty `application/proto` success. The gateway got its first copy 3.0 s after the trigger time | Count the verdicts before a copy counts as delivered | `proxy-errors.test.js` |
| Go reset a queued bid too late | With its packets dropped, the kernel held the bid until 20 to 64 ms before its trigger time, despite a margin of 100 ms. Now 103 to 124 ms, in 12 runs each | Time the check for the margin, not for the trigger | `client.TestQueuedBidIsResetAtTheSendMargin` |
| A stream skipped overdue rounds | All nodes were killed with a bid acknowledged for round 21. A stream that started 4 s later began at 34 | [Below](#overdue-rounds) | `markettest.TestStreamThatStartsInAnOutagePrintsTheOverdueRounds` |
| A proxy with CORS ended a stream | A 401 with `Vary: Origin` and `{"code":"unauthenticated"}` | [Below](#proxies-with-cors) | `client.TestProxyWithCORSEndsNoCallToNodesThatMarkTheirResponses` |
| The live page never updated "undecided" | Its test had been changed to accept that as the last answer | Repeat the lookup | `live-page-lookups.test.js` |

### Overdue rounds

Only proofs record when a round opened, so the stream searches them backwards from its first start, in doubling steps. Anchors cannot replace them: rounds are anchored also while the keypers are down.
A search at every first start would make each market depend on the default one. So it runs only if the start has taken 3 s, against at most 0.1 s with all default gateways paused.
An outage that ends within those 3 s counts as having ended before the start. `round watch` and `--from +N` do not search.

### Proxies with CORS

I first remembered for each host whether its last success had the mark. That passed the test, but a client may have heard from only two gateways of five, and the other three are a majority.
Now an unmarked refusal counts only if `GetStatus` at that node succeeds without the mark. That needs no state. Refusals of c8ecc101's nodes still reach the CLI in 0.03 to 0.24 s.

## What held

| Attempt | Result |
|---|---|
| 40 kills of each of the guide's two streams, with the default market paused for 24 of them | No gap in 429 and 345 printed rounds, at most one repeat per kill, all 40 bids present, every export valid. The kills leave temporary files |
| nginx with TLS answers 403, 413, 307, an HTML or JSON success, or closes | No bid after its key, and the stream went on |
| 20 bad `SupplyReleases` requests: no token or scope, another round's key or signature, swapped keys, the identity, gaps, future rounds, 2^64 − 1, 8 MB | None had an effect. A valid release beyond a gap did not advance the gateway |
| Node's transport: 20 kinds of response, over HTTP, TLS and both kinds of proxy; 9 failing dials | No crash or leaked socket. The process exits 1 s after an aborted dial |

With the keypers cut off from the gateways, a round opened this long after its key:

| Nodes of c8ecc101 | This CLI | c8ecc101's CLI |
|---|---|---|
| Every second node | 0.4 to 1.1 s | 0.2 s |
| The registry, or the keypers | 0.9 to 1.1 s | Not within 4 s |
| The gateways | Not within 4 s | Not within 4 s |

Bids that were accepted at a period of 100 ms and a cutoff margin of 50 ms:

| Interface | Round | c8ecc101 | Default send margin |
|---|---|---|---|
| `bid submit`, of 50 | +1 | 48 | 48 |
| `bid stream`, of 1,000 | +1 | 814 | 908 |
| Both | +2 | All | All |
| TypeScript, of 40, twice on two cores | +1 | 0 and 1 | 12 and 2 |
| The same | +2 | 26 and 12 | 34 and 35 |

## The changed tests

No file in `scenarios/` changed. Of 44 Go tests whose names are gone, all but those below have a successor as strict, or have lost their subject: peers below wire level 4,
times of issue, extensions that are signed again, marks for lost anchors, and the short list of term starts. The removed TypeScript tests concerned undici.

| Test | Verdict |
|---|---|
| The former expected failure in `replication/divergence_test.go` | It passes the witnessed term itself, and no test checked that the registry does. Added `TestRestoredRegistryMovesAboveTheKeypersTerm`, which fails without that |
| Two tests of removed gateways, `TestBidsDoNotExpireWhileTheGatewaysReachNoKeyper` | They kept the keyper minimum lifted to their end, and now restore it after their setup. The third needs the relay off, or its round opens |
| Other tests that lift it | The default has `runWithTolerableOutages`, and tests that bids and approvals are refused |
| `TestRoundsOfAnOutageAreDecidedAfterwards` | It checked only one round of a registry outage. It now checks all that cannot have closed in time |
| `TestRequireAnchorSavesTheHashesThatProveAnAbsence` | Its successor had dropped `--require-anchor`. Restored |
| `TestMarketsAndLongMarginsWaitForUpgradedNodes` | One of its guards had remained, for gateways that cannot be peers. Deleted that |
| `TestBidLogKeepsItsCursorsOpeningTimesAndReservedCounts` | Unchanged for the old fixtures. The new one had only an upper bound, and now has both |
| `TestSnapshotsDuringARollingUpgrade` | As strict: it retries only before the first upgrade |
| `late_opened_at` | Exact. It needs half of the signers both late and absent, and the median is the upper one |
| `undecided_round` | A new rule, with a test on each side of its exceptions. It sets no deadline, so a late restart of a registry majority excuses any earlier round that was never decided |
| Three new tests of undecided rounds | Two missed their precondition on a busy machine. They now select a round that the running nodes have countersigned, or that opens without its anchor. [One opened anchored during the stall](bugs/tests-that-assumed-an-order.md#an-anchor-during-a-stall-of-the-registry), which is correct |
| `vectors.test.js` | It failed, because it also mutated the gateway's claimed anchor status, which the SDK never reads. It omits that field now |

## A whole outage could stay undecided

`TestRoundsOfAnOutageAreDecidedAfterwards/both` failed in 1 of 54 instrumented runs, and timed out in an earlier one. All nine rounds of the outage were still undecided at all three gateways after 12 s,
also the one round that the test checked before. The anchors' design lists no such case. No answer was wrong.

My guess, untested: the leader proposes the first close while its status is not yet `CaughtUp`, so `observeOpenRounds` records nothing until those rounds are closed.
I made no attempt at a fix. That condition keeps a gateway from vouching for an earlier process's rounds, so it cannot just be dropped. The guess was wrong: see [the cause and the fix](bugs/rounds-that-nobody-decided.md).

## Not covered

64 keypers, latency between regions, power loss at a client, browsers behind proxies, and Node other than 20. The opener had only the proxy's plain 401.
The relay met no lying node outside its unit test. Scenarios and the simulation run without a send margin, so no fault test under load has the default.
A plain pipe into `tee` can still skip rounds.

`TestRegistryMajorityIsReplacedWhileAKeyperIsAway` failed once, in the binary that ignored the keypers' term, and passed 40 times without that mutation. All terms were 3, so the mutation is an unlikely cause.
The roster had committed, but an approval at the removed node stayed `unavailable`. [The cause](bugs/tests-that-assumed-an-order.md#an-approval-at-a-removed-registry-node) was found later.
