# Snapshot transfers between regions

This mechanism was removed once snapshots had become small; see [backfill.md](backfill.md).

## Problem

The [second fault check](independent-fault-check.md) saw transfers at 9 to 13 MB/s across 80 ms, while 5,000 bids/s change the state at about 6 MB/s. A restored gateway needed 109 s and failed `no_recovery`.

The measurements below used five gateways with 8 cores in four regions 80 ms apart, a generator, and one machine with three registry nodes and four keypers. The leader shared the generator's region.
Traffic goes through tunnels with packets of 60,000 bytes, which drop some packets of a burst. Speeds vary by a third between runs. A rate is the bytes that the receiver counted, from the first to the last.

## Roofline

Plain TCP across 80 ms for 8 to 10 s, slow start included, in MB/s:

| Connections | CUBIC | BBR |
|---|---|---|
| 1 | 28, 29, 28 | 32, 33, 32 |
| 4 | 96, 73 | 82, 59 |
| 8 | 56 | |
| 1, within a site, for 4 s | 195 | 196 |

Linux limits a send buffer to 4 MiB by default, so one connection cannot pass 52 MB/s on this path. Beyond four connections the tunnels are the limit.

## Cause

The first guess was CUBIC, because the slow transfers appeared after nodes selected it. That was mostly wrong: a plain CUBIC stream was twice as fast as the transfer, and BBR alone raised the transfer only to 18 MB/s.
There were three limits, one behind the other:

1. With one chunk in flight, the connection was idle while the chunk's end travelled, was stored and answered, and the next was built. CUBIC's window stayed at 28 to 41 packets, about half a chunk.
2. A busy connection is limited by its send buffer.
3. CUBIC slows down on each lost packet.

## Each change's gain

A wiped gateway without load, for 13 to 15 s. Each figure is one run.

| Chunks in flight | Connections | CUBIC | BBR |
|---|---|---|---|
| 1 (before) | 1 | 12 | 18 |
| 8 | 1 | 30 | 31 |
| 8 | 2 | 35 | |
| 4 | 4 | 33 | |
| **8** | **4** | 81, 59 | 50, 76 |
| 12 | 4 | 50, 50 | 65 |
| 32, of 1 MiB | 4 | 53 | |

Four connections with one chunk in flight are the first row, since only one is used. At 5,000 bids/s, in alternating runs of 17 to 26 s:

| | MB/s |
|---|---|
| One chunk in flight, against eight on four connections, both CUBIC | 12, 13, 12 against 32, 57, 60 |
| CUBIC against BBR | 49, 51, 54 against 55, 43, 62 |
| The same with 1% of the packets dropped each way | 29, 23, 21 against 49, 48, 45 |
| Within a site: one chunk against eight, both BBR | 36, 33, 37 against 68, 74, 96 |

BBR gains nothing on a clean path and doubles the rate on a lossy one, so the connections that send snapshots select it. Packets of 1,500 bytes were not tried; CUBIC would probably be slower with them.
Within a site the transfer is well below a plain stream. That was not profiled; the sender builds and the receiver stores one chunk at a time.

## Design

- **The sender predicts the cursor.** A chunk names the cursor that it results in, so the next one can be built at once. Any other answer cancels the chunks in flight, and the sender asks for the cursor again.
  The first chunk goes alone, because the receiver's cursor can move until its staging database exists.
- **The receiver restores the order** by a transfer ID and a sequence number. Cursors alone do not tell an early chunk from a stale one. The order is only for speed: the check of a chunk's base is unchanged.
- **The transport picks the least busy of four connections.** A single call uses the bulk lane. The first version refuses the request for the cursor, so it is never dialled on a lane that it does not know, which would end the whole session.
- **Memory** is eight chunks at each end, usually 32 MiB. The leader's resident memory was 773 to 790 MiB with and without a transfer.

| Rejected | Why |
|---|---|
| `SO_SNDBUF` | It turns off the kernel's tuning, and `net.core.wmem_max` caps it, on many hosts at 208 KiB. Not measured |
| Asking operators to raise `net.ipv4.tcp_wmem` | The default would stay slow. Not measured |
| Larger chunks, one in flight | The send buffer still limits them, and a message is at most 16 MiB |

