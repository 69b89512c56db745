# The gateways' leader between regions: placement, failover and return

## Problem

In four regions, a70d850 acknowledged in 170 ms with the leader in the client's region and in 250 ms otherwise, and nothing moved the leader. A silent leader
delayed a round by about 900 ms. Rounds were slow again after it returned, and the cause was unknown.

## Setup

Separate virtual machines in four sites 80 ms apart: five 8-core gateways, five registry nodes and four keypers. The client shares a site with two gateways and
sends the load of `peak`. A run of 50 s pauses the leader five times, for 2.5 or 4.5 s, at 210, 130 and 80 ms before a trigger and 30 and 130 ms after one. The new
code has a cutoff margin of 200 ms; a70d850 has none. None of these runs had a violation. Times are in ms from the trigger.

| Code | Slowest round at a pause | Slowest ordinary round after a return | Acknowledgement p50 |
|---|---|---|---|
| a70d850 | 1,551 | 538 | 252 |
| Margin, placement, shorter timeout | 749 | 220 | 262 |
| + one probe at a time, heartbeats on the live lane, distance in the SDK | 471 | 198 | 250 |
| + no back-off after a failover, two runs | 468, 492 | 172, 180 | 177, 247 |

Without faults an ordinary round takes 130 to 175 ms, and one of 14,000 bids 200 to 260. The acknowledgement p50 was 172. Three cuts of one remote region each, none
with the leader, gave at most 155 ms in the four rounds after each return, and a p50 of 168.

## Timeout

It was 200 ms plus two round trips, and is now the larger of 200 ms and a heartbeat interval plus two round trips. An election needs a majority to time out together,
so the allowances need not add up. Followers now give up after 250 ms instead of 400. The margin hides 200 ms more: from the cutoff, the slowest round took 692 ms.

## The return

The logs showed followers suspecting the **new** leader 300 ms after the old one resumed. The resumed process answers all queued heartbeats at once. While Raft
probes a follower, each such answer makes it read and send another append of 1 MiB. `TestResumedReplicaGetsItsBacklogOnce` counted 40 copies after a pause of 2 s.
The resulting delays also raised the adaptive timeouts to 1.1 and 1.4 s, which slowed the next failover.

- The leader now ignores heartbeat responses while a large probe is in flight. The first version missed responses that arrived in one batch.
- Heartbeats and votes use the live lane. Before, all four followers suspected the leader when the load began, probably during TCP's slow start.
  A heartbeat counts only while statuses arrive too, so a dead connection for appends still causes an election.

The two were measured together. No false suspicion remained in the two runs whose logs were read.

## Placement

Each voter computes the mean latency that it would give, from round trips and proposal rates, and the leader hands over to one that is clearly better. The gateway
starts that just after a close. A transfer took 120 to 210 ms. From about 8 s after the leader was killed, the p50 was 169 in both runs. So was that of a70d850 in its one run, where the election happened to choose well.

Two wrong guesses:

- **Traffic does not depend on the leader.** It does. A remote leader answers as fast as a local follower, so the SDK split its bids between them and no voter looked
  better. The Go SDK now also times a status call and counts that distance twice. Older SDKs can still hold a leader in the wrong region.
- **30 s between transfers is harmless.** The replica that had handed over often won the next election, and then waited. A failover now clears the back-off.

## Not solved

The election ignores the traffic, and leadership took from 2.5 s to over 8 s to come back, probably because the SDK measures a gateway that has failed only every 5 s. With a
pause every 9 s, half of the bids can therefore still take 250 ms. Breaking ties between equal logs by a successor that the leader has named would avoid the detour. It was not built.

## Anchors while the leader's region is cut off

One such cut [cost four anchors](slow-links.md), which looked like a slow election. Its rounds show otherwise: the unanchored ones came 0, 6, 11 and 12 s after the cut.

On one machine, with gateways 80 ms apart, no packet loss and 1,000 bids/s, the leader and two of eight registry nodes were cut off ten times, each 100 ms later in the period:

| Margin | Cut for | Unanchored rounds | Most in one cut |
|---|---|---|---|
| 200 ms | 3 s | 9 | 2, once, while three other runs copied their disks |
| 200 ms | 5 s | 6 | 1 |
| 1 s | 5 s | 0 | 0 |

The timeout takes 250 ms, and up to 450 after a leader that returned within 4 s. The statuses, the pre-vote and the vote take 210 ms, against a floor of 200. The new leader's first entry
and the close take a round trip each. A shorter timeout would not outlast one retransmission, and a restarted replica's admission relies on the pre-vote. So no election fits into 200 ms,
and nothing was changed.

On separate machines, with five keypers and the load of `peak`, the leader's region was cut off for 15 s, once per margin. At 200 ms, 48 of 50 rounds were anchored: one was lost
at the cut and one 3 s later. At 1 s all 43 were. The later losses were not traced. With three gateways left a close needs both followers, so one lost packet ahead of it would explain
them, and so would a hand-over.
