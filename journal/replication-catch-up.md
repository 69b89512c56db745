# Catching up without starting over

This mechanism was removed once snapshots had become small; see [backfill.md](backfill.md).

## Problem

A snapshot was one scan of a Pebble snapshot that the leader held open. That had three consequences:

- A leader change or a restart of the receiver discarded it. On separate machines, with a fault every 12 s, a wiped gateway with 1.5 GB stayed out for 3 minutes.
- The leader's Raft log had to outlast the scan. With its cap of 4 million entries, a state above about 200 GB could not be transferred at peak load (computed). A week of peak load is 2.6 TB.
- A follower that was one entry behind the log received everything.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Compare hashes of key ranges, in passes | Every pass reads the whole state on both sides. The (trader, bid ID) keys are random, so every range of them differs after seconds |
| Copy Pebble's table files | Each replica compacts by itself, so a new leader has other files |
| Select keys by Pebble's sequence numbers | They differ between replicas, and the last level drops them and the deletions |
| Copy closed rounds, which are immutable, then the rest at once | The first plan. The rest is not small: bids may be sealed an hour ahead, and a late keyper adds attestations to any old round. It needed a change index anyway, and a second implementation of the bid log's schema and expiry |
| Replay the Raft log over a copy made at different times | Commands read the state, so they do not give the same result on such a copy |
| A change log of key prefixes, such as 256 bids each | It is tiny, but one bid for a slowly filling round resends 128 on average, and the random keys need code in the state machine |
| A change log of exact keys | Chosen. It needs nothing from the state machine, so it serves the registry too |

## Design

Applying an entry also writes one record of the keys that it changed. The receiver's cursor says which keys it has, and through which entry it has their
changes. A chunk is a function of that cursor and of any replica's current state. `chunk.go` has the invariant.

- **The cursor is stored in the applied-state key**, in the chunk's batch. A whole state is a cursor too, so a Pebble checkpoint of the current state needs no
  write to become the start of a transfer. With a key of its own, an old cursor would have stayed in the installed state and in its later checkpoints.
- **The cursor has the highest index that a value was read at.** A new leader may have applied less than the old one, and must not finish the transfer below it.
  That entry's term also detects another history, after an operator has declared the holders of some entries lost.
- **Values of up to 64 bytes are in the record.** Otherwise each bid of a long absence costs the sender a random read among 3 billion keys. That raises a bid's share of the
  change log from 184 to 232 bytes, insertion and deletion together (computed). The other values are under ascending keys.
- **A chunk can end inside an entry**, because 8 MiB of attestations can rewrite 57 times as much. The position is a key, not an offset, since replicas need not write in one order.
- **The change log is copied too.** Otherwise a gateway that was wiped recently could not continue another's transfer as the leader.
- **No migration.** Data of the first version has no records. A missing record is a gap, and a gap means a full transfer.

One chunk was in flight at first, which was [too slow between regions](transfer-between-regions.md). The sender holds no Pebble snapshot between chunks, and its Raft log only from the latest chunk on. The code that repeated a chunk after a lost connection is gone.

## Real processes

A devnet with 4 keypers, 3 registry nodes and 5 gateways, on tmpfs and on four cores at low priority, beside other work. The load was 500 small bids a second, and for the first 80 s also
700 with payloads of up to 16 KiB. One gateway was down from 44 to 84 s, and was wiped at 102 s. Until it voted again, or until 145 s, the leader was killed and restarted 2 s after the
previous kill, once the other four voted. The state was 944 to 975 MiB. The versions ran alternately; the old one had a byte counter added.

| | Old | New |
|---|---|---|
| Behind by 0.5 GB: MB received | 985, 985, 985 | 499, 496, 502 |
| Seconds | 9.6, 10.0, 10.7 | 4.7, 10.2, 12.9 |
| Wiped: MB received | 3,370, 3,549, 3,736 | 1,005, 1,018, 1,015 |
| Seconds | 53.5, 49.2, 51.3 | 11.9, 10.7, 8.3 |
| Leaders killed | 17, 18, 18 | 5, 4, 3 |

