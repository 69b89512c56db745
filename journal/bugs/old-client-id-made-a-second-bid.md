# An old client ID made a second bid

**Symptom.** A line that was repeated after a million later ones was stored again, and got a new receipt without an error. No release had the bug.

**Cause.** The index and the journal dropped the oldest IDs to bound their size, and a dropped ID looked like a new one.

| Option | Verdict |
|---|---|
| Refuse new IDs at the limit | Not built. It would stop a stream of 10,000 bids/s after 100 s |
| Keep all summaries in Pebble | Not built. It keeps every answer, but at 68 bytes each, and Pebble retries a failed write where the stream must end |
| **Keep 10 bytes of each ID's hash for good** | Chosen. An evicted ID gets `unknown`, as one of an expired round does |

**Cost.** A journal now grows until its trader starts another. 50 million IDs took 450 MB of heap, and hashing and looking up a new one 2.7 µs.
Hashing and adding them all took 42 s on a busy machine, so such a journal opens slowly.

With `--retained-bids 100`, two replays of 2,300 lines each gave 2,200 unknown outcomes and 100 receipts, and stored nothing.

**Tests.** `session.TestSession/MakesNoSecondBidForAnEvictedClientID` and `session.TestJournalKeepsTheLatestAndTheOpenBidsWithinItsBound`.
