# Fault check with markets and recoveries

The [last check](fault-check-with-liars.md) came before markets, generations and promise 8, had no packet loss, and was not repeated after its fixes.
A model that had written none of these features listed the [promises](../docs/promises.md) and checked 6cdb4a1, which has all the code fixes below, for 30 minutes.

## Set-up

39 virtual machines in four regions 80 ms apart, joined by tunnels with MTU 1,500 and 0.1% loss each way. Each server machine had four cores and ran one of 15 gateways,
one of five registry nodes, or four of the 64 keypers. Epochs lasted 30 s, the retention was 400 s and the cutoff margin 200 ms.
Each of three markets had its own `tuvalo-bench run --network`, with follow-ups. These faults ran three times, some with other targets:

| Fault | In each of the three cycles |
|---|---|
| Loss | 5% of what every server sends, for 25 s with a kill of each market's leader, and for 22 s with a region's power loss |
| Capped links | 10 Mbit/s per machine between one region and each other for 32 s |
| Liars | Five keypers throughout, and 21 for 25 s: old and corrupt shares, false values, claims and range sync, attestations an hour off, bad dealings for absent keypers |
| Lost regions | One with two registry nodes for 37 s, once one-way; and the servers of two clients' own region for 25 s. Each left exactly 43 honest keypers |
| Power losses | Two regions, one at a time, and the whole network |
| Committee change | Four keypers were replaced, shortly before a region was lost |
| Interrupted backlog | 24 keypers were down for 37 s, and were killed again within 4 s of their start. The gateways' leaders were killed a second after the next start |
| Full disks | For 22 s: three gateways of one market, one of another, a registry node and two machines of keypers |
| Old and empty disks | Backups of 3.5 minutes before at one gateway per market, a registry node and four keypers. Four keypers and a gateway were wiped |
| Recovery | Two gateways of a named market were down for 5 s, then the other three were wiped, and `admin recover` ran where `status` said |
| Return of old disks | One of those three disks returned, then all three, with a second `admin recover`. Five, three or four gateways of the other named market were restored from backups |

## What was checked

The checker's rules and limits were unchanged, with a clock tolerance of 3 ms. Outages were computed from the times at which processes were spawned and killed, so the 3 s include start-up.
No partition, loss, cap or full disk counted as one. A market that had lost its majority's data counted as down until its recovery ended.

The checker does not know recoveries, so a patched build, which is not in the repository, added the liars and these rules. It asked every gateway for each round's root
at its release, 25 s and 100 s later, and at the end.

- All roots and openings of a round agree, unless a recovery lies between them and the later one is marked. No mark disappears, and none appears away from a recovery.
- An acknowledged bid may be absent only if it was sent before a loss and its round's first opening was marked.
- Follow-ups about a bid that was sent to a marked round before a loss may find it forgotten, and a marked round may lose its anchor.
- A lookup of an absent bid may report `expired_round` up to the last marked round, as the API documents.

Clients see little of promise 1 and nothing of promise 5. No gateway or registry node lied, no clock was wrong, and the default market was recovered only in a rehearsal.

## Results

| Market | Default, 3,000 bids/s | Named, 1,500 bids/s | Named, 500 bids/s |
|---|---|---|---|
| Rounds; anchored; marked at their first opening | 1,810; 1,457; 0 | 1,810; 1,495; 146 | 1,810; 1,504; 118 |
| Acknowledged bids | 4,982,630 | 2,470,190 | 847,801 |
| Too late, refused, unknown | 186,586, 230,263, 0 | 145,212, 83,365, 0 | 37,902, 15,357, 0 |
| Follow-ups answered | 132,590 | 129,200 | 129,560 |
| Recoveries, and the time from the loss to their end | 0 | 5, of 10 to 14 s | 4, of 9 to 13 s |
| `lost_bid` reports in marked rounds; in others | 0; 0 | 5,247; 0 | 1,446; 0 |
| Median open latency | 152 ms | 146 ms | 147 ms |
| Slowest release, from its trigger or the end of an outage | 1.59 s | 1.52 s | 1.55 s |
| Violations, without those of the lost machine | 0 | 0 | **5** `lost_anchor`, of one round |
| `late_opening` if an automatic recovery ends at its first leader | 0 | 0 | 7 |

The three clients saw the same releases, over 59 key changes. Only the three registry nodes with full disks exited, as documented. Coverage proofs replaced 640 bad shares.

**One unmarked round lost its anchor in a recovery. This is not fixed.** The two survivors were killed 140 and 206 ms after its cutoff, and the other three gateways were wiped 5 s later.
The client had opened the round with its anchor. Its bids never changed, but the final proofs at all five gateways had no anchor. The timing suggests that the survivors held
the close, so that the round needed no mark, but not yet the anchor. No test reproduces it. The recovery guide now states the limit.

One machine with four keypers was lost for good after the last fault, which was not planned. Each client therefore reported four `no_recovery` and four `missing_release`, all naming
those keypers, and their attestations were not required. The machine's logs are missing for the last two minutes.

## Earlier findings

Five rehearsals on one machine with 16 keypers, and one cycle on the 39 machines, came first.

- **A shedding gateway answered `TOO_LATE` for an ID conflict** in a closed round, which gave 47 `conflict_not_refused`. Fixed.
- **A false damage alert** after an old disk's return. The backfill can complete a segment between a failed read and its check. Fixed, with `TestReadThatRacesWithTheBackfillIsNotDamage`.
- **`bid lookup` blamed retention** for rounds that a recovery had marked. Fixed.
- **A recovery of the default market changed the proofs of three rounds**, also in the other markets. The recovery guide allowed that, but promise 6 did not. It now states the exception.
- **Five `late_opening` on the 39 machines**, 70 to 252 ms late, after all five disks of a market were restored. The outage had been ended when the one survivor led its new group.
  A majority joined 2.2 s later, which is when `admin recover` returns, and the rounds opened about 1.2 s after that. The 30 minutes use the later time, which was chosen after
  seeing these five, so the table has both counts. Promise 8 now says that gateways count as down until their recovery ends.
- One `wrong_refusal` was a true refusal for disk space, which the recorder's resubmissions do not know. Not changed.
- A gateway exited on a full disk in three rehearsals. In the two logs that were read, the test file system's own undo journal had failed, which it can do within an fsync. None exited on a real file system.

Seen in the 30 minutes and not changed: a restarting gateway was twice reported as running but not diallable. Of two concurrent `admin recover` calls, the loser changed nothing, but asked to start gateways that were running.
