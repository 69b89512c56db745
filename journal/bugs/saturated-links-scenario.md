# `slow-links-saturated` had limits that were fitted to a run

Found by a model that compared the tests with the journal. The scenario's author had dropped a phase and started a window 3 s after the drop, after it had failed.
The strict form was never committed, so another model derived one from the promises before running anything.

| Limit | From |
|---|---|
| A second phase, with links of a twentieth of the load | The largest sudden drop that promise 8 names. The checker holds every round to that promise |
| No election; some bids are stored in that phase; no refusal from 3 s after it | A slow link costs refusals, not elections or a growing backlog |
| Every answer within 3.4 s, from the moment of each drop | 3 s for the bids ahead of a close, and 400 ms at the admission window. This is a reading of "no growing backlog": no promise gives an answer a deadline, and a leader may hold bids outside the log |

The earlier limits are speed targets, and are unchanged.

**At first the scenario passed one of three runs** on an idle machine with 32 cores, at commit 7058a5a. The other two each missed one limit, which the runs' output did not keep.
In a fourth run, at 11cfd47, the slowest acknowledgement took 4.5 s, against the limit of 3.4 s. None had a violation. The first runs had only four cores:

- At full size the generator ran 8.6 s behind its schedule, so the run says nothing about the limits. It had no violation.
- With a quarter of the load and of each link's rate, the generator kept up and recorded no pause of its own. The first phase's slowest answer took 1.4 s, and its refusal p99 was 1,088 ms.
  After the drop to a twentieth, 45 KB/s, **one round opened 3.7 s after its release, which violates promise 8,** and the slowest acknowledgement took 7.7 s. That was one run.

No limit was changed after these runs. The first guess was the admission window's floor of 32 KiB per gateway. It was wrong: each gateway has its own links.

## Causes

A trace of every proposal, with the scenario's bytes in a quarter as many bids, showed four.

| Cause | Fix |
|---|---|
| Commits of 5 ms had proven windows of over 2 MB. The first slow commits were still below the target latency, so the window stayed, and what had waited left at once | An overdue commit cuts the window to what the recent load needs within the target latency |
| The usual latency fell only while the log was busy. Seconds after a slow phase nothing was overdue for 500 ms, and one gateway proposed 1.2 MB after the next drop | It falls with the elapsed time |
| A part was cut before its wait for the window, and an empty window accepts any size. One command had 600 KB | It is cut again after the wait |
| The Go SDK cancelled a request's first copy when its hedge was shed. The outcome was then open, so it repeated the bid until a gateway admitted it. One such bid took 5 s while no commit took over 0.6 s | A shed answer waits up to 2 s for the other copies, and their verdicts are merged |

## Results

Five cores of a busy machine, one run each. Times are ms.

| Load | Slowest acknowledgement before | After | Slowest opening before | After |
|---|---|---|---|---|
| The scenario | 5,637, with the generator 4 s behind | 2,675 | 2,840 | not kept |
| Its bytes in a quarter as many bids, three drops | 6,795 | 2,801 | 957 | 357 |
| A quarter of its bytes and rates, three drops | 5,888, with the first and third fix | 2,937 | 1,881 | 660 |

The scenario then missed only its speed target for the openings, with 791 against 600. With its bytes in half as many bids, it met every limit.

**Those figures are of a version that cut the window to the overdue commit's own estimate, which was too deep.** In the first phase of `slow-links`, with half as many bids of the same bytes, it refused
3 and 6% of the bids, against 0 and 0.6% before. The final version refuses 0.8 and 1.3%, in the first seconds. It also ends a batch's wait for the window after 1.2 s if the gateway sheds by then.

| Final version | Slowest acknowledgement | Other limits |
|---|---|---|
| The scenario, starved of CPU (33 pauses of the generator) | 3,009 | Both speed targets for latency missed, no violation |
| Its bytes in half as many bids | 3,105 | All met |
| Its bytes in a quarter as many bids, three drops | 3,299 | Slowest opening 461 |
| A quarter of its bytes and rates, three drops | 2,449 | Slowest opening 554 |

So the margin to 3,400 is small. In `slow-links`, the p99 of the few refusals was 1,151 and 1,234 against a target of 1,000; before, one run had none and one had 1,054.
Neither scenario has run on an idle machine with enough cores since.

**Cost.** After one overdue commit the window must grow again before it takes a burst. If a gateway falls silent while another sheds part of the hedge, that hedge's receipts come 2 s later.
The TypeScript SDK still repeats such a bid.

**Tests.** `admission.TestSuddenDropWithinASiteLeavesNoLongBacklog`, `TestPartThatHasWaitedFitsTheShrunkWindow`, `TestOverdueCommitLeavesTheWindowThatTheLoadNeeds`, `TestOverloadShortensAWaitThatHasBegun`, `client.TestOverloadedHedgeWaitsForTheFirstCopy`. The second fix has no test of its own.
