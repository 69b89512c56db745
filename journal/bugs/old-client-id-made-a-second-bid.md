# An old client ID made a second bid

**Symptom.** A line that was repeated after a million later ones was stored again, and got a new receipt without an error. No release had the bug.

**Cause.** The index and the journal dropped the oldest IDs to bound their size, and a dropped ID looked like a new one.

| Option | Verdict |
|---|---|
| Refuse new IDs at the limit | Not built. It would stop a stream of 10,000 bids/s after 100 s |
| Keep all summaries in Pebble | Not built. It keeps every answer, but at 68 bytes each, and Pebble retries a failed write where the stream must end |
| **Keep 10 bytes of each ID's hash for good** | Chosen. An evicted ID gets `unknown`, as one of an expired round does |

**Cost.** A journal now grows until its trader starts another. 50 million IDs took 450 MB of heap, and hashing and looking up a new one 2.7 µs.
Hashing and adding them all took 42 s on a busy machine, so such a journal opened slowly.
Most of that was the map of the 65,536 buckets. On busy cores, adding the stored hashes took 25 to 26 s with it, and 2.0 to 2.5 s with an array, which is now used.
Exact capacities gave 1.3 to 1.6 s, but need a second pass. The array takes 1.5 MiB from the first evicted or compacted ID on. `BenchmarkAddUsedKeys` times it, and no test does.

With `--retained-bids 100`, two replays of 2,300 lines each gave 2,200 unknown outcomes and 100 receipts, and stored nothing.

**Tests.** `session.TestSession/MakesNoSecondBidForAnEvictedClientID` and `session.TestJournalKeepsTheLatestAndTheOpenBidsWithinItsBound`.
