# What the code assumes of its libraries

## Problem

The fault tests run on a simulated disk and network, so they share the code's beliefs about Raft, Pebble and fsync. A model
therefore compared each belief with the library's source: etcd raft 3.7.0, Pebble 2.1.7, gnark-crypto 0.22.0,
connect-go 1.21.1 and Go 1.26.8. "Holds" means that the named source was read. Every fix has a test that failed without it.

## etcd raft

| Assumption | Checked in | Verdict |
|---|---|---|
| Votes and acknowledgements wait for the local fsync, the leader's own included | `rawnode.go` `newStorageAppendMsg`: they are its `Responses` | Holds. Merging queued appends only delays them |
| Only locally synced entries are applied, so the state is never ahead of the log | `rawnode.go` `applyUnstableEntries`, `log.go` `nextCommittedEnts` | Holds with asynchronous writes |
| A change of only the commit index may be lost | `rawnode.go` `MustSync` | Holds. Each record carries the commit index, so a second membership change is never stored without the commit of the first |
| A late append response cannot mark replaced entries as stable | `raft.go` `Step`, the lower-term case | Holds |
| The log may be compacted while Raft reads it | `log.go` `term`, `slice`; `raft.go` `maybeSendAppend` | Holds: `ErrCompacted` leads to a snapshot, and unapplied entries are never compacted |
| A newer snapshot than the described one may be sent | `raft.go` `stepLeader`, `MsgAppResp` in `StateSnapshot` | Holds |
| Raft may decline a snapshot | `raft.go` `restore` | Holds, and the staged database is deleted |
| A snapshot counts as applied once it is stored | `raft.go` `appliedSnap` | True, and earlier than our install. Later entries queue behind the install |
| ReadIndex is linearizable | `read_only.go`; `raft.go` `stepLeader` | Holds. Heartbeats carry a counter, so a reused context cannot confirm a read. A single voter skips the check for a commit in its term; `isLeaderReady` covers that |
| A heartbeat's commit index is not checked | `raft.go` `handleHeartbeat` | True; `admitMessage` removes it when the log may be short |
| A follower that never ticks keeps its lease until `ForgetLeader` | `raft.go` `Step` (`inLease`), `stepFollower` | Holds |
| A second pending membership change is harmless | `raft.go` `stepLeader`, `MsgProp` | Holds: it becomes an empty entry, without an error, and the next tick proposes again |
| No campaign starts with a committed change unapplied | `raft.go` `hup` | Holds |
| Raft reports broken invariants as errors in a panic | `log.go`, `raft.go` | Mostly. A few panic with a string and end the process, which is safe |
| The application chooses sensible members | | **Did not hold.** A leader with a stale roster removed newer members. The membership now records its roster's version, and such a leader changes nothing |
| A follower can continue from the log after its snapshot | `raft.go` `maybeSendAppend` | **Did not hold** for a large state; see below |

## Pebble

| Assumption | Checked in | Verdict |
|---|---|---|
| The channel of `AsyncFlush` closes only when all earlier batches are durable | `db.go` `AsyncFlush`, `compaction.go` `flush1`, `version_set.go` `UpdateVersionLocked` | Holds: only after the manifest's fsync |
| A failed write in a flush or compaction is reported and loses nothing flushed | `compaction.go` `flush`; `UpdateVersionLocked` returns after `Fatalf`; `vfs/syncing_file.go` | Holds. No test aimed at a compaction; `TestFailedWriteInFlushOrCompactionLosesNoFlushedData` fails each write in turn |
| `Close` ends the retries of a failing flush | `db.go` `Close`, `compaction.go` `maybeScheduleFlush` | Holds |
| A manifest whose fsync failed is not appended to after a restart | `UpdateVersionLocked`: the first edit starts a new one | Holds |
| A damaged manifest is an error | `version_set.go` `load` | False: Pebble stops at the first invalid record. The state is then older, and `store.open` reports damage if the log no longer covers it |
| `Open` syncs a new directory's parent | `open.go`, `mkdirAllAndSyncParents` | Holds |
| A failed directory fsync panics | `vfs/atomicfs/marker.go` `Move` | True, and `pebbleDirectory` absorbs it |
| An unreadable sector counts as corruption | By injection: `EIO` comes back as an ordinary error | **Did not hold.** The node failed at every start, and a leader failed every snapshot. `pebbleReadFile` now marks it |
| Damage is noticed | Checksums are verified only on a read | **Did not hold** for old bids; see below |
| `vfs.Default.Create` replaces a file, `OpenReadWrite` creates one | `vfs/vfs.go` | Holds |
| `Lock` excludes other processes | `vfs/file_lock_unix.go`: `F_SETLK` | Holds. Closing any descriptor of that file would release it; a running node opens no other |

## fsync

| Assumption | Checked in | Verdict |
|---|---|---|
| `SyncData` covers an append's new size, and an overwrite of a reused segment | fsync(2); Pebble `vfs/default_linux.go` | Holds. Our logs use neither `fallocate` nor `sync_file_range` |
| A creation or rename is durable only after an fsync of the directory | fsync(2) | Done in `datadir`, `framelog`, `roundlog`, `raftlog` and `keystore`. The round log's rename to `.full` omits it on purpose |
| On macOS a sync flushes the drive's cache | Pebble `vfs/default_unix.go`; Go `internal/poll/fd_fsync_darwin.go` | Holds: both syncs are `F_FULLFSYNC`, except on mounts that lack it. Not run on macOS |
| A retry of a failed fsync proves nothing, also in the next process | Linux marks the pages clean and keeps them readable. Modelled in the test, not reproduced on a device | `roundlog` and `framelog` rewrite their unconfirmed tail. **`raftlog` only synced again**, then acknowledged an entry that was not on disk; after eviction the whole log read as damaged. It now rewrites its last record |
| A power loss leaves a sector old or new | No standard promises it | Assumed. `raftlog` and `roundlog` write into sectors that hold synced records. If it fails, the round is fetched again, or the replica is handled as an old disk |
| Of two changes to a directory, the later is not durable without the earlier | True of journaling file systems | Assumed, only by Pebble's marker, which removes the old file before it syncs. If it fails, one replica is damaged |
| A full disk affects one node | | **Did not hold**; see below |

