# A receipt, stage by stage

## Problem

[Synced confirmations](cost-of-synced-confirmations.md) added 3 ms to a receipt's median and about 10% to an opening, and nobody had traced why.

## Where the time goes

`peak` for 22 s with 64 keypers, all on one idle 32-core AMD EPYC machine with one disk. A patched build timed each stage in every process.
Each cell has p50/p99 in ms, from the middle one of three alternating runs. Medians do not add up exactly. "After" has the new pacing and the open register log.

| Stage | Limit | e475ff4a | After | Waits for |
|---|---|---|---|---|
| The SDK's batch, both hops and the receipt's check, by subtraction | 0.5 | 3.9 | 4.0 | Its spacing of 3 ms, and cores |
| The gateway's queue | 0 | 0.0/4 | 0.0/3 | Nothing with one client, up to 4 ms with many |
| Probe, beside the checks | 0.2 | 0.5/7 | 0.4/5 | A round trip |
| Append interval | 0 | 4.1/10 | 3.3/10 | Pacing |
| Commit | 0.4 | 2.0/12 | 1.9/11 | An fsync of 0.7, a round trip, and the application of 0.2 |
| The rest of the proposal, with a follower's two hops | 0.2 | 1.5 | 1.0 | |
| Confirmation | 0.4 with a disk for each node | 4.6/28 | 4.1/23 | The 43rd keyper |
| Of that, one keyper's fsync | 0.1 | 2.2/7 | 2.0/7 | The other 51 fsyncs on this disk |
| **Receipt** | 1.7 | 18.9/78 | 16.8/72 | |

The limits count 0.2 ms for a round trip and 0.1 ms for an fsync, which is what one writer gets from this disk. They leave out the cores that such a rate would need:

- **The confirmation waits for the one disk.** 47 keypers and five registry nodes sync at once, and the slowest takes about as long as all of them in series. The registry's majority answers after 3.5 ms for that reason alone.
- **The two batching delays buy CPU time.** A call costs a keyper about 0.55 ms, so 125 confirmations a second are 3.4 of the 32 cores, and two thirds of the keypers' CPU time. That probably is what the openings lost.
- **The p99 was not traced** beyond this table. The confirmation has the largest part, about a third.

## Changes

One build switched between the options every second, in three runs of 52 s. A receipt's time is that inside the gateway. CPU is in ms per node and second.

| | Receipt p50, ms | Confirmations a second | Keyper CPU | Kept |
|---|---|---|---|---|
| Appends every 8 ms, confirmed after their application | 14.0, 13.7, 13.9 | 124 | 75, 71, 73 | |
| **Confirmed at the commit** | 13.5, 13.4, 13.6 | 124 | 73, 69, 74 | Yes |
| **And after 6 ms the next proposal ends the interval,** at the latest after 9 | 12.5, 12.0, 11.6 | 128 | 74, 75, 74 | Yes |
| The same with 10 and 13 ms | 14.9, 14.6, 15.1 | 95 | 59, 59, 67 | No |
| With 4 and 6 ms | 12.3, 11.4, 11.1 | 166 | 95, 90, 88 | No |
| With 2 and 4 ms | 13.1, 11.4, 11.6 | 232 | 118, 114, 117 | No |
| The third row, but all 64 keypers are called instead of the fastest 47 | 13.5, 13.1, 12.8 | 128 | 95, 93, 99 | No |

- **A confirmation at the commit** weakens nothing. It states that the witnesses hold a committed position, and followers have always confirmed entries that they had not applied.
  A close and a term's first entry change the record, so they are still confirmed after their application. We had expected 0.7 ms, but an application takes only 0.2 at this load.
- **An interval that ends with an arrival** spares that proposal its wait. The gain is half the gap between proposals, so it is largest for one client.
  In a model with 1,250 proposals a second, as five busy gateways make, it saved 0.6 ms for 17% more appends. A fixed grid of intervals was at most 0.2 ms better in that model.
- **More frequent appends gain nothing here,** because the confirmations then queue at the disk.

### Cheaper syncs

A keyper's threads slept eleven times for one call: once for the request, three times for the disk, and otherwise in Go's scheduler.

**The register log stays open, and grows by 16 KiB of zeros.** That saves nine system calls, and `BenchmarkAppendAndSync` fell from 137, 129 and 139 µs to 84, 87 and 84.
It did less in `peak` than we had expected. The file system here has no journal, and writes the inode for its modification time in nearly every fsync that is 8 ms after the last.
One with a journal should skip that, which was not measured.

The other three were switched as above, on a host that withheld much CPU time in the first two runs:

