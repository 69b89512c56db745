# The exchange's features through each interface

**Question.** Is any feature far slower through one interface, or at a large size, than its work explains?

**Method.** `GOEXPERIMENT=simd go test ./deploy/operationstest -run - -bench Interfaces -benchtime 5x`: 7 keypers, 3 registry nodes and 3
gateways as processes on loopback, with a period of 20 ms. The machine is a 32-core Zen 5 that other work kept at a load of 38 to 75. The
SDK client is connected already. The CLI (`--json`) and curl (JSON, one gateway, no verification) start a process per call, which costs
11 to 18 ms. Medians of five, in ms, before the two changes below and before sealed bids were sent ahead of their keys.

| Feature | Size | SDK | curl | CLI |
|---|---|---|---|---|
| Enrol | 1 / 10,000 / 100,000 traders | 3.5 / 32 / 381 | 15 / 66 / 722 | 18 / 73 / 645 |
| Revoke | the same | 2.1 / 26 / 378 | 11 / 56 / 587 | 18 / 80 / 593 |
| List | the same | 3.1 / 16 / 142 | not timed | 20 / 53 / 376 |
| Seal and submit | 0 B / 16 KiB | 3.2 / 3.5 | 14 / 17 | 24 / 26 |
| Open a past round | empty / 20,000 × 32 B / 1,000 × 16 KiB | 3.5 / 149 / 29 | 13 / 207 / 115 | 24 / 218 / 202 |
| Inclusion | 1 / 20,000 bids | 1.4 / 0.9 | 12 / 13 | 19 / 19 |
| Export proofs | 1 / 2,000 rounds | 4.1 / 443 | 12 / 155 | 23 / 747 |
| Verify proofs | 1 / 2,000 rounds | 4.4 / 236 | offline | 15 / 379 |
| Replay the opened-round stream | 500 empty rounds | 672 | no such call | 1,018, with a cursor |
| Status | 13 nodes | 1.0 | not timed | 25 |

Repeated calls meet warm caches, so the medians of opening and inclusion understate a first call; the maximum of five was at most 2.6 times
the median. curl's bids are sealed by the SDK inside the timed call. At 64/43, single CLI calls took 64 ms (`status`), 45 ms (`bid submit`),
173 ms (export of 53 rounds) and 110 ms (their verification).

Everything is linear in its size. Two rows cost more than their work.

**Replay of the stream was the worst**: 1.3 ms per empty round, 11 times the verification of a whole proof. `OpenRounds` kept three rounds in
flight, which suits live rounds but makes a replay wait for round trips. Across 80 ms that bounds it to 37 rounds a second (calculated).
It now widens the window by one per round, up to 16, while the rounds are past and have at most 256 bids. A fixed window of 16 was not
built: it would hold 16 large rounds in memory, and keep 16 of a gateway's 128 streams waiting for future rounds.

**Export checked two pairings per proof**, while the offline verifier checks 16 proofs at once. Both now call `proof.VerifyProofs`.

The CLI before and after, alternately against one devnet with a period of 10 ms, at a load of 125 to 250. Each change affects only its own rows.

| Seconds | Before | After |
|---|---|---|
| Replay 1,000 rounds | 3.62, 3.01, 2.25 | 1.63, 1.52, 1.18 |
| The same with a cursor | 3.94, 3.96, 3.09 | 2.88, 2.98, 2.27 |
| Export 2,000 proofs | 4.19, 1.29, 1.18 | 1.19, 1.03, 0.74 |
| Its user CPU | 6.9, 6.6, 6.3 | 3.7, 4.0, 3.6 |

**Left.** A replay still takes 4.5 ms of client CPU per round, with a release check of its own for each. The cursor costs one synced file per round,
which is the price of repeating at most one round after a crash. `round open --json` is 7 times slower than the SDK on 16 KiB payloads, where it
prints 32 MB of hexadecimal; that was not profiled.

## Evidence, credentials and openers, against the first version

**Method.** Two devnets, of aa32400 and of a70d850 ("old"), each with 4 keypers, 3 registry nodes and 3 gateways and a period of 1 s. The new
one has an opener. Nodes and clients shared 8 cores of a machine at a load of 100 to 380, so CPU time is the steadier figure. Rounds were
filled through the new Go SDK with random payloads, by 700 traders of very uneven activity. Each version's clients then read its own devnet,
alternately. The plaintexts of `round open` and `round audit` were compared with what was sent.

Medians of three in ms, with the client's CPU time in brackets, before the change below:

