# A sweep of the scenarios, the scripts of earlier bugs and the new fuzz targets

Most scenarios had not run since c8ecc101. A model ran what fitted into 45 minutes, at 32e8e446 unless a row says otherwise.
The machine was shared. Its host took 30% to 55% of the CPU during the first 20 minutes and next to none later, and its disk was throttled.
So all scenarios but `peak-faults` kept their data on a tmpfs, and no time here is a measurement.

No run lost a bid or gave a wrong answer. Every violation that a report printed was one of a deadline. The sweep found two stalls, which are fixed: one of [the confirmed mark](#a-stall-of-the-confirmed-mark), and
[a registry node did not start on a disk that had filled while it ran](bugs/registry-start-on-a-full-disk.md#with-a-full-log-of-countersignatures).

## Scenarios

The 64-keyper files need about 32 cores. These runs had 12, and `peak-faults` 14, often shared with other runs.

| Scenario | Result |
|---|---|
| `smoke`, `smoke-faults`, `smoke-markets`, `smoke-recovery`, `smoke-slow-link`, `full-leader`, `slow-link-minority`, `bad-dealers`, `partitions` | Pass |
| `threshold` | Pass. In a first attempt, during the steal, the devnet was not ready after 3 minutes |
| `opener-faults` | No violation. Missed: the slowest opening took 901 ms instead of 776 |
| `disk-loss` | No violation. Missed: 2,969 refusals instead of none, with a send lag of up to 3 s |
| `slow-links` | No violation, 4 missed expectations. The generator lagged by up to 17 s |
| `peak-faults` | No violation, 2 missed expectations. The generator lagged by up to 36 s, so only 1.5% of the bids were acknowledged |
| `quorum-outage-extensions` | **5,866 violations:** late releases, openings and `opened_at`. The generator lagged by up to 92 s |
| `mass-restart` | **2,308 violations** of the same kinds, with a lag of up to 86 s. In a first attempt, during the steal, the devnet never became ready |

The last two have 64 keypers at a period of 100 ms, which saturated the cores. They need a run on a whole machine.
Neither was compared with c8ecc101 at full size, so starvation is the likely cause, but a regression is not excluded.

Copies with 7 keypers, a threshold of 5 and a twentieth of the bids ran two at a time on 8 cores. The `venue` copies had a tenth of their `devnet_scale`.
They exercise the faults, and say nothing about the scenarios' own load.

| Copy of | Result |
|---|---|
| `partitions`, `quorum-outage`, `mass-restart`, `rolling-restart`, `slow-disk-key-change`, `trigger-replay`, `peak-faults` | Pass |
| `clock-skew`, `venue-faults`, `venue-markets` | No violation; 1, 3 and 4 missed expectations, all of timing or of shares that depend on it |
| `threshold`, `disk-loss`, `bad-dealers` | **27, 55 and 2 violations** of deadlines, while further devnets shared the cores. The originals had none later |
| `quorum-outage-extensions` | **411 late openings** in a backlog of 600 rounds, and no key change in the outage's window. Not repeated on idle cores |

Not run in any form: `burst-before-cutoff`, `mass-restart-10m`, `quorum-outage-10m`, `peak`, `peak-connections`, `peak-reuse`, the three `release-only` files, `slow-links-saturated`,
`venue-backlog`, `venue-close`, `venue-overload`, `venue-steady`, `venue-traders` and the seven `scale` files.

### A stall of the confirmed mark

In the saturated `quorum-outage-extensions`, 21 keypers returned after 75 s. Over two minutes later, 13 of them released the current rounds, but still reported
"the rounds after 220 are not confirmed", or a round close to it, at round 2,400. No gateway reported it, although gateways run the same code. None had been restarted.

With 7 keypers, no load and an outage of 60 s at epochs of 1 s, three keypers and a gateway had no such warning 5 s after their return.
Directed tests then showed that [a long comparison stalled the mark](bugs/long-comparison-stalls-the-mark.md), which is fixed.

## Scripts of earlier bugs

Each of 191 model-written scripts starts real processes and injects the trigger of one earlier bug. At a730cc13, 162 passed at once.
They ran six at a time on 12 cores, and shared those cores and the disk with other tests. Of the other 29, 27 passed later, and two show known issues.

| Count | First result | Cause | Then |
|---|---|---|---|
| 2 | Bug | Known issues: a [second `received_at`](bugs/second-receipt-time-after-a-recovery.md), and other signers of a proof after an automatic salvage | No passing run |
| 1 | Bug | A [lossy leader](bugs/leader-with-lossy-links.md): 1 of 125 rounds was late, at 3.05 s | No late round in four more runs, whose slowest took 1.3 to 2.6 s |
| 1 | Bug | Starvation: a [wiped gateway with 80,000 open rounds](bugs/snapshot-waited-for-open-rounds.md) was ready after 11.2 s instead of 10 | 15.3, 9.7 and 14.9 s beside other scripts. With less load 7.9 and 8.1 s, alternating with 8.3 and 7.8 s at the commit of its fix |
| 1 | Bug | Random bad sectors: a keyper that had just started failed one health check, between two that it passed | Passes unchanged |
| 3 | Harness error | Probably starvation: a backfill took over 20 s, a stream printed nothing between power cuts, and a roster change that had to stay uncommitted was committed | Pass unchanged, in one to four runs each |
| 4 | Three harness errors, one bug | The runner's faults: three need 6 cores, and one a temporary directory that another user can read | Pass unchanged |
| 5 | Harness error | A cursor with a pipe is refused | Pass with `--reader-is-final`. A named pipe stays refused |
| 5 | Harness error | An archiver needs the scope `write-archive`, and a reader `--accept-incomplete` | Pass with those. A reader's credential cannot sign a file |
| 2 | Harness error | They need a rolling upgrade from c8ecc101 | Pass with an upgrade through a511500d. The early proposal of proof version 2 is refused |
| 1 | Harness error | At most 100 auctions that can be halted have one latest round | Passes with the other 7,900 refused |
| 4 | Harness error | The trigger has changed: an archiver takes no `flock`, and writes no file while its store is missing; a command needs a threshold before it is proposed; an overloaded gateway's mixed response came only after a second delayed copy | Pass with that step adapted |

The nine Go tests of the review of a511500d pass, five of them after an update to today's internal interfaces. The two harnesses for random faults did not run.

Two later passes repeated the scripts of the areas that had changed meanwhile, with the adapted steps.

- At f8b18c2a, 88 of 91 passed. One failure is the wiped gateway's 14.9 s above. In one, no halt succeeded within 20 s behind the script's proxies, while the anchors needed a margin of 6 s; it passed again.
  In one, an archiver's standby did not report within 20 s. Its output was not kept, and the cause is unknown. That script then passed twice, and 477 further starts of a standby had no failure.
- At 22b8b5d9, 39 of 40 passed. **One failure is open:** three followers had full disks for over a minute, and one was not ready 60 s after its space was freed.
  That happened in 5 of 11 completed runs there and 1 of 8 at f8b18c2a, the later ones with a wait of 25 or 35 s. In the four that I inspected, the script's disks of 16 MiB were full again.
  In one that I listed, a segment of the Raft log and its preallocated spare took 14 MiB. So those disks are probably too small. Neither larger ones nor a511500d were tried.

One diagnosis is poor. A market that has stayed at data format 4, because a gateway was down during two upgrades, [refuses a session's bids](bugs/old-peers-weakened-promises.md).
`bid stream` then retried until its round was due, and in 8 of 8 calls named only the stopped gateway's refused connection. `status` showed the market as `ok`. This is not fixed.

### The earlier sweep

Each of 124 model-written scripts starts real processes and injects the trigger of one earlier bug. 100 passed at once, on 3 or 4 shared cores.

| Count | First result | Cause | Then |
|---|---|---|---|
| 1 | Bug | The stall above, in two runs of two | Passes with its fix |
| 1 | Bug | The known [lossy leader](bugs/leader-with-lossy-links.md) | 64 of 126 rounds were late during the steal. Afterwards 1 of 125, at 3.01 s |
| 2 | Bug | Starvation: a slow uplink, and lookups of inclusions beside a large round | Pass unchanged |
| 5 | Harness error | Starvation | Pass unchanged, one of them at the third attempt |
| 6 | Harness error | They damage or read a round's own file, and rounds are now in packs | Pass with the round's chunks located in its pack |
| 3 | Harness error | A cursor with a TCP socket is refused; an export is not overwritten; one trader's bids share an encapsulation, and so reach no opener | Pass with that step adapted |
| 4 | Harness error | The precondition is gone. Two lacked it at c8ecc101; one needs a receipt while all keypers are down; one a rolling upgrade from c75aba3 | No verdict |
| 1 | Harness error | A leader's full disk: the load did not end within 400 s during the steal | Not repeated |
| 1 | Harness error | Random bad sectors at a period of 50 ms, behind FUSE | No verdict on 2 cores. One repetition did not start. The other reported a bug: a keyper was behind in one iteration, while five other devnets started there |

## Fuzzing

The 30 targets that are new or have moved ran for a minute each with one worker, which gave 6,500 to 670,000 inputs. None failed.

These new parsers, all of local files, had no target that calls them directly, and now have one each: `quorum.parseEntry`, `anchorstore.decodeRecords` and `parseSegment`, `recovery.ParseEntryID`,
`cli.parseCursor`, and the archive's `decodeEntries`.

## A fresh clone on 2 cores

`make demo` passed. `make dist` passed at ad84754d, on more cores, and so did the demo of the amd64 archive outside the checkout.

`make test` failed twice in `deploy/operationstest`, and so never reached most Go packages. The first run exceeded Go's timeout of 10 minutes.
In both, `TestEveryNodeIsReplacedAndRestartedUnderLoad` had bids refused as beyond the schedule. Its epochs last only 2 s. Both failures were during the steal.

## The migration test's window

`TestPowerLossDuringTheMigrationFromFormat1` relied on a sync delay to kill the gateways before they had copied the last round. With a pause of 40 s before the kill, it failed.
Writes to `history/` now block at half of the payload bytes, and it passes with that pause.

The first form still waited for the second round's segment, and hung in 3 of about 25 runs. Buffered rounds are written in any order, so that round could be behind the blocked write.
It now waits for any round after the first, and passed 10 runs of 10, five at a time on 2 cores.
