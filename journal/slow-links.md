# Slow and lossy links

## Problem

The figures between regions had been taken with packets of 60,000 bytes. With an MTU of 1,500 and 0.1% loss, one CUBIC connection carries about
0.7 MB/s and `peak` needs 3.6. c75aba3 then collapsed: statuses queued behind bids, so running leaders were taken for dead; followers requested a
copy of each late command every 250 ms; and the fixed 8 MiB limit at admission was freed by a timeout while its bytes were still queued.
[The design page](../docs/design/slow-links.md) has the result.

## Setup

Two equal sets of virtual machines, each in four sites 80 ms apart with an MTU of 1,500: five 8-core gateways, two of them beside the 8-core client,
and five 2-core machines with one registry node and one keyper each. So these runs have **five keypers, not 64**. Tunnels use the machines' own cores,
and processors differ between machines. Clocks were kept aligned with the client's. The load is that of `peak`, from idleness, without openers unless
stated. Each row is one run, not the three alternating ones that a firm comparison needs. Times are ms. With fewer than 100 rounds the p99 is the
maximum. About 0.6% of the bids always lose the race with their cutoff.

| Step | Change |
|---|---|
| 1 | BBR for bids, control messages on the live lane, one requested copy, the window (3f4a4f6) |
| 2 | BBR restarts every 5 s |
| 3 | The SDK stays in its region and hedges its first requests one at a time; batches are prepared at the rate of the last commit |
| 4 | Shedding outlasts an empty queue and waits 100 ms instead of 200; the network's queue is kept out of the target |
| 5 | The SDK compares a gateway with the usual latency (fe12047) |
| 6 | The changes of [overload.md](overload.md), and the exchange's client of that time |

## Every run

| Links | Step | Load | Acknowledged | Refused | Acknowledgement p50/p99 | Refusal p99 | Open p99 | Anchored |
|---|---|---|---|---|---|---|---|---|
| 0.1% loss | c75aba3 | 60 s | 6.8%, and 45% unknown | 32% | | | 36,615 | 2 of 70 |
| | 1 | 60 s | 98.6% | 0.37% | 176/1,101 | 1,114 | 276 | 70 of 70 |
| | 1 | 60 s | 99.1% | 0.21% | 171/727 | 825 | 261 | 70 of 70 |
| | 2 | 60 s | 99.1% | 0.17% | 178/665 | 792 | 182 | 70 of 70 |
| | 2 | 60 s | 98.7% | 0.20% | 175/1,119 | 1,163 | 192 | 70 of 70 |
| | 5 | 310 s | 99.3% | 0.04% | 175/272; after 10 s, 175/215 | 1,287 | 215 | 319 of 320 |
| | 6, and the client reserves cores | 310 s | 99.4% | 0 | 173/200 | | 195 | 320 of 320 |
| | The same, three openers | 190 s | 99.4% | 0 | 173/212 | | 159 | 199 of 200 |
| 1% loss, margin 400 ms | 2 | 60 s | 98.8% | 0.35% | 226/933 | 1,215 | 222 | 70 of 70 |
| | 6 | 310 s | 99.2% | 0.14% | 218/316 | 1,377 | 216 | 320 of 320 |
| 5% loss, margin 400 ms | 2 | 40 s | 68% | 25% | 355/3,337* | 1,660 | 228 | 50 of 50 |
| 5% loss | 3 | 40 s | 87% | 9.0%, all in the first 7 s | 321/1,303* | 1,605 | 547 | 19 of 50 |
| | 6 | 70 s | 91% | 6.9%, all in the first 10 s | 322/633* | 1,127 | 223 | 20 of 80 |
| 0.1% loss, 15 Mbit/s from the client's site to each other | 2 | 40 s | 38% | 41% | 756/12,910* | 2,578 | 1,680 | 35 of 50 |
| | 3 | 40 s | 42% | 41% | 1,048/2,054* | 1,847 | 186 | 24 of 50 |
| | 4 | 40 s | 45% | 48% | 632/1,190* | 998 | 161 | 23 of 50 |
| | 6 | 70 s | 45% | 49% | 669/1,342* | 1,015 | 201 | 35 of 80 |
| | 6 on the client and its two gateways, c75aba3 elsewhere; two more were upgraded late in the run | 55 s | 46% | 48% | 688/1,315* | 1,132 | 194 | 22 of 60 |
| 0.1% loss, hosts without BBR | 4 | 40 s | 36% | 60% | 534/1,939* | 1,119 | 537 | 19 of 50 |

\* Of the acknowledged bids only.