| Feature | 1 bid | 3,000 bids | 1,500 × 16 KiB | 200,000 bids |
|---|---|---|---|---|
| Seal and submit, Go (one run) | 16 | 775 | 1,602 | 21,578 |
| The same client, old gateways | 21 | 532 | 2,135 | 21,790 |
| Open, Go | 14 (13) | 65 (102) | 148 (262) | 824 (1,601) |
| Old | 12 (13) | 51 (60) | 129 (240) | 884 (1,396) |
| Open, CLI | 144 (82) | 157 (247) | 399 (649) | 1,787 (2,715) |
| Old | 48 (55) | 100 (121) | 437 (534) | 1,598 (2,128) |
| Open, curl | 21 | 51 | 260 | 1,805 |
| Old | 31 | 74 | 257 | 1,739 |
| Open with a credential and an opener, Go / CLI | 18 / 72 | 73 / 183 | 99 / 414 | 674 / 1,696 |
| `ExportRound` of an opened round | 11 | 27 | 176 | 996 |
| `round export` | 121 | 190 | 520 | 2,582 |
| `round stream` with a cursor and an export | 114 | 180 | 670 | 3,264 |
| `AuditRound` | 7 (7) | 217 (516) | 110 (457) | 4,826 (23,240) |
| `round audit` / `verify` of the export | 32 / 31 | 251 / 240 | 288 / 257 | 6,616 / 7,302 |
| `RecomputeBids`, up to 3,000 | 4 | 278 | 230 | 211 |
| Inclusion, Go / curl / CLI | 4 / 22 / 102 | 3 / 24 / 40 | 3 / 24 / 41 | 4 / 19 / 43 |
| Old | 2 / 21 / 33 | 2 / 20 / 25 | 3 / 17 / 41 | 2 / 17 / 52 |
| Lookup, Go / CLI | 5 / 62 | 3 / 36 | 4 / 46 | 4 / 63 |
| Old | 5 / 36 | 3 / 27 | 7 / 51 | 5 / 63 |
| Lookup / inclusion, TypeScript (one run; the first is cold) | 70 / 42 | 15 / 16 | 10 / 14 | 8 / 64 |
| Live page with curl, round / receipt | 26 / 21 | 21 / 19 | 40 / 20 | 39 / 19 |

Exporting 400 proofs took 289 ms (old: 267), and verifying them 236 ms (220). Streaming 200 empty rounds with a cursor and exports took 3.9 s,
and verifying those 200 files 1.1 s. TypeScript sealed and submitted 3,000 bids for one round in 1.5 s.

**The CLI's replay had regressed**, to 2.6 times the old CPU time for 200 empty rounds. The first guess came from a profile of the SDK: it
verifies the round key apart from the release, and the anchor once per gateway. But the SDK alone was twice as fast as the CLI, and
`GODEBUG=gctrace=1` showed 130 collections of a 4 MB heap. The opening commands set `GOGC=10`, which suits only large rounds.

Client CPU in ms, medians of five alternating runs with their range:

| | 200 empty rounds | 30 rounds of 5,000 bids | 3,000 bids | 200,000 bids |
|---|---|---|---|---|
| Old | 1,082 (851 to 1,254) | 1,823 (1,539 to 2,167) | see above | see above |
| Before | 3,098 (2,640 to 3,340) | 3,635 (3,212 to 3,831) | 285 | 2,638 |
| A heap ballast of 128 MiB | 1,630 (1,369 to 1,720) | 2,040 (1,902 to 2,188) | 155 | 2,014 |
| Also one anchor check, and no early key check for an empty round | 1,499 (1,285 to 1,611) | 1,839 (1,680 to 2,184) | 146 | 2,006 |

The ballast was kept. It is never written, so peak resident memory rose only from 33 to 48 MiB for the empty rounds, and from 230 to 235 MiB
for the largest. The last row is within the noise and touches verification, so it was dropped.

**Bytes that a gateway writes.** `write_bytes` of `/proc/PID/io` at each of the three gateways, under 5,000 bids/s from 100 traders. It counts
the page cache that a process dirties, so every synced append counts at least one whole page; the device's own counter was not available
apart from other work.

| Version | Sealed bid | Duration | Sealed bytes | Written | Ratio |
|---|---|---|---|---|---|
| Old | 463 B | 30 s | 69 MB | 4,764 to 5,252 MB | 69 to 76 |
| New, fresh | 463 B | 30 s | 69 MB | 285 MB | 4.1 |
| New, after 370,000 bids | 463 B | 60 s | 139 MB | 491 MB | 3.5 |
| New | 1,231 B | 20 s | 123 MB | 318 MB | 2.6 |

The design's floor is 2: the Raft log and the segment. The rest is 700 to 1,000 bytes per bid at both sizes, and was not attributed.

**A wrong answer.** A proof of absence from the Go SDK or the HTTP API held only the neighbouring leaves, not the queried hash. `verify` took
the first leaf for the subject, so it reported an inclusion (one neighbour) or refused a valid proof (two). Both forms now carry `bid_hash`.

**Left.** An audit costs 116 µs of CPU per bid, 15 times an opening; it also checks every trader's signature, on all cores. Sealing to a
new round costs TypeScript about 50 ms, so bids for 400 rounds took 19 s. 12,000 bids spread over 3,000 future rounds cost each gateway 3.4 to 5.0 s
of CPU, against 1.5 to 1.6 s before (one run, not profiled). 2 of 400 rounds were unanchored at this load.
