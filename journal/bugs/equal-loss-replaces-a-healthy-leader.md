# Equal packet loss on all links replaces a healthy leader

This bug is open. It is a regression of the [replacement of a leader with lossy links](leader-with-lossy-links.md).

**Found by** a model that tested the changes since the release. With 10 to 20% loss on all gateway links, the followers reported the leader's
links and elected another, one to three times in 100 s. The build before the change had no election in 200 s at 12%. No bid was lost.

**Cause.** A follower compares the leader's link with its other links over about two seconds, or eight statuses. Under random loss the other
links' mean is often near 0 by chance, and then no factor is large enough. `TestLinksThatAreLossyForEverybodyCauseNoElection` misses that,
because it delays all links at the same moments.

**A failed attempt.** The comparison also used the peak of the majority's mean, which decayed with a time constant of ten seconds. A voter reset
that peak while it led or a majority reported it. In a simulation of three and five voters, two hours each at 10, 12 and 20% loss, no majority
reported the leader after the first ten seconds. But the attempt delayed the replacement of a leader that alone loses packets.
All runs shared three cores of a busy machine:

| | Without the attempt | With it |
|---|---|---|
| Terms used at 12% on all links, three gateways, 200 s | 1 | 0 |
| The same with five gateways, 150 s | 2 | 0 |
| The same at 20%, three gateways, 150 s | not run | 4 |
| Late rounds at 22% on the leader's links | not measured again | 0 of 125, then 2 of 126 (4.4 s) |
| Time until that leader is replaced | median 3.8 s in two runs | median 5.6 s in two runs |

The runs of the last row were simultaneous and overloaded, and ended with too few readable records to judge their lateness. The peak probably
also recalls a follower's own pauses and its links to earlier leaders; that was not checked.

None of these runs with equal loss logged a report of the leader's links, with or without the attempt. So they do not show that it helps
real nodes, and such loss also causes elections by other means.

**Test.** `election.TestEqualRandomLossDoesNotMakeAMajorityReportTheLeader` is an expected failure. It simulates two hours of retransmissions with a fixed seed.