The old version finished only after the kills had stopped. Over loopback, half the bytes did not reliably take less time; the machine's load average was between 30 and 145.
No run had a violation, and every acknowledged bid opened. One more run of the new version on ext4 took 18.5 s and 847 MB for 808 MiB, through 4 kills. One with a `bid_retention` of 60 s passed
too, but its state was small and the transfer saw one kill.

## Costs

| Benchmark | Result |
|---|---|
| `BenchmarkChangeChunks` | One core builds chunks for 203,000 values a second from cached tables. Peak load writes 10,000 large values a second |
| `BenchmarkSnapshot`, 2 GiB, alternately | Old 10.9, 8.5, 16.0 s; new 10.8, 12.3, 30.1 s, under a rising load. An undisturbed transfer is probably slower now |
| The same later, at 2 and 8 GiB | 12.4 and 61.2 s; 2,345 and 9,432 MiB received; 501 and 537 MiB of memory for both replicas; the receiver wrote each byte 5.8 and 5.2 times |
| `BenchmarkPropose`, 50,000 values a second, four alternating pairs | Write amplification: old 2.6, 4.0, 3.2, 3.7; new 3.7, 4.5, 3.0, 3.8. The cores were saturated, so this does not resolve the 14% more bytes that the records add (computed) |

The receiver's write amplification is probably due to changes that land among the copied keys, which was not confirmed. Nothing larger than 8 GiB was transferred.

## Tests

| Test | On the old code |
|---|---|
| `TestTransferSurvivesFaults`, leader changes or power losses of the receiver while rounds are deleted | Exceeds 2.5 times the state's size in all four cases |
| `TestTransferOutlastsTheRaftLog` | The receiver never votes |
| `TestFollowerBehindTheLogReceivesOnlyChanges` | 427,528 bytes, against 32,002 |

Eleven bugs were planted, one at a time.

| Bug | Found by |
|---|---|
| Deletions are not sent; changes are skipped during the copy | `TestChunksFromAnySendersFormOneState`, `TestTransferSurvivesFaults` |
| A sender that is behind the cursor continues | `TestChunksFromAnySendersFormOneState` |
| No check for a gap; none of the term | `TestUnusableCursorStartsOver` |
| No flush before Raft gets the snapshot | `TestPowerLossAtEveryWriteOfTransfer` |
| No periodic flush | `TestTransferSurvivesFaults` |
| A restart keeps the old keys | `TestReceiverBehindTheChangeLogStartsOver` |
| An overtaken database is kept | `TestStagingDatabaseIsDeletedOnceOvertaken` |
| The chunk's base is not compared | None at first; `TestStaleChunkIsIgnored` was added |
| The staging directory's rename is not synced | None. The likely reason is that `pebble.Open` syncs the parent directory next |

One run of the package's tests hung until its timeout. Its trace was lost, and repeated runs did not reproduce it. The search found one cause of such a hang: a failure of the staging
database was noticed only by a timer, and Pebble's retries of the flush stop simulated time. The failure now stops the replica at once (`TestFailedStagingFlushStopsNode`).

That was not the cause, and taking 144 clean runs as evidence was wrong: the hang came back in CI. Only the tail of the trace survived, and 160 more runs under load all passed. The tail named
synctest bubble 165, and bubbles are numbered in order, so it was `TestPowerLossAtEveryWriteOfSnapshot`. That test clones the disk before every write, and a staging checkpoint links tables while other goroutines write.
Pebble 2.1.7's `MemFS.Link` acquires the clone lock twice for reading, so a clone between the two deadlocks; `Lock` and `ReuseForWrite` do the same. With a busy loop between the acquisitions, in a copy of Pebble,
5 of 8 runs hung there. `faultfs` now keeps clones out of the three operations, and 32 of 32 such runs passed. `TestPowerLossDuringNestedOperations` hung for each of the three before. Nodes never use that file system.

The two tests of malformed and foreign chunks were rewritten for the new message.

## Not done

A replica with one damaged table still discards all of them. Keeping the rest needs the key range of the damage and a cursor with holes.