## gnark-crypto and `simd/archsimd`

| Assumption | Checked in | Verdict |
|---|---|---|
| `SetBytes` refuses non-canonical, off-curve and wrong-subgroup points, and an uncompressed flag on a compressed length | `marshal.go` `setBytes` | Holds. It accepts the identity, which our parsers refuse |
| A pairing with the identity is 1, so a check with it can pass | `pairing.go` `MillerLoop` | True. Keys are parsed strictly, and the combination refuses an identity sum |
| `PairFixedQ` overwrites its lines, and fails only on lengths | `pairing.go` `MillerLoopFixedQ` | True; it gets a copy |
| `ScalarMultiplication` needs a point of the subgroup | `g2.go`: it uses an endomorphism | Holds. Unchecked shares go through `curve.SumMultiples`, and the sum is checked first |
| `fr.Element.SetBytes` reduces 64 bytes | `fr/element.go` | Holds |
| `WnafDecomposition` writes at most one digit more than the bit length | `ecc/utils.go` | Holds |
| `X86.AVX512()` covers every instruction of the kernel and the operating system's support | `archsimd/cpu.go`, `ops_amd64.go`; `internal/cpu/cpu_x86.go` | Holds: F, CD, BW, DQ and VL |
| `MulAdd` is fused, `ShiftAllRight` is arithmetic, `ConvertToInt64` truncates | `ops_amd64.go`: `VFMADD213PD`, `VPSRAQ`, `VCVTTPD2QQ` | Holds |

## Connect, net/http and crypto/tls

| Assumption | Checked in | Verdict |
|---|---|---|
| A stream that is cut off fails with a retryable code | `envelope.go` `Read` | Holds: `internal` or `unknown`. The guess that it gives `invalid_argument` was wrong for this version |
| A refusal code comes from the node | `protocol.go` `httpToCode`, `envelope.go`, `protocol_connect.go` | **Did not hold.** A proxy's 403 or 404 and an undecodable response get such codes, which ended a call without failover. The Go SDK now requires `IsWireError`. The TypeScript SDK still takes a proxy's 401 or 403 for a refusal |
| `ReadTimeout` does not end a long response | `TestIdleStreamOutlivesTheServerTimeouts` | Holds for HTTP/1.1 and HTTP/2 |
| `WriteByteTimeout` drops a stalled HTTP/2 reader | `TestStalledReaderOfAnyResponseIsDropped` | False for flow control. The request limiter's write deadline does it. A server-wide `WriteTimeout` (commit 076a01f) was removed as a second mechanism |
| `VerifyConnection` runs despite `InsecureSkipVerify` | `crypto/tls/common.go` | Holds. A peer is served only after the whole handshake |

## A large state

A gateway stores about 370 GB a day at peak, and the log's limits were fixed: 256 MiB or 50,000 entries, and 16 times
that during a catch-up. Three things followed.

- A transfer that took longer than 800,000 entries ended behind the log and started again, without end.
- Any lost connection restarted the transfer.
- A follower that missed 62,500 entries needed the whole state.

The limits now grow with the state (`retention.go`), and a chunk is repeated after a lost connection. The search for the
compaction index scanned the log under its lock four times a second, so it became a binary search.

The cap is 4 million entries. 16 million was the first choice, but their index takes 768 MiB of a gateway's 800 MiB, and a
start reads the whole log. At 1,000 entries a second and 50 MB/s, a state above about 200 GB therefore still cannot be
transferred under load (computed, not measured). Removing that limit needs a transfer in passes, each of which sends only
the rounds that changed since the last. It is not built.

`BenchmarkSnapshot`, one run on 4 cores at low priority with a load average near 30: 2 GiB, with 5,000 more 1 KiB values a
second, took 10.8 s and one snapshot, and the state hashes agreed. The process, with both replicas, grew from 64 to 632 MiB.

## The scrub

Any damage discards a whole replica. Old bids are read only by a snapshot, so damage could gather on three replicas, and one
lost disk would then discard leader after leader. The scrub verifies table files directly, which covers index and filter
blocks and leaves the block cache alone; an iterator does neither. Its order is random, so no cursor is stored. It discards a
replica only while all other voters are up, or it could itself cost the majority.

## Full disks

Replicas hold the same data, so equal disks fill together. All would stop, with acknowledged bids unopened and no way to apply
the expiry that frees space. The group now reports a shortage while 1 GiB is left, and the gateways refuse new bids. A minority
with small disks refuses nothing and stops by itself. The first version also refused a retry of a stored bid at a lagging
gateway, so it catches up first.

A damaged replica on a disk that was more than half full could never be replaced, because its old files stayed until the end.
On a nearly full disk they now go once a leader has contacted the new Raft ID. An intact but outdated replica still needs room
for two copies.

## Pebble: a failed Open does not wait for compactions

One of 96 parallel runs of the replication tests panicked in Pebble's file cache. `pebble.Open` can start a compaction before it has written its options file. If that write fails, it frees its caches while the compaction runs.
A test with eight overlapping tables and a failing write reproduced the panic at once. No data was at risk, but the node died without naming the disk error. The state database now has a compaction scheduler that
grants nothing until `Open` has returned. Pebble exports its default scheduler only without the timer that raises the concurrency, so the write path does that every 2 MiB.
