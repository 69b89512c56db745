# The replacement test fails on starved cores

**Problem.** `operationstest.TestEveryNodeIsReplacedAndRestartedUnderLoad` failed twice on two cores of which the host withheld up to half: `bid submit --round +6` was refused as beyond the schedule.

**The margin.** The test has 250 ms rounds and 2 s epochs. A punctual DKG adds its epoch while 12 rounds are left. After a late one the leader extends the schedule by single rounds while 9 are left,
so an extension has about 750 ms to be committed, signed and confirmed. With hourly epochs the same margin is most of an hour.

**Measurement.** Each node logged every 50 ms sleep that took over 300 ms, which shows a pause of its whole process, and the registry logged each assignment. All runs shared the same two cores; the later ones also met other load and steal time.

| Copies of the test at once | Result | Keyper pauses over 1 s | Longest keyper pause |
|---|---|---|---|
| 1 | 6 of 6 passed, in 35 to 57 s | Not counted | Not counted |
| 2, with 13% steal time | Both failed | 140 | 3.2 s |
| 2, started at niceness 19, where `priority.RunLow` changes nothing | One failed | 0 | 0.6 s |
| 3, stopped after two minutes | All failed | 163 | 3.3 s |

In the interval that we read of a failing run, the leader kept proposing extensions, but a commit took up to 1 s instead of 10 ms, and signing and confirming took as long again. The failures occurred before the first registry node was replaced too.

**Wrong guess.** The first failure came just before a change of the registry's leader, so we suspected the 5 s timeout of a proposal, or a new leader that had not yet joined the clocks. The instrumented runs showed neither.

**The pauses.** On oversubscribed cores a thread of low priority can pause its whole process for seconds, as the second and third rows show. Keypers run the most such work.
The likely cause is that the Go runtime waits for that thread, for a collection or for one of its two processors; we did not trace it. The previous release lowers the same kinds of work, and was not measured.
Nothing was changed: the low priority protects live rounds, and the test also fails without it when it gets one core's worth of CPU.
The pauses were [fixed later](bugs/low-priority-threads-paused-their-node.md).
