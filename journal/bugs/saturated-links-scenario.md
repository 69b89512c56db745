# `slow-links-saturated` had limits that were fitted to a run

Found by a model that compared the tests with the journal. The scenario's author had dropped a phase and started a window 3 s after the drop, after it had failed.
The strict form was never committed, so another model derived one from the promises before running anything.

| Limit | From |
|---|---|
| A second phase, with links of a twentieth of the load | The largest sudden drop that promise 8 names. The checker holds every round to that promise |
| No election; some bids are stored in that phase; no refusal from 3 s after it | A slow link costs refusals, not elections or a growing backlog |
| Every answer within 3.4 s, from the moment of each drop | 3 s for the bids ahead of a close, and 400 ms at the admission window. This is a reading of "no growing backlog": no promise gives an answer a deadline, and a leader may hold bids outside the log |

The earlier limits are speed targets, and are unchanged.

**The scenario passed one of three runs** on an idle machine with 32 cores, at commit 7058a5a. The other two each missed one limit, which the runs' output did not keep.
In a fourth run, at 11cfd47, the slowest acknowledgement took 4.5 s, against the limit of 3.4 s. None had a violation. The first runs had only four cores:

- At full size the generator ran 8.6 s behind its schedule, so the run says nothing about the limits. It had no violation.
- With a quarter of the load and of each link's rate, the generator kept up and recorded no pause of its own. The first phase's slowest answer took 1.4 s, and its refusal p99 was 1,088 ms.
  After the drop to a twentieth, 45 KB/s, **one round opened 3.7 s after its release, which violates promise 8,** and the slowest acknowledgement took 7.7 s. That was one run.

The likely cause, which was not verified: the admission window has a floor of 32 KiB per gateway, which does not shrink with the load. Five such windows take 3.6 s at 45 KB/s.
So "a twentieth" would hold only above some load. This belongs to the open bug of late rounds after a sudden drop. No limit was changed after these runs.