| | Keyper CPU | Its sleeps a second, last run | Registry CPU | Mean receipt, ms |
|---|---|---|---|---|
| None | 96, 93, 80 | 1,290 | 276, 268, 245 | 25.2, 22.2, 15.8 |
| An fdatasync releases its processor | 93, 90, 78 | 1,208 | 250, 241, 220 | 26.5, 25.4, 16.4 |
| **And the handler syncs itself** | 90, 81, 76 | 1,196 | 246, 244, 211 | 25.3, 22.0, 15.2 |
| **And sends its response itself** | 91, 81, 71 | 1,065 | 244, 236, 212 | 23.9, 19.3, 14.6 |
| The last two without the first | 89, 84, 75 | 1,165 | 282, 276, 244 | 24.8, 23.3, 17.8 |

Go's monitor thread polls every 20 µs while a system call holds a processor. By arithmetic we had expected a third of a keyper's cost there. It was a tenth of a registry node, and 3% of a keyper.
That change, commit 1ca8cf0d, is removed again. It called two private functions of the runtime through `go:linkname` in the path that makes data durable, and receipts gained nothing certain from it.
The figures of this page's final runs include it.

### The close

A gateway could serve a bid set 25 ms after the cutoff. That delays no opening at the default margin of 200 ms, but is half of the margin at ten rounds a second.
Ten of those milliseconds were a sleep that followed each wake-up of the announcer, and was meant only to space its calls.

| Four keypers on four cores, ten rounds a second, one run | Cutoff to the confirmed close, p50/p99, ms |
|---|---|
| Before | 24.1/54 |
| **The announcer sleeps only after a burst** | 14.0/28 |
| **And a close ends the append interval** | 11.5/25 |

The second also moves the leader's offer to the registry forward, and so leaves more time for the anchor.

## All changes together

e475ff4a alternated with itself plus these changes, on the 32 cores. `venue-steady` ran for 20 s at its devnet scale, without its bursts. Times are in ms, and CPU is per node and round.
The host withheld 77 s of CPU time in the first run after the changes, and at most 15 s in the others. No run had a violation.

| | Receipt p50 | Its p99 | Cutoff to confirmed close, p50 | Open p99 | Keyper CPU | Registry CPU |
|---|---|---|---|---|---|---|
| `peak`, before | 20.4, 18.5, 18.0 | 89, 75, 78 | 25, 26, 23 | 305, 304, 314 | 64, 61, 60 | 167, 163, 159 |
| After | 17.2, 16.8, 15.9 | 76, 86, 71 | 11, 11, 9 | 321, 311, 276 | 56, 55, 53 | 157, 153, 147 |
| `venue-steady`, before | 21.1, 20.3, 19.3 | 51, 46, 45 | 24, 24, 24 | 53, 49, 49 | 16, 15, 15 | 34, 34, 32 |
| After | 27.1, 19.2, 18.0 | 69, 47, 43 | 17, 10, 10 | 75, 52, 48 | 16, 15, 15 | 34, 33, 32 |

So receipts won back about 2 of their 3 ms, and openings nothing that these runs can show. The leader makes 7% more calls of the keypers in `peak`. At ten rounds a second there are 10% more, which use up the keypers' saving.
About 17 of those 150 calls a second go beyond the confirmations at the registry, probably for readers of proofs, who do not use the leader's notices.

`slow-disk-key-change` passed in both of two full runs, with 1.8 fsyncs a round and a receipt p50 of 654 and 660 ms.

## What stands in the way

| Idea | Why not |
|---|---|
| Fewer than 43 synced keypers | W holders tolerate W − 22 liars, and the promise is 21. Only the four spare calls can go, 9% of the cost |
| Confirm a position ahead of the log, or beside the append | A power loss then looks like a restore. For any moment of a backup, a keyper must have synced something between it and the next receipt, which that moment's disks do not explain |
| Probe during the append interval | A bid still needs a probe that left after it arrived, and then the next append. The waits only change their order |
| Stagger the slow keypers' fsyncs | See below |

**Slow disks.** Each confirmation takes an fsync at 43 keypers. `slow-disk-key-change` allows two a round, and a keyper needs 0.8 besides that of the release. The rest allows 64 × 1.2 / 43 = 1.8 confirmations a second,
so the median is at least 280 + 50 + 15 ms, and about 430 with four spare keypers and only the releases' fsyncs. Staggering a keyper's single fsync evenly is worse than aligning them, because the 43rd then comes after 670 ms.
The gain from 660 ms would need a schedule that the keypers share, and would delay each attestation by up to a round. It was not built.

**Fsyncs of over 2 s** still give no receipt. A gateway cannot tell such a keyper from a paused one, and refuses bids early so that their outcome is known. A longer timeout would only move the limit
to the 5 s of the client's call, which must cover two fsyncs. That was not tried.