None of these runs of the new code had an unknown outcome or a violation. 15 Mbit/s carry about 49% of the load, so 45% is 92% of it. What CUBIC could carry
was not measured apart. Most runs had one new term. Where the logs were read, that was the hand-over to the client's region in the first
seconds. The two runs without any refusal had none.

- **`burst-before-cutoff`** (step 5): 9,658 of the 20,000 bids were acknowledged and the others refused. All 155 rounds were anchored, and the slowest
  opened after 190 ms. It reported nine `wrong_refusal`, from the scenario's last bids, which aimed at a round beyond the schedule. The burst now ends 10 ms earlier.
- **Regions cut off**, with eight registry nodes (step 6): no anchor was lost while either of two remote regions was away for 10 s. Cutting the leader's
  region off from its peers for 15 s cost four anchors, and the slowest round opened after 609 ms. After it returned, acknowledgements took up to 3 s for
  several seconds. The returning gateways had counted as current for their first second; that was changed, and not run again.

## What the runs showed

- **BBR's estimate can stick far below the load.** One socket had 525 KB unsent and an estimate of 1.2 Mbit/s. After its start-up phase BBR gains a quarter
  in eight round trips. Changing the algorithm and back returns it to that phase and keeps the congestion window. The open maximum fell from 261 and 276 to
  182 and 192, but stalls of the client were found later that also explain outliers, so the gain is not firm. The price is a more aggressive flow, which only
  the admission window bounds.
- **The SDK filled the slow link itself.** Under overload the near gateways looked no faster than the far ones, so it sent bids across the link, outside any
  window. Choosing the region by the round trip alone took the capped open p99 from 1,680 to 186.
- **Shedding oscillated.** It emptied the queue, which began a new second of tolerance for bursts, and the SDK's 64 requests in flight left in clumps.
- **At 5% loss BBR carries the whole load,** but a follower's commit is then slower than the target. The window stays near its floor until the leader has moved.

## Wrong guesses

- **That the window may reopen at the cutoff.** In a test with fake time the burst overtook the close, which then took 332 ms. It now reopens once the close is applied.
- **That the bytes ahead of a proposal measure the rate.** Proposals overtake each other, which inflated the window. Only bytes seen to commit let it grow.
- **That a refusal may skip the catch-up after 500 ms.** A review by a model showed that a stored bid could be refused on resubmission, and its trader would seal
  the order again. The call now fails instead. This and the ID conflicts of shed bids were fixed after the runs above, and checked with the `slow-link` scenarios on one machine.
- **That leadership should stay put for 10 s after any refusal.** A cold start refuses a few bids, so acknowledgements took three round trips for 13 s instead of 4.

## Options not built

| Option | Why not |
|---|---|
| A base latency from the fastest recent commit | A gateway that starts late takes the others' queue for distance, and each then raises the target |
| A window that follows the slowest voter | One paused follower would stop all intake |
| A smaller allowance than 250 ms | At 5% loss a commit takes about 150 ms longer without any queue |

## A sudden drop

Bids that were proposed before any commit was late must still cross the link. On one heavily loaded machine, the slowest round after a drop to a tenth of the load:

| Scenario | Each late commit shrinks the window by its part of the bytes | By that part times its lateness (chosen) |
|---|---|---|
| `slow-links`, 80 ms apart | 2,587; 2,824; 2,642 | 1,716 |
| `slow-link-minority`, no distance | 1,349; 3,470 | 438 |

The first rule leaves about a tenth of the excess, which is enough for a second backlog. The second came after the runs on separate machines. In its one run, at a load
average of 90 on 32 cores, `slow-links` missed two bounds at half capacity: open p99 622 and refusal p99 1,207. The run before had 214 and 890.

Only the last of the first three runs held proposals back while one was overdue, so that rule gains nothing at 80 ms. It is meant for one site, which was not run without it.

## The balance of one group's links

Bytes that each of five gateways sent, over their mean, on one machine. One run of 14 s each, with 1,000 traders.

| Code | Bids/s | Gateways |
|---|---|---|
| c75aba3 | 30,000 | 0.06, 0.95, 1.24, 1.28, 1.47 |
| With step 5, and sealed bids fetched evenly | 30,000 | 0.85, 0.99, 1.00, 1.04, 1.11 |
| The same | 10,000 | 0.85, 0.90, 0.93, 0.96, 1.36 |

The old SDK left one gateway almost unused. A `minRelayedSize` that depends on the load was not built: it needs a flag in the forwarded proposal, and batches
pass its 16 KiB by themselves at the rates where balance matters.
