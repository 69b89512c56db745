# Opening the backlog of an outage

## Problem

After ten minutes without keypers, at a period of 100 ms and 10,000 bids/s, `OpenRounds` needed 62 to 66 s for 6,000 rounds and 6 million bids.
The client had 8 cores, beside five gateways and three openers with 8 each. It was saturated, at 60 to 66 µs a bid, and the openers used 2.4 cores each.
During the outage it used 0.2 cores, and prepared only 32 rounds.

## The limit

| Resource | Work after the keypers' return | Seconds |
|---|---|---|
| Workers | 6 million pairings of about 110 µs. The intake leaves each gateway 4.5 cores, so there are 46 | 14 |
| The client's link | 1.15 GB of values, and whatever it has not kept of 4.2 GB of sealed bids. The test network carried 120 to 200 MB/s | 6 to 10 with all bids kept, 27 to 45 with none |
| The client's cores | 8 µs a bid to check its value and decrypt it, on the 7 cores that its network driver leaves | 7 |

So the limit is 14 s after the first key, and it needs most sealed bids to stay in memory.

## Design

A closed round is fetched, compared, decoded and summed during the outage, and is then suspended. The [design page](../docs/design/opening.md#outages-and-backlogs) has the rules.

| Option | Outcome |
|---|---|
| A separate preparer behind the window | Rejected. At a period of 10 s the window holds the whole outage, and only its first 24 MiB would be prepared. It would also repeat the watches' retries |
| **An opening that suspends itself** | Chosen. One code path fetches and compares |
| Keep the verified root and anchor too | Rejected. A gateway sends them only with the key, and a recovery may change them. Their signatures cost 0.3 ms a round |
| Hash each round's identity ahead | Not done. All of a release's hashing and checking is now 0.45 ms a round |
| Sealed bids on the heap, 1.5 GiB of the first rounds | The first version. Go's default garbage doubles them, and 2.6 GB were left for the link, all in the second part of the backlog |
| **2.75 GiB in anonymous mappings, evicted evenly** | Chosen. The client's resident size reached 3.4 GB |
| A temporary file | Not tried. A library that writes gigabytes needs a setting, and the directory may be in memory |
| Keep each bid's hash | Rejected by calculation. It saves 0.6 µs a bid, and displaces 5% of the kept bids |

## Each change

`BenchmarkOutage` runs `OpenRounds` in its own process, against mock workers that return true values at the speed of 64 cores. Its figures count from the first key.
These are single runs on six cores of a busy machine, shared with the mocks. The rows add up, and the starred ones include that time's changes of the check's arithmetic.

```sh
go test ./internal/testing/openingbench -bench Outage -benchtime 1x
```

| ms a round, as CPU / wall time | 1,000 bids | 30 bids |
|---|---|---|
| Before | 95.9 / 19.5 | 12.6 / 2.2 |
| Prepared during the outage* | 34.0 / 7.0 | 10.9 / 2.0 |
| A shared check, one worker and one watch a round, and 10 ms for a batch of releases* | 24.5 / 8.8 | 4.8 / 1.2 |
| Requests only once the key is there | 18.5 / 3.7 | 4.2 / 1.2 |
| 128 rounds at once, and 25 ms for a shared check to fill* | 17.3 / 3.2 | |
| No own pairings on a busy client, no second Merkle tree, and rotating fetches | 13.9 / 2.6 | |

The mock workers need 2.2 ms for 1,000 bids. By the profiles, the shared check took the tests' fixed cost from 4.2 to 0.7 ms a round, the batches took the releases
from 2.7 to 0.45, and single watches took the signatures from 1.3 to 0.3. The second tree was 0.55.

Old and new then ran alternately on the same cores, as wall time in ms a round. Other work disturbed the later runs of each row, and ended two rows early.

| Case | Before | After | CPU, before → after |
|---|---|---|---|
| 1,000 bids, outage | 19.9, 17.8, 19.6 | 2.6, 2.7, 3.5 | 88 to 96 → 14 to 19 |
| The same with AVX2 | 43.1, 24.4, 18.2 | 2.7, 4.0, 4.7 | 87 to 118 → 15 to 25 |
| 30 bids, outage | 2.0, 1.8, 2.3 | 1.0, 0.7 | 10 to 13 → 2.8 to 3.6 |
| 1,000 bids, replay | 17.1, 21.4 | 4.2, 5.7, 10.3 | 80 to 104 → 21 to 31 |

The outage itself costs 18 ms a round of 1,000 bids instead of 4.5.

## On separate machines

One run each, of the whole outage:

| Version | Last plaintext, s | Bottleneck |
|---|---|---|
| Before | 61.9 | The client |
| Prepared rounds, shared checks and kept bids | 22.8 | The client, at 20 µs a bid |
| No own pairings, no second tree, rotating fetches | 23.1 | None. The workers were 70% busy, and two lost a quarter of their cores to their hosts |

[Later runs](where-the-time-goes.md#the-ten-minute-outage) have the wider window too. Nothing opened in the first 2 s of the last two runs above. In the last, the output stood still for 60 to 250 ms 133 times, 15 s in all, while finished rounds filled the window behind a slow one.
So those no longer count to the window, up to 192 MiB. That gained only 3% in `BenchmarkSlowWorkers`, from 4.65 and 4.54 to 4.50 and 4.40 ms, where the limit is 4.4 and the window covers
twice the time. With two workers that were steadily three times as slow, it gained nothing.

## Wrong guesses and failures

- **Whole rounds made the backlog slower at first,** from 7.0 to 8.8 ms. A round joins the workers' shared queues only with its key, and it had sent its one request before, so the rounds could not see each other.
- **A shared check without a timer.** A group was to stay open only while a member was deriving keys. On cores that the client shares with its workers, groups then stayed tiny, and their tests were a fifth of its time.
- **Workers for every small round.** A replay of 1,000 rounds of 30 bids took 3.5 s instead of 2.3 on six shared cores. The 64 sums of an unprepared round cost 1.7 ms, half of its pairings. Only a prepared round now goes to a worker from 9 bids on.
- **An empty queue does not show an idle client.** On separate machines its own pairings were 13% of its time while it was the bottleneck. It now measures its checks' share of its threads.
- **Watching further ahead idled the openers.** A closing round then sent its requests 190 rounds early, and an opener forgot a round after 128 others. That round took 2.0 s instead of 1.2. No mock had that limit. Requests now wait until 64 rounds ahead.
- **Two leads of a model-run tester.** A round could see its allowance before its turn was marked near, check its bids, suspend itself and panic; that needed a patched build. And an outage that interrupted a backlog was not prepared, because the 128 working rounds filled the limit. Both have tests.

## Far rounds

A closing round was first seen 6.4 s ahead, and its preparation then delayed the live rounds. Rounds beyond the 32nd are now watched at one gateway each, which gives 19 s with five gateways and the same 64 streams at each.

## While every node is down

One run had seen a process with several streams and traders use 9 cores. A single `round stream` did not reproduce that: it used 0.23 cores over 30 s, with ten nodes and a period of 50 ms.
Its rounds now share one retry rate for each gateway, and only one polls for the schedule. That left 0.08 cores. Traders were not measured.

## The commands

Replays from a devnet on the same six cores, in seconds, before → after. The 400 rounds reuse encapsulations, which leaves the command's own cost.

| | 100 rounds of 1,000 bids | 400 rounds of 1,000 | 1,000 rounds of 30 |
|---|---|---|---|
| `round stream --json` | 8.8 → 5.8 | 2.5 → 2.4 | |
| With `--cursor` | 7.6 → 5.9 | 3.0 → 2.5 | 2.5, 2.8, 4.3 → 3.4, 3.4, 3.6 |
| And `--export-dir` | 7.3 → 6.3 | 5.1, 5.2, 5.8 → 2.9, 2.9, 3.9 | 3.8, 4.2, 4.9 → 4.5, 4.7, 5.2 |
| `archive run` | 7.7 → 5.8 | 5.3 → 4.6 | |
| `round open`, one round | 0.10 → 0.08 | 0.04 → 0.04 | |

The worst gap was the export of rounds above 500 bids, one after another. In a backlog they now overlap up to 16 MiB each.

## What stands in the way

- **The first key.** A gateway held a backlog's keys for up to 2 s, to leave shared cores to the keypers. Without that, the first release still takes 2 s.
- **The workers,** at 14 s.
- **The cursor.** A crash may repeat only one round, so a round's output and then its cursor must be durable before the next is printed. That is three syncs in a row, and no fewer than two. Only `--acknowledge` or `--consumer` avoids the cursor's.
- **`archive run`** takes 11 ms for a round of 1,000 bids without its pairings, on 2.8 cores. One goroutine spends 4.8 of them on building files, and each proof's check takes 3.7 of CPU.
- **A replay of small rounds** is paired by the client, about half of its time. It is no faster than before: 1,200 rounds took 2.5, 2.6 and 2.9 s against 1.9, 2.9 and 2.9 on twelve busy cores, and with a cursor 3.4 to 3.9 against 2.5 to 3.7.
