# The load generator and the checker

**Problem.** The generator shares the machine with 74 nodes, its figures are the project's figures, and a promise that it cannot see broken is not checked.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When to seal | A second before the send time, in batches of 16 | At the send time: 0.4 ms and any queueing would count as acknowledgement latency. All before the run: the schedule of a 25 s epoch does not reach that far. `seal_ahead` still allows it for 50,000 bids/s, whose sealing needs 20 cores |
| Sleeping | `select(2)` for the last 2 ms | Go's timers wake up to 1 ms late on Linux, a third of the acknowledgement's median. `send_lag_ms` reports what remains: 0.2 ms at the median |
| Clients | The SDK for latencies; the bare API for queries, subscribers, late bids and proofs | The SDK alone: it verifies and fails over, so a node that returns a wrong key or denies a round would go unseen |
| Faults | A second binary that runs the same servers on another clock, file system and dialer | Switches in the product. libfaketime does not reach Go's vDSO calls. Network namespaces need root |
| Control of faults | A file beside the node's keys, read at start and on SIGWINCH | A socket: a fault must already be in force when a restarted node starts. SIGUSR1 kills a process that has not installed its handler yet |
| Checker's cryptography | Its own digests and gnark-crypto's plain pairing check | Package `proof`: a wrong digest would agree with itself |

**Uneven rounds make p99 the maximum.** `peak` has 64 rounds, so nearest-rank p99 is the slowest round, and every tenth round has
about 14,000 bids against 4,000. The headline is therefore the time of a 14,000-bid round, not of an average one.

**What clients cannot see.** Promises 1 and 5 concern messages between keypers. The checker covers promise 1 indirectly: a BLS share is unique, so
a second share for a round is invalid, and every node counts invalid shares. The simulation checks both directly.

**Outages are recorded as no longer than they were**: from after the kill until before the restart. The 3 s of promise 3 therefore
include the start of the 43rd keyper's process.

## Several processes

At 20,000 bids/s from two 8-core machines each generator used 6.1 to 6.7 cores, so one machine sends about 10,000 fresh bids a second; I had guessed 15,000.
Running the whole scenario twice, as before, opened every round twice and gave two reports. Now one process opens and checks, and
the others only seal and send. Each computes the same plan from the seed and keeps every n-th bid. Splitting by trader is used only
with a connection per trader, because the busiest trader alone sends 15%. Records are sent after the last round, so their transfer delays none.

10,000 SDK clients in one process would each poll rosters and connect to every gateway, so `own_connections` uses the API directly.
On the first version and five 8-core gateways that shape cost 2,300 µs of gateway CPU per bid without the pairing, with an
acknowledgement p99 of 43 ms (one run of 40 s).
