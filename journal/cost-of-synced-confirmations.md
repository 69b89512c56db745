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
