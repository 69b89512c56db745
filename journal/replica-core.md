# A replica without I/O

## Problem

[The first division](replica-parts.md) left `replica` with 93 methods. Bug fixes brought it to 127, in a package of 72 files. A rule about old disks could read the clock,
lock the `Group`, send a message and rename a directory in one function, so only a test with goroutines and a network could reach it. The repairer and the snapshot receiver used the store's fields directly.

## Result

| Package | Owners of state | Lines before | After |
|---|---|---|---|
| `replication` | `Group`, `router`, `inbox`, the loop and the workers | 9,615 | 2,218 |
| `core` | `Core`, with `leadership`, `reconciler`, `proposer`, `storageQueue` and `monitor` | | 2,358 |
| `recovery` | `Machine` | 501 | 1,650 |
| `membership` | `Tracker`, `AccessList`, `Planner` | | 714 |
| `store` | `Store`, `State` | | 2,321 |
| `transfer` | `Sender`, `Receiver`, `Repairer` | | 1,898 |
| `peertable` | `Table`, which now gets the time from its owner | 212 | 231 |
| Sum | | 10,328 | 11,390 |
| Without comments, blank lines and imports | | 7,391 | 7,787 |

`replica` has 11 methods and `Core` 49. `Group` went from 83 to 59. `Store` went from 46 to 75, because its users' field accesses became methods. It is the next type to divide.

**The wrong guess was that the split would delete code.** There was little duplication: about a dozen loops over the roster, four over a Pebble batch and two over the log.
The boundaries cost more than that saved: configurations, accessors, `Input`, `Output` and the loop that carries it out.

## Where the cut differs from the plan

| Plan | Done | Why |
|---|---|---|
| One `Machine` has all recovery rules | `Machine` makes the decisions. The replica set's status, the candidates and divergence are functions of `View`, and `Rebuild` is a value | They have no state. As methods of `Machine` they could change the admission |
| `Core` does no I/O | It reads log entries through an interface, and calls a few functions that do not block, such as `IsConnected` | The Raft library reads its storage synchronously |
| etcd's `quorum` counts every majority | `HasQuorum` uses it for sets. `GetQuorumSize` is the one formula for counts | The package exposes no size. It also lets an empty configuration win, which here means an unknown membership |
| Tests move with their code | Unit tests moved. Cluster tests stayed | Each needs a whole `Group`. About a dozen constants are exported only for them |
| One pull protocol replaces pushed snapshots | Not built | A leader of c8ecc101 only pushes, and a follower of that version only receives. Both halves would have to stay, so nothing could be deleted |

`leadership` keeps one function of `Core`, `canCampaign`, because the answer combines four parts.

## What changed in behaviour

No message or file changed. Three orders did:

- Messages leave when their event ends, not during it, and still before the local write starts.
- Answers leave after the status is published. That replaced a second publication after each applied batch.
- Once a restart is decided, the rest of that batch of Raft messages is dropped.

## Checks

The cluster tests and the recovery tests passed at the first run after each of the two steps, with their limits and seeds as before. So did 4 and then 12 seeds of the node simulation.
The tests still find the seven mutations of the node simulation and the one of the recovery tests that quote moved code.
Five scripted tests run three cores on one goroutine in 0.1 s, and each failed with a bug put into the rule that it covers.

`BenchmarkPropose/5000x400B` with 4,000 commands ran alternately on four cores:

| | Before | After |
|---|---|---|
| User CPU, s | 2.86, 2.91, 3.13, 3.02 | 2.82, 2.88, 3.08, 3.06 |
| System CPU, s | 3.64, 4.77, 4.96, 3.76 | 4.99, 4.93, 4.53, 4.01 |
| Median latency, ms | 8, 25, 19, 55 | 21, 23, 49, 40 |

User time is equal. The machine had a load of about 100 and a shared disk, so the latencies show neither a change nor its absence.

## Method

The files were first given their future interfaces inside the old package. A throwaway program on `go/types` then moved declarations, and listed every name that it had to export.
That list showed each leak of a field before any test ran. The decisions and the loop were rewritten, because their order of effects had to be chosen.

## Terms

A witness is now always outside the group; the voters that admit a restarted replica are its peers. A generation is one history of a log; a state database has a number.
`Survey` is `ReplicaSetStatus`, and its possible survivors are recovery candidates.
