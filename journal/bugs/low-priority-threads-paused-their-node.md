# Threads of low priority paused their whole node

Found by a model while it [traced a failing test](../replacement-test-under-starvation.md): on oversubscribed cores, keypers paused for up to 3.3 s, and `make test` failed on two cores.

## Cause

`priority.RunLow` raised its thread's niceness by 10, which gives it a tenth of another thread's time. That thread holds one of the Go runtime's processors, and at times its locks,
and each garbage collection waits for it. So its wait for a core became the wait of the whole process. An unprivileged process cannot lower the niceness again, so no watchdog could end the inversion.

## Fix

The thread keeps its niceness, and so its share of a busy core. It uses `SCHED_BATCH`, so it preempts nobody when it wakes, and a time slice of 4 ms.
That is longer than the default, so from Linux 6.12 on any woken thread preempts it. The pauses around triggers and the gateways' limit of starved threads stay.

A process with two hashing threads on one core overslept 5 ms by this much, in one run of 4 s each, in ms:

| The two threads | p90 | p99 | Maximum |
|---|---|---|---|
| Niceness +10 | 2.9 | 16.1 | 65 |
| Normal priority | 3.2 | 11.0 | 28 |
| `SCHED_BATCH` | 3.0 | 7.0 | 15 |
| **`SCHED_BATCH` and 4 ms** | 2.0 | 5.3 | 7 |

With 16 busy processes on that core, the same program showed no long pause under any policy, and niceness had the lowest maximum, 26 against 64 to 75 ms. We did not find out why.

`TestEveryNodeIsReplacedAndRestartedUnderLoad` ran in two copies at once on two cores, three times each and alternately. Both versions passed all six, so the failure itself was not reproduced.
It took 46 to 115 s with niceness, and 37 to 46 s without.

## Cost

Background work now gets a full share of a core that other threads keep busy. Three alternating runs of `mass-restart` on 32 cores do not separate that from the noise:
the restart's p99 was 93, 88 and 96 ms with niceness, and 71, 99 and 159 ms without. The worst rounds came 100 to 400 ms after the restart, before the keypers' first shares.
The backlog of `quorum-outage-extensions` was released after a median of 2.3 s in nine runs with niceness and in nine without. But the slowest took 2.7 s with it, and two took 3.05 and 3.14 s without, on a contended host.
[Later runs](refusals-beside-a-backlog.md#profiled) do show a cost: `quorum-outage-extensions` refused about 900 bids with niceness, and about 10,000 without.
Before Linux 6.12 the kernel ignores the time slice; that was not measured.

## Test

`priority.TestLowPriorityThreadIsNotStarvedByABusyThread` failed before, with 33 ms of CPU time beside the other thread's 300.
