# What the keypers' syncs and the fixes around them cost

Keypers now sync a position before they confirm it, and a bid set waits for that confirmation. [keyper-witness](keyper-witness.md) has the design and the small runs.
The question here was whether 64 keypers on one disk still meet the brief's scenarios, and what a receipt loses.

Commit 0fb02839 alternated with a511500d on an idle 32-core AMD EPYC machine, with all nodes, the client and the load on it. Each cell has three runs, in ms. No run had a violation, a refusal or a missed expectation.
The host withheld CPU time in the first run of each: 89 and 161 s, against about 2 s in the others.

| Scenario | Version | Open p50 | Open p99 | Release p99 | Receipt p50 | Its p99 | Most fsyncs of a keyper per round |
|---|---|---|---|---|---|---|---|
| `peak` | a511500d | 121, 107, 105 | 338, 280, 274 | 102, 49, 64 | 18, 15, 15 | 82, 65, 63 | 1.7 |
| | 0fb02839 | 132, 114, 118 | 369, 302, 315 | 66, 73, 61 | 21, 18, 18 | 92, 76, 77 | 92 |
| `slow-disk-key-change`, 50 ms per fsync | a511500d | 123, 112, 116 | 387, 350, 331 | 85, 83, 103 | 18, 16, 16 | 89, 83, 87 | 1.7 |
| | 0fb02839 | 150, 128, 136 | 524, 301, 323 | 157, 63, 58 | 674, 651, 666 | 1,316, 1,374, 1,423 | 1.8 |

- With fast disks a receipt takes 3 ms longer, and an opening about 10%. The cause of the latter was not traced. The machine's cores limit an opening there, and the 5,800 fsyncs a second use them too.
- With slow disks a receipt waits for the next release's fsync, which is half a period on average. That keeps the scenario's limit of two fsyncs a round.
  It acknowledged 298,400 to 298,700 bids instead of 299,060.
- `trigger-replay` passed in one run, with at most 103 fsyncs a round.

The comparison includes every other fix between the two commits.

## Five scenarios at 70f540d6

[The manual](../docs/performance.md#one-machine) lists every run. Both commits were built with `make build`, and alternated three times without a warm-up, a511500d first.
Each ran its own `bin/tuvalo-bench run scenarios/NAME.toml --json --dir DIR` with its own scenario file, in a new directory. Only `quorum-outage-extensions` differs: it now expects no refusals.
The first three scenarios ran on one idle 32-core machine, and the other two on a second one. Both were AMD EPYC without AVX-512. `mass-restart` was not run, for lack of time.

| Scenario | Version | Steal time in `/proc/stat`, s | Slowest opening, ms | Most fsyncs per round of a gateway | Of a registry node |
|---|---|---|---|---|---|
| `peak` | 70f540d6 | 1, 1, 4 | 303, 275, 285 | 108, 108, 107 | 106, 106, 105 |
| | a511500d | 3, 2, 1 | 304, 288, 295 | 102, 103, 103 | 100, 101, 102 |
| `slow-disk-key-change` | 70f540d6 | 2, 6, 1 | 321, 349, 363 | 62, 62, 63 | 61, 60, 61 |
| | a511500d | 2, 1, 1 | 322, 299, 340 | 104, 103, 104 | 101, 101, 101 |
| `peak-faults` | 70f540d6 | 3, 4, 2 | 286, 281, 291 | 112, 111, 112 | 111, 110, 111 |
| | a511500d | 2, 1, 2 | 324, 334, 323 | 108, 108, 107 | 106, 106, 106 |
| `scale-markets` | 70f540d6 | 6, 1, 1 | 2,239, 1,963, 1,672 | 28, 31, 37 | 56, 55, 66 |
| | a511500d | 23, 1, 0 | 2,160, 1,335, 1,487 | 31, 38, 40 | 85, 99, 108 |
| `quorum-outage-extensions` | 70f540d6 | 2, 1, 0 | 65,005, 62,460, 64,751 | 14, 14, 14 | 16, 16, 17 |
| | a511500d | 5, 2, 1 | 62,781, 62,777, 64,784 | 13, 14, 14 | 16, 16, 16 |

- **`scale-markets` has regressed**, in every pair. 7 to 24% of its bids were too late instead of 1 to 3%, and 34 to 69% of its rounds were anchored instead of 94 to 98%. The median receipt took 2.6 to 4.5 times as long.
  The ranges of the open p99 overlap, and both versions miss its bound. A keyper used 37% more CPU and made up to 192 fsyncs a round instead of 3. The cause was not traced.
  The measuring process itself paused for up to 384, 1,255 and 320 ms, and with the fifth version for 498, 262 and 468.
- In `peak` and `peak-faults` openings are no slower. By the medians of three runs, a receipt's p99 is 29 and 24 ms longer, a keyper uses 29 and 30% more CPU, and a gateway 16 and 24% more.
- With slow disks the median opening takes 31 ms longer, and about 300 more of 299,000 bids are too late.
- `quorum-outage-extensions` lost 3.8 to 6.6% of its bids, and with the fifth version 4.2 to 12.6%. It still missed its expectation of no refusals twice.
  The README had 9,000 to 32,000 refusals and a backlog of up to 4.9 s, from [runs](bugs/refusals-beside-a-backlog.md#profiled) before shed bids of closed rounds counted as too late. No backlog took over 2.2 s here, with either version.

### The manual's previous figures

`peak` and `peak-faults`, with all 74 nodes, the client and the load generator on one 32-core AMD EPYC machine, over loopback. The two versions alternated, and each cell lists their three runs.
None had a violation. During the first run of each version the host withheld over 1,300 s of CPU time, and during the others at most 16.

| Scenario | Version | Open p50 | Open p99 | Release p99 | Receipt p50 | Its p99 |
|---|---|---|---|---|---|---|
| `peak` | fdbb20c0 | 111, 112, 108 | 844, 287, 281 | 178, 61, 55 | 19, 17, 16 | 589, 74, 76 |
| | a511500d, the fifth version | 290, 113, 111 | 2,366, 314, 332 | 659, 69, 74 | 278, 16, 16 | Refused, 68, 67 |
| `peak-faults`: both leaders and 21 keypers fail | fdbb20c0 | 332, 112, 101 | 1,122, 311, 273 | 416, 96, 62 | 209, 17, 15 | 1,877, 108, 90 |
| | a511500d | 372, 118, 114 | 1,463, 311, 317 | 480, 78, 64 | 228, 17, 16 | 1,881, 105, 110 |

With 50 ms per fsync at every keyper, as in `slow-disk-key-change`, a receipt's p50 is about 660.

The open p99 is a round of 14,000 bids. Its pairings take [half of the machine](shared-cores.md#result), and the nodes and the load generator nearly all the rest.
The measuring process sometimes [verifies a release late](shared-cores.md#a-third-cause-of-late-releases) while it opens a round.

Per round of `peak`, a keyper uses 64 to 68 ms of CPU, a registry node 197 to 210 and a gateway 665 to 697. In the fifth version, whose keypers did not sync each confirmation, a keyper used about 50.
