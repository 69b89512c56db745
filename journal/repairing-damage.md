# Repairing damage instead of discarding

## Problem

A replica that met one bad checksum renamed all of its files and rejoined empty. Latent damage on a majority therefore halted the
group for good. `damagetest.TestFlippedBitsOnEveryReplica` flips a bit in the log segments, and then in the tables, of 5 gateways and
3 registry nodes. On the old code either step alone left the gateways without a leader for the test's 3 minutes.

## Why peers are not enough for the state

Replicas flush at different indexes, and their tables differ. A replica whose `Apply` or `Load` reads a damaged block is stuck at
index i. Its peers have that key range only at their own index j, and to reach j it needs the range at i. A whole state from one
peer solves that, but with damage everywhere no peer has a whole one.

| Option | Verdict |
|---|---|
| Discard only while a majority is healthy | Stops the discarding, but nothing heals with damage on all replicas |
| Checkpoints at common indexes, repaired block by block | Complete, and not built. It needs a flush at exact indexes on the apply path and a log kept back to the checkpoint |
| Two copies of each file | Not built. Doubles the state's writes, and a bit flipped in every file defeats it |
| Parity beside each file | Chosen first. Needs no peer and no common index, and also serves a group of one |
| Pin all states at one future index and take each range from whoever can read it | Chosen second, for files without parity and damage beyond it |

Parity is 20 Reed-Solomon pages per 128 data pages of 4 KiB, so 16% of a state that is 2 to 4 MB at peak load. Encoding runs at
820 MB/s on one core (`parity.BenchmarkEncodeFile`, one run on a loaded machine).

What remains: if all replicas but one are stuck on damage beyond their parity, at different indexes, and the last is damaged beyond its
parity too, they wait and keep their files.

## The log

Every record carries the term and the vote, so those survive damage to any record but the last. The lost entries are fetched backwards
from the first intact one after them; Raft's log matching property makes any peer's copy right, even from a damaged log.

## Wrong guesses

- Parity was first written by a task every 250 ms and at shutdown. The real-process test failed at once: the last flush starts a compaction,
  whose table had no parity. It is now written when Pebble closes the file, before the manifest names it.
- Checking parity only after an error is too late for the manifest. By Pebble's source, damage there can pass for a torn tail, after which it deletes
  the tables that it no longer knows. Small files are checked before every start.
- "Wait until a copy appears" is not always right. With log damage added to the seeded history test, 2 of 120 seeds had the only remaining
  copy of an entry damaged, beside wiped peers. The group must stop then, but the waiting replica could not take part in a rebuild either. It
  now gives up its Raft ID after 30 s with all voters up, and keeps its state and the entries before the gap. The test since counts such damage as one of the tolerated minority.
- The upgrade had the same deadlock as above. The first version wrote no parity, and the migration reads every old bid inside `Apply`.
  A format is now activated only after every member has read its whole state cleanly, which lets the merge run while all still apply entries.

## Pebble

| Was | Is |
|---|---|
| Its compaction scheduler for tests | Our own, of 70 lines, on the public interface. It also pauses while a table is damaged |
| `Fatalf` parked the goroutine, because `Open` retries a failed flush for ever | Until `Open` returns, writes after a failure are discarded and look successful. `TestFailedWriteInOpen` runs under synctest, which fails on a leaked goroutine |
| Matching `marker.manifest.` to sync the directory | A sync before every new file |
| Building `.sst` names for the scrub | The scrub checks whatever has parity, then reads every key |

## Format 1: damage that no replica can read past

The upgrade test flipped a bit in every table of every gateway, sometimes stalled, and was changed to spare small tables. It had found two
faults. A damaged block of a small, recent table spans most keys and hides the older tables under them. And a table of one block is
destroyed on all gateways at once. `TestDamageThatNoReplicaCanReadPastIsRepaired` builds both cases, and the upgrade test is strict again.

| Option | Verdict |
|---|---|
| Drop the damaged recent tables and replay the log | Built later, from the manifest (below). By sequence numbers it is unsafe: a compaction can merge part of a flush into the last level and zero its sequence numbers, so the rest may be no state of any index |
| Take the newest readable version of each key | No. It could revive a revoked trader |
| Chain the index ranges that each replica's tables cover | Not built. Compacted tables no longer show their range |
| Let the state machine list the keys, and fetch those one by one | Chosen. A bid's keys are written once, so any copy is right, and the round's count shows that none is missing |
| Locate a single flipped bit from the block's CRC | Built in 6cdb4a1 as the last resort, and deleted (below) |

Attestations change, so they are read with Pebble's `Get`, whose Bloom filter skips a damaged table for 99 of 100 keys.

## Format 1: exact repairs only

Three faults remained, and `replication/format1_test.go` shows each on c6f9ae5.

1. The correction from the CRC served wrong data. XORing a value with the CRC's polynomial less one bit passes for that bit, as random damage
   to 16 KiB does once in 30,000 times. The replica then served the result.
2. Keys that change (traders, counts, attestations behind a Bloom false positive) stayed hidden by the recent tables of two replicas when
   the third had lost their block.
3. `Load` reads every trader. With a different block of them damaged at each replica, each stayed at the index of its last flush, so no two had
   a pin in common. Every block had two good copies.

| Option | Verdict |
|---|---|
| Confirm a corrected block by a second replica's state hash | No. Neither can hash its state before it trusts its correction, which needs a quarantined copy and one more protocol |
| Take a key's newest readable version if all replicas agree on it | No. They also agree when a revocation is lost everywhere |
| Use the first version's change log | No. It is trimmed, has only references to large values, and shares the damaged block |
| Open an earlier prefix of Pebble's manifest, and replay the Raft log | Chosen for 2. A prefix is a state that a crash could have left, so no sequence number is interpreted. It also restores a recent table that every replica has lost, which was the reason for the correction |
| Copy from another index the keys that no entry in between writes | Chosen for 3. The state machine lists each command's keys. Every test of format 1 checks that list against the batch, which found one omission at once |

The correction is deleted. So one flipped bit in an old block with no other copy, as in a group of one, now needs a recovery.

One case still waits although a copy may exist: every replica has a damaged block over the same changing key, and none can replay it, because a
compaction has followed or the log is truncated. The files then do not show whether all those blocks held a later write. A state of one level, below about
256 MB, has only one compacted block for a key, so there the key really has no copy.

Pebble answers each failed checksum by trying every single bit, at 0.1 s for a block of 16 KiB. Tests that poll a damaged state must do so rarely.
