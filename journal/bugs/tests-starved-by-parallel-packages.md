# Tests failed because 32 packages ran at once

**Found by** a full CI run, and by a model that fixed the bid store.

**How it showed.** `TestFlippedBitsOnEveryReplica` failed once because a gateway shed one of 50 bids. In its log a DKG phase of four keypers took a second.
`TestGroupWithFullDisksRestartsAndRecoversByExpiry` failed likewise in 13 of 20 runs when five copies shared four cores.

**Cause.** `go test` runs as many packages as there are cores, and many of these start several devnets of a dozen processes. Commits then took up to 3.7 s
in the second test, and the refusals were correct. The search also found two real bugs, a window that never grew for large bids and an exit at a start on a full disk.
Fixing them did not end the failures.

**Fix.** `make test` runs six packages at once on 32 cores, and two on 2 cores as before. No test changed. Other load on the machine can still fail these tests.

**A second search.** With five copies on four cores, 7 of 10 cases of the second test failed, each at the receipt of its 51 large bids. I suspected the threads of low priority, which can hold up Go's
garbage collector. Without that priority 6 of 10 failed, and the pauses were the same. A profile shows the load: 60% of the CPU time goes to the releases of 18 nodes in one process,
at ten rounds a second. Once a commit takes over 250 ms, the admission window stays at 32 KiB, as it must on a slow link. The request then needs a commit for each bid, and the rest is shed after 2 s.
The first test passed 6 of 6 beside that load. Both demand receipts at the first attempt, which no promise gives.

Two gateway tests with epochs of a second failed once in their set-up, in a run in which that package took twice its usual time: `storeBid` sealed to a round beyond the schedule.
It now starts again, as `devnettest.SubmitBid` does. One schedule was 9 s behind that round. The registry's fixed steps were suspected, but load is the likelier cause.
Beside 80 busy loops on 4 cores, a devnet's schedule was a median of 12 rounds ahead both at a8101f2 and with fixed steps, and at worst 1 and 3 rounds behind (one run each).
In the gateway tests beside 24 loops, 31 of 34 late assignments, by up to 2.6 s, were free to be long extensions. The other three were 0.2 s late at most. The 9 s did not recur.
That retry first had no limit, so it would have hidden a stalled schedule for two minutes. `storeBid` now fails once the schedule has stayed behind the due round for 5 s and ten answers.

**The two tests were then corrected,** because a true refusal is no failure. `devnettest.SubmitBurstBid` repeats a shed bid up to five times. The full-disk test runs its two cases in turn, and
repeats its set-up up to three times after a bid was shed or late. It now demands a receipt for all 51 bids, not only the last. With both tests on the same two cores of a loaded machine,
it failed in its one run before, and passed 2 of 2 after, with one repetition. The other passed 6 of 6 before and 9 of 9 after.
A second reader narrowed both changes. The retry was in `SubmitBid`, so tests of single bids also accepted an overload; only the two bursts of large bids now retry.
The repeated set-up accepted any rate limit, including a premature refusal for disk space; it now accepts only the gateway's load.

`recoverytest.TestRecoveryKeepsTheProofsThatOnlyAnOlderSurvivorHolds` failed in 4 of 25 runs with six copies on four cores. It passed `--ignore-unreachable` before the older survivor had connected,
which gives up that survivor's data. It now waits for the connection. The first guess was that a refused read hides a survivor's applied records, but the repair has copied those by then.

`TestGeneratorsShareOneScenarioAndOneReport` failed in 9 of 27 runs on two cores of a busy machine, with openings up to 5.2 s after their release. A wait per round, such as for an anchor, was suspected.
But the releases were late too, and the cores were full: its 13 nodes ran five rounds a second, and a failed run used 24 s of CPU in 13 s. The test is about the generators' report and has no fault,
so its period is now 500 ms, with the same load and assertions. It then passed 6 of 6 there.

## Parallel tests of one package

**How it showed.** On a machine that was also building, and whose host withheld CPU time, 17 tests of `internal/gateway` failed in one run, most at their timeout.

**Cause.** The package had grown to 54 parallel tests, and Go runs one per core. So one process held up to 32 devnets, which use CPU for as long as they exist.

| Tests at once | Slowest test, s | Package, s | CPU, s |
|---|---|---|---|
| 32 | 90 | 179 | 1,235 |
| 9 | 24 | 135 | 402 |

Each row is one run on 32 cores, of which other programs used about 40%.

**Fix.** `make test` runs nine tests of a package at once on 32 cores, and two on 2 cores as before. No test changed.

**A reproduction.** In the failed run the networks took about 100 s to start.
Each network needs over half a core at a fixed rate, so one that gets less never catches up. Beside 12 busy loops on four cores,
none of eight tests passed when all ran at once, and all passed in 30 s when two did.

`TestStatusNamesTheRecoveryFromADiskThatPredatesTwoReplacements` failed once under load, and a change of the survey was suspected. It read the advice from one status and `NeedsRecovery` from the next.
A pause of the process for 1.2 s withdrew both in 6 of 8 trials, because the peers had been silent; without a pause, in none of 8. That test and its sibling now require both in the same status.

On two cores, `TestRecoveryFetchesAllRevocationsOverASlowLink` had made 80,000 of its 100,000 revocations at its timeout, beside another devnet and another package.
Alone there it takes 16 s. It and its sibling no longer run in parallel with other tests.

## The upgrade tests, and a repetition of the others

`TestRollingUpgrade` and the tests named `TestLateEnrolment…` had failed on an overloaded machine. Those logs were not kept, so a model starved the tests itself.

| Test | Condition | Result |
|---|---|---|
| `TestRollingUpgrade` | Two cores | 2 of 2 passed |
| | One core | Failed with 99 violations. Releases took up to 5.2 s, and rounds were overdue before the first node was upgraded |
| `TestLateEnrolment…`, two at once | Two cores | 8 of 8 passed |
| | 0.6 cores, with pauses | No test finished in 98 s. The releases of two networks took 60% of the CPU time, and the gateways kept losing their leader |
| `TestGroupWithFullDisksRestartsAndRecoversByExpiry` | Five copies on four cores | 5 of 5 passed, and none repeated its set-up |
| | Nine copies | None finished in 70 s. Five repeated their set-up after a bid was shed or late, so that repetition stays |
| `TestFlippedBitsOnEveryReplica` without its retry of shed bids | Beside gateway tests, on two or four cores | 10 of 10 passed. The retry stays, because the tests of earlier versions share it and were not tried without it |
| `TestGeneratorsShareOneScenarioAndOneReport` at 200 ms | Two cores | 24 of 24 passed, so it has that period again |
| `TestHistoryUnderRandomFaults` | 150 seeds | All passed |

**Wrong guess.** The 40 callers of one enrolment test repeat a refused call every 10 ms, which looked like the load that kept the gateways unavailable. With a backoff it stalled in the same way.

**Fix.** `make test-upgrade` started about 20 networks at once, beside seven with damaged data, which is little more than a core for each on 32 cores. It now runs one of the former for every four cores,
like the other tests with deadlines. A network with ten rounds a second still never catches up on a third of a core.
