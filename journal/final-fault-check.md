# Faults and the upgrade on one commit

The [last check](fault-check-with-markets.md) found a lost anchor, and passed promise 8 only under a definition that was chosen after its rehearsal.
A model that wrote none of the product code repeated it, and [the upgrade](second-upgrade-check.md), on 80d1636. The 30 minutes ran once.

**No promise was broken beyond its documented exceptions. The recorder reported five `no_recovery`, which were [timeouts of its own last read](#five-timeouts).**

## Thirty minutes of faults

The set-up, load and faults are those of [the last check](fault-check-with-markets.md#set-up): 39 machines, 64 keypers, three markets, and four regions 80 ms apart
with MTU 1,500 and 0.1% loss. Unrelated measurements ran on other machines meanwhile. Two faults were added:

- **Wrong clocks**, for 12 s in each cycle. The system clocks of the registry's leader and of each market's leader stepped by +30 s, -30 s or +2 s, and those of 16 keypers by an hour either way.
- **Three recoveries of the default market**, each at the same time as another market's: one after all five disks were restored, and two by `admin recover`.

| Promise | What the record shows | Mutation of the record that was reported |
|---|---|---|
| 1, 5 | Nothing, because clients see no shares | |
| 2 | One valid release per round at every node, never early or denied | A release a second early; another key |
| 3 | Each release within 3 s, in order | A release 3 s later |
| 4 | Each acknowledged bid opens or its round is marked. Follow-ups, roots and refusals agree | A dropped bid; another payload; an added and a removed mark; no full disks |
| 6 | One valid proof per round, every keyper's attestation, and `opened_at` | Another signer; dropped attestations |
| 7 | Each anchor verifies, matches its round and stays | A dropped anchor; a dropped bid |
| 8 | Each opening within 3 s and the time of its work | An opening 5 s later |

The rules for recoveries are still in a patched build, which is not in the repository. These changed, all before the run:

| Rule | Change |
|---|---|
| An automatic recovery's outage ends at its first leader. A manual one's still ends when the command returns | Stricter: the original definition |
| A marked round may lose its anchor only if its root has changed | Stricter. Any marked round could before |
| A refusal for disk space needs a majority of full disks, and a bid that was not acknowledged | Stricter for new bids. For resubmissions, every such refusal was reported before; that part is in the checker |
| A proof may change in the 30 s before a loss of the default market, if all final proofs agree | New exception, from promise 6. Whether a survivor held the proof is not checked |
| A removed keyper need not attest if it was absent from the round until after its last round | New exception, from promise 6, added after a rehearsal reported the case |

| Market | Default, 3,000 bids/s | Named, 1,500 bids/s | Named, 500 bids/s |
|---|---|---|---|
| Rounds; anchored and marked at their live opening | 1,810; 1,469; 100 | 1,810; 1,471; 149 | 1,810; 1,500; 107 |
| Acknowledged bids | 4,861,615 | 2,474,837 | 846,056 |
| Too late; refused; unknown | 215,733; 322,131; 0 | 108,325; 115,605; 0 | 34,265; 20,739; 0 |
| Follow-ups answered | 129,616 | 128,734 | 129,277 |
| Recoveries, and the time from the loss to their end | 3, of 7 to 13 s | 5, of 7 to 13 s | 4, of 7 to 12 s |
| From an automatic recovery's first leader until its backlog had opened | 0.54 s | 0.91 s | 0.61 and 0.64 s |
| Median open latency | 146 ms | 145 ms | 145 ms |
| Slowest release, from its trigger or the end of an outage | 1.77 s | 1.79 s | 1.79 s |
| Slowest opening, from the client's release stream or the end of an outage | 1.59 s | 1.57 s | 1.76 s |
| `lost_bid` reports in marked rounds; in others | 7,583; 0 | 5,295; 0 | 1,667; 0 |
| Excepted `proof_changed`; `missing_attestation`, counted per gateway | 95; 25 | 81; 25 | 84; 20 |
| Violations that the checker found | 0 | 0 | 0 |
| `no_recovery` from the recorder | 0 | **2** | **3** |

No process exited unless it was killed, also on a full disk. The three clients saw the same releases and final proofs, over 58 key changes.
No gateway or registry node lied, and no credential was revoked. The slowest release was 0.2 s slower than in the last check; one run cannot show whether that is a change.
Two clients got `WatchReleases` at a median of 177 and 180 ms, which is later than their openings. Those streams probably stayed on a remote node after a failover.

### Five timeouts

After the load, the recorder reads every proof from every gateway, 256 per request with a timeout of 2 s. It retries for one minute, and spent that minute waiting for
the excepted attestations. After that, one timeout ends a gateway's read. That happened at five gateways of the named markets, so the checker lacked 617 final proofs
of four of them, and 1,641 of the fifth. It had every round's final proof from the other ten.

About a minute later, with nothing changed, all 15 gateways were read at once with a timeout of 20 s. Each returned all 1,810 proofs, and the five of each market returned
identical ones, with their anchors and later attestations. As JSON, such a request took up to 7.2 s between regions.

Two things were left, because the commit was frozen:

- The recorder should retry a failed read after that minute too.
- A named market's gateway allows each gateway of the default market 2 s for a whole batch of proofs. Two answers began only after 3.5 and 5.0 s, which suggests that this
  timeout had expired. On worse links a large request might fail at all five. That was not tested.

### Rehearsals

Seven cycles ran on one shared machine with 16 keypers, while the code was changing.

| Commit | Result under the rules above |
|---|---|
| c6f9ae5 | A marked round lost its anchor although its root was unchanged. Not seen after [the fix](lost-anchors.md). This cycle used the later end of a recovery |
| 1fcd6a2 | Six `late_opening`, 3.3 s or more after a first leader. [Fixed](opening-after-a-recovery.md) |
| bf52bfa, 8d79fce, 0cb1ed9 | No violation |
| edb1099 | Four `late_opening`, the first 94 ms late, after a total power loss. The load average was about 90, and gateways took 2 s to start. Attributed to the machine |
| dd64aa8 | Four nodes could not start because their ports were in use. A market with three full disks had no leader for 25 s |

That stall is attributed to the test file system, whose undo journal needs space and had stopped the leader. Without that file system, 24 fills of a market's majority
gave no violation, and the slowest opening took 1.2 s.

## The upgrade

`TestRollingUpgrade -full-size` on one machine with 32 cores, idle before each run: 64 keypers, threshold 43, and 5,000 bids/s from c75aba3's Go SDK, judged by c75aba3's checker.
That version's CLI bids in each mixed state. Each run has nine key changes and two power losses, and ends by creating a market and auditing an auction in it. Times are ms.

| Power loss of | Violations | Acknowledged | Too late | Release p50/max | Open p50/max | Anchored |
|---|---|---|---|---|---|---|
| Two registry nodes, two gateways and six keypers | 0 | 850,098 | 6 | 25/66 | 66/165 | 181 of 183 |
| Every node | 0 | 848,723 | 1,381 | 24/1,271 | 64/1,313 | 180 of 183 |

Every unanchored round is one of the two after a power loss. The second run missed the load's expectation of 1,000 for a release, in one round that fell due during
a total power loss. The test reports that but does not require it.

- c75aba3's TypeScript SDK passed its own 92 tests with 80d1636 as their devnet. Its browser tests were not run.
- a70d850 and c75aba3 each wrote a devnet of 64 keypers, with 99,810 and 99,805 bids in 24 rounds. 80d1636 started on those directories, activated format 3, and printed the same
  keys, bid IDs, traders and payloads in the same order. The old and the newly exported proofs verified, and a bid that was pending at the stop was in its round.
