# One bid per request, beyond capacity

## Problem

With one bid per request, a short burst beyond a gateway's capacity made bids too late for seconds after it had ended.

The runs below have one gateway on cores of its own, four keypers, a period of 100 ms, a margin of 50 and no openings. An open-loop generator writes HTTP/2 frames without TLS,
for 10,000 uneven traders on 2,000 connections per 1 core and 4,000 per 4. Each bid has a fresh point and 100 to 500 ms until its cutoff. Every 16th receipt was verified.
"Shared" is a Xeon whose speed drifted by 40% with other work, and "idle" an EPYC that ran nothing else.

## Where the queue stood

Not in admission's queue. Go reads every readable socket and starts a handler for each request, and its scheduler has no priorities.
So each probe, commit and confirmation waited behind all of them, and an admitted bid needs several of those in a row. It was checked, and then late.

A hopeless bid still cost 170 to 250 µs, against about 330 for a stored one. Its cost rose with the backlog: thousands of waiting handlers each took a new stack, which grew twice, and
the collector scanned them. Stack growth was 18 to 20% of the profile, and collection 13 to 20%. The backlog had to be paid at that price before any later bid was read.

## The limit

| Per request, one shared core | µs |
|---|---|
| Reading and answering HTTP/2 frames in the connection's goroutine, with no handler | 25 |
| `net/http` with an empty handler | 72 |
| A signature in a batch of 8, a point, and a receipt's signature | 37 + 36 to 43 + 27 to 50 |
| So a stored bid, without the log | About 140, or 190 with `net/http` |
| Measured at 1,400 bids/s, with the log and the fixed cost of ten rounds a second | 390 |

If a refusal costs r, a stored bid a, and λ requests arrive per core and second, at most (1 − λr) / (a − r) bids are stored without a growing backlog.
With r near 40% of a, that is zero at 2.5 times the capacity. Beyond it, each bid that is stored in the burst lengthens the time after it.
**So full goodput in a burst and a timely first round after it exclude each other, unless r falls to about 25 µs.**

## Changes

Each row adds to those above it. One shared core, one second of 10,000 requests/s between 1,500 a second; one run each, so only the large steps count.

| | Acknowledged of 17,500 | Peak memory, MB | Stack growth, collection |
|---|---|---|---|
| Unchanged | 4,272 | 497 | 18%, 13% |
| Shed requests share their read of the log, and the waiting handler's frames are smaller | 5,531 | 426 | 16%, 13% |
| The stack grows to 8 KiB at the handler's start. A wrong guess: it needs 16 | 4,785 | 425 | 11%, 22% |
| Connections read in turns, and yield to the work in progress. Late bids are shed while they wait | 7,204 | 284 | 13%, 5% |
| The stack grows to 16 KiB | 7,007 | 329 | 4%, 4% |

Then a batch also shed the bids whose cutoff falls within the last batch's time for checks and probe. Of the bids checked in an overload, 80 to 100% were then proposed, against 50 to 95% before.

The turns need to know when the process has caught up. Timers and `runtime.Gosched` do not tell, because the scheduler serves both before it polls the network.
A byte through a pipe does: it comes back behind every earlier network event.

All of these together, with turns of 8 KiB in the order of arrival, on the idle machine, three alternating runs:

| | Acknowledged, before | After | In the second half-second after the burst, before | After | Memory in MB, before | After |
|---|---|---|---|---|---|---|
| 1 core, 6,000/s for 2 s between 1,500/s; 18,000 bids | 1,709, 3,984, 5,206 | 6,208, 6,412, 7,580 | 0, 9, 2% | 60, 42, 39% | 423 to 626 | 271 to 287 |
| 1 core, 12,000/s for 1 s; 19,500 bids | 1,641, 2,613, 2,159 | 5,468, 6,780, 6,555 | 0, 1, 0% | 0, 21, 28% | 592 to 795 | 254 to 334 |
| 4 cores, 30,000/s for 2 s between 6,000/s; 84,000 bids | 7,075, 8,699, 8,190 | 29,179, 33,122, 31,717 | 0, 0, 0% | 62, 61, 60% | 2,077 to 2,318 | 511 to 521 |

With 4 cores, about 4,500 bids a second were stored throughout the burst, half of the capacity, against none after its first half-second. All bids were timely again 2 to 2.5 s after it; before, that took longer than the run's 3 s.
After a burst of about twice the capacity, on the shared core, old and new both needed 0.5 to 1.5 s, and the new code was not the faster.

**Below capacity nothing was gained.** 1 core at 2,000/s took 412 to 435 µs a request before and 416 to 434 after, and 4 cores at 8,000/s took 372 to 418 and 409 to 429. Those loads use 75 to 85% of the cores.
Their median receipts took 19, 19 and 62 ms before, and 23, 28 and 30 after, so the turns may cost a few ms there. With AVX2 at 1,000/s on the shared core, both took 630 to 656 µs.
The profile is flat: points 11%, signatures 10%, receipts 7%, system calls 10%, the scheduler 7%, allocation 7%, and the round's release 6%.

The size of a turn and the fairness between addresses came from [floods of lookups](bugs/lookup-flood-delays-openings.md). In bursts on the shared core, turns of 256 bytes, 2 KiB and 8 KiB were within the noise.

## Not kept, or not built

| | Why |
|---|---|
| Limit the checks as soon as input waits 100 ms, without waiting for the headroom | 7,836, 5,123 and 8,667 acknowledged against 7,135, 7,639 and 6,612: noise |
| Refuse timely bids by their wait for a turn | A flood could then have every trader's bids refused |
| Read the newest connection first | It keeps the goodput, but the others get no answer, and their later bids are behind their hopeless ones |
| An HTTP/2 server without a goroutine per request, and admission by callbacks | The only way to r = 25 µs. It would replace the library's flow control and defences on a public listener, and bypass Connect and the request limits |
| One inversion for a batch of receipts, or a buffer for reads | About 3% and 2% of the profile |

`venue-traders` at three quarters of its load on one 32-core machine measured only its generator, whose median lag was 0.7 to 4 s with both versions.
On separate machines with three generators, one run each, 190,000 of its 1.2 million bids were too late before, and 303,000 with the turns of 8 KiB. Two generators had about one idle core of eight in both, and
the p99 of their lag was 98 and 1,066 ms. Every gateway had 2.5 to 4.6 idle cores, and its memory was flat. That points to the generators, but does not show it, so [those late bids](fifth-version-on-separate-machines.md#the-venue-on-zen-3) remain open.

The busiest trader sends about 2,800 requests/s on one connection there. On two shared cores, one connection at 3,000/s had all acknowledged with the turns, and 99 to 100% without. At 6,000/s it had 94 and 36%, against 16 and 11%,
but the generator lagged by 170 ms or more in all but the first of those. The SDK's retries and hedges were not measured or changed.

Tests: `rawtcp.TestRequestOvertakesTheInputOfBusyConnections`, `admission.TestDelayedInputShedsOnlyTheBidsThatMissTheirCutoff`, `admission.TestShedRequestsThatShareAReadGetTheirOwnVerdicts`.
