# Sudden drops, slow leaders and prompt refusals

Times are ms. Each figure is one run. "Regions" are virtual machines in four sites 80 ms apart, with an MTU of 1,500 and 0.1% loss:
five 4-core gateways, two of them beside the client, eight registry nodes and **five keypers**. The load is that of `peak`.

## Problem

`slow-links` [broke promise 8](second-upgrade-check.md#the-late-opening-in-slow-links) after its drop to 360 KB/s. A trace of every message showed why:

- The leader queued 1.1 MB for each follower within a second, which is 3 s of the link. No follower requested a copy.
- Commands below 16 KiB travelled in the leader's appends, whoever had proposed them. Under a full window nearly all are that small.
- Half of those bytes were queued after the followers had stopped proposing. Their earlier proposals were still arriving,
  and the leader's own window admitted more, because its limit is a multiple of a latency that was rising.

## Changes

1. The leader holds commands outside the log from the first overdue entry on, and closes overtake them.
2. After a commit of more than 75 ms, a follower relays small commands too. Changes 1 and 2 were measured only together.
3. The commands that the leader's own links carry get a shorter queue than relayed ones.

| On one machine | Before | 1 and 2, one queue | 1 to 3 |
|---|---|---|---|
| `slow-links`, slowest round after the drop | 1,550; 2,387 | 293; 378 | 233; 297 |
| Acknowledged in that phase | 11%; 11% | 26%; 22% | 21%; 22% |
| `slow-link-minority`, acknowledged while the leader is slow | 12%; 14% | 44%; 79% | 98.5% |

In each pair, the first run had 8 cores and the second a busy machine with 32. On 8 cores, which the scenario saturates, the open p99 of its first phase
missed its 600 in every run: 710 before, and 1,341 and 1,173 after, with more bids in the large rounds. The last run on 32 cores met every expectation.
In fake time, with the leader proposing everything, a close 500 ms after a tenfold drop takes 1,290.

**What remains.** The log holds the load of about 0.16 s before anything is overdue, and a command is never split. With links of a fiftieth of the load,
174 KB entered the log at once and a round opened after 2,113. Five links of 360 KB/s acknowledge only about half of their sum,
because a follower's bids wait in its own queue and then in the leader's. `slow-links-saturated` has those links: refusal p99 957 and 893 from 3 s after the drop.

| Option not built | Why not |
|---|---|
| A slow leader hands over | It cannot tell its own slow link from everybody's without trying, and the load now bypasses it |
| Append a command only once a majority holds it | That removes the remaining bound, but adds a round trip to every acknowledgement |

## Refusals

A refusal is answered with the admitted bids of its request. During an overload a batch now waits for the window only until 400 ms after its arrival.

| Regions | Load | Acknowledged | Refusal p99; from 10 s on | Open p99 | New terms |
|---|---|---|---|---|---|
| 15 Mbit/s, or 49% of the load; changes 1 and 2 | 30 s | 40% | 1,267 | 248 | 1 |
| The same, final code | 150 s | 44% | 877; 851 | 168 | 0 |
| The same with 300 ms (not chosen) | 31 s | 43% | 1,192; 834 | 228 | 1 |
| 5% loss | 45 s | 96% | 1,387 | 232 | 0 |
| No BBR, with 300 ms | 60 s | 42% | 818; 755 | 181 | 1 |

- The first second of an overload still takes longer, because the queue treats it as a burst. At 5% loss the refusals came from such short overloads.
- One CUBIC connection carried 0.73, 0.99 and 1.05 MB/s to the three sites. Two gateways send, so 42% is 83% of the mean capacity; from 10 to 31 s it was 72%.
  **One remote gateway had not caught up 60 s after that run**, which the check reports as `no_recovery`. It had 90 s later. Probably it depended on the leader's one connection.
- The leader changes that were traced were hand-overs. The benchmark's enrolments had moved the leader away from the traders, and the bids moved it back. Only bids count now.
  After a start the leader is in a random region, so one hand-over remains.

## Restarting BBR

| Regions | Never | Every 5 s |
|---|---|---|
| From 300 to 5,000 bids/s, acknowledgement p99 of the first 5 s | 250; 268 | 239; 233 |
| 20,000 bids after an idle minute: refused, acknowledgement p99 | 1,838; 1,041 | 0; 488 |
| 15 Mbit/s: acknowledged, refusal p99, from 10 s on | 46%; 782 | 42%; 1,022 |

The restart helps an empty link and harms a full one. It stays, and is skipped while the round trip is a quarter above its minimum: 44% and 851.

## `burst-before-cutoff`

Both runs in the table anchored all 155 rounds without a violation, and the slowest round opened after 196 and 230.
The generator had aimed a bid that missed the auction's cutoff at the next auction, a minute later and beyond a schedule of 25 s epochs.
That fits the earlier `wrong_refusal` reports, whose counts were not reproduced. `last_trigger` now keeps the burst in one round at any margin.