## Latency during a transfer

20 s at 5,000 bids/s, alternately, with the fifth gateway down or receiving throughout, except where the transfer ends. p99 in ms; that of the open and the release is the maximum of about 24 rounds.

| | Fifth gateway | Acknowledgement | Open | Release |
|---|---|---|---|---|
| Regions, CUBIC | Down | 142, 110, 116 | 198, 192, 207 | 22, 22, 22 |
| | One chunk in flight | 123, 115, 114 | 191, 188, 175 | 23, 29, 23 |
| | Eight | 126, 202, 120 | 203, 192, 176 | 24, 28, 24 |
| Regions, BBR | Down | 106, 110, 113 | 183, 187, 175 | 21, 19, 23 |
| | Eight; the transfer ends after 15 to 17 s of load | **247, 153, 132** | 193, **356, 546** | 21, 28, 25 |
| One site, BBR | Down | 73, 44, 46 | 166, 160, 131 | 33, 44, 27 |
| | One chunk in flight | 75, 45, 35 | 239, 138, 126 | 31, 29, 31 |
| | Eight | 70, 44, 48 | 222, 132, 129 | 30, 27, 34 |

The runs that lie within a transfer show no clear effect. **Those with its end are worse.** Their slow rounds are the two to four right after the receiver began to vote; every earlier one opened within 193 ms.
The likely cause is that clients then use a gateway whose connections are idle and whose log is still a second behind. That was not confirmed or fixed, and the acknowledgements were not split by time, so BBR's queues may add to them.
The medians rose by at most 4 ms in those runs. The keypers were all in the generator's region, so the release does not cross regions here.
Ten of these 24 runs report `no_recovery` for the fifth gateway, which the next run had stopped or wiped. None had another violation.

## Whole transfers

One run of 240 s for each version, at 5,000 bids/s with a `bid_retention` of 150 s. Times are from the start of the process until it votes.

| Code | The gateway was | Received | Time |
|---|---|---|---|
| Before | Wiped after 90 s | 871 MB | 68 s |
| After | Wiped after 90 s | 544 MB | 10 s |
| After | Restored from a backup of 150 s before | 1,051 MB | 23 s |
| After | Wiped after 215 s, and lost power 8 s later | 901 MB after the restart | 27 s |

Neither run had a violation, and each opened all of its 1.2 million acknowledged bids. The acknowledgement p99 was 191 ms before and 112 ms after, and the release p99 25 and 33 ms; rounds without a transfer had the higher release latency too.
Two rounds before, and four after, took 367 to 467 ms to open, each within a few seconds of a restart or of the end of a transfer.

`BenchmarkSnapshot` took 21 s and peaked at 718 MiB, against 501 MiB earlier. The machine's load average was 86 and the old code was not run beside it, so the time says little.

## Catching up from the log

Raft already has 16 MiB in flight, so it runs at about the rate of one plain stream: a gateway that had been down for 27 to 30 s voted after 4.9, 5.9 and 6.1 s. Raft needs its messages in order and on CUBIC, so it keeps one connection.
That connection also limits ordinary replication between regions to about 30 MB/s, or 35,000 small bids a second (computed from the 4.1 MB/s of peak load).

## Tests

The older tests count chunks and round trips, so they keep one chunk in flight. Run once with eight, all passed except the two that assert such counts. That run first hung: a replayed chunk waited for a predecessor that the test held back. The wait now has a timeout.

| Planted bug | Found by |
|---|---|
| One chunk in flight, as before; no reordering at the receiver | `TestTransferSendsSeveralChunksPerRoundTrip` |
| No bound on the chunks in flight | `TestMissingChunkBoundsItsSuccessorsUntilTheNextLeader` |
| The answered cursor is not compared | `TestTransferContinuesFromAnUnexpectedCursor` |
| One connection | `TestOnlyConcurrentSnapshotChunksOpenStripes` |

## Noticed

When a returning gateway caused an election, two far followers logged that the new leader was silent for 400 ms, and followed it again within 0.6 s. Slow start on its idle connections is the likely cause; it was not confirmed.
