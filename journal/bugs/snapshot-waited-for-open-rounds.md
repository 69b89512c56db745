# A gateway voted only after it had fetched every open round

Found by a model-run tester. It broke [promise 8](../../docs/promises.md#8-a-released-round-opens-within-3-s).

**How it showed.** One of three gateways was down while a distant round got 1.4 GiB of bids. It returned with its disk, and a second one crashed. No round closed for 19 s.
And a wiped gateway needed up to 87 s before it voted if 80,000 future rounds had one bid each.

**Cause.** Every receiver of a snapshot first fetched all unopened rounds, although closes waited for its acknowledgement. It took them in the order of a map, one call each, which kept evicting the packs' indexes.

**The fact.** A snapshot has only committed entries, so no receipt depends on its acknowledgement. A bid leaves a majority only if a holder loses its copy, or the voters change.
A voter that has merely fallen behind causes neither, with one exception: the snapshot replaces its log, whose last entries it may have acknowledged without learning of their commit.

**Fix.** A voter commits and applies the entries of its log that the snapshot includes, which the ends of the snapshot's terms identify, and syncs its segments. It then accepts the snapshot, and backfills.
Every other receiver fetches as before, but takes small open rounds in batches and the rest in their order. The backfill uses those batches too.

| Option | Verdict |
|---|---|
| Fetch a large round's ranges in parallel | 1.4 GiB still take 12 s at 1 Gbit/s |
| Omit open rounds that a majority of the others holds | No help when the second gateway is down first |
| A voter fetches nothing, and applies nothing | My first plan. Two followers that crash before they learn of a commit would drop the bid with their logs, and leave one copy |
| A voter fetches the rounds that its last entries name | Stalls whenever it crashed while the large round was filling |

The tester's scripts, with all processes on four cores of a loaded machine, one run each:

| | Before | After |
|---|---|---|
| Slowest opening beside the round of 1.4 GiB | 3.8 s | Under 0.1 s |
| Wiped gateway with 80,000 open rounds: ready after, and its CPU time | 21.1 s, 39 s | 6.6 s, 5 s |

In a variant, the gateway crashed while the round was filling, and returned only after a second one had crashed. A round opened 1.2 s after its start. The large round, of 940 MiB, later opened whole and anchored.

**Cost.** A returned voter can lack an open round for as long as its backfill takes, and fetches it when a call needs it. If it leads at that round's close, the anchor may be late.
A restored voter that keeps its Raft ID regains its lost copies after its vote and not before. It counts as backfilling in either case.
Before data format 6, a voter whose last entries are of an earlier term than the snapshot still fetches first.

**Tests.** `replication.TestLaggingVoterTakesASnapshotWithoutFetchingAndKeepsTheBidsOfItsLog` fails with the old rule, and also without the commit of the log's entries.
`repair.TestSnapshotPrefetchesSmallOpenRoundsInBatches` was the expected failure.
`replication.TestHistoryUnderRandomFaults` asserted the old rule for every receiver. For a lagging voter it now searches all voters' segments and Raft logs, and requires each acknowledged bid at a majority.

Seed 2 of `replication.TestHistoryWithReplacementsDuringASlowBackfill`, which CI does not run, fails at times with and without this change. In the run that I read, two holders of a bid had restarted empty and the third copy was damaged, which exceeds the fault model.
