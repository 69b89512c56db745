# Review for maintainability

The packages were written in parallel, so the same small mechanism was likely to exist several times. The review, made by a model, had to
remove copies and dead code without changing behaviour, a bound, a test assertion or a stored byte.

## Method

| Tool | Result |
|---|---|
| Detector of runs of 6 equal or same-shape lines | 162 pairs, nearly all generated code, protobuf declarations and import blocks. Two real copies: subscribing and syncing a directory |
| List of every function name, by package | Most of the copies below. They are 4 to 8 lines long, or solve one problem with different text |
| `deadcode`, with `-test` | One function. Without `-test` it adds fixtures, the simulator and a few functions for tests and benchmarks |
| Count of references per declaration and of writes per field, with `go/types` | One more method, two constants and an option. `deadcode` keeps every exported method of a type that reaches an interface |
| `go list -deps ./client` | The one import against the layering |

The wrong guess was that the line-based detector would find the copies. Reading names side by side found more.

## Merged or removed

| Before | After |
|---|---|
| Two range sets, in `roundlog` (mutable) and `rangesync` (immutable), each with its own `Range` and `MaxRound`, converted in `releaser` | `roundset`, immutable. Lookups stay logarithmic. A commit now copies the set, whose length is the number of gaps, beside an fsync. Loops in recovery became `Union`, `Intersect` and `Subtract`. The committed data directories still open |
| Three sleep functions, a wait with timeout, six inline copies of them, four non-blocking sends, three subscriber lists and a package for one broadcast type | `wakeup`. The shared versions had been in `node`, which `transport` and `replication` cannot import |
| Thirteen functions that stop a test on an error | `require.NoError` and `require.ErrorIs` |
| Directory sync in `datadir` and `raftlog` | `datadir.SyncDirectory` |
| The Go SDK imported `keystore` to read a PEM file, and so linked Pebble's `vfs` and its error reporting libraries | `keyfile`. The SDK has 63 fewer packages among its dependencies |
| `Sealer.GetTarget`, `Participant.GetIndex`, the share log's two kind constants, the devnet's `Environment` option | Removed; no caller |
| `cli/session.go` also parsed rounds and times; `replication/replica.go` also adapted the log to Raft; `replication/cluster_test.go` also held the test state machine | Split. The last two were the only hand-written files over 400 lines |

## Left as it is

| Pair | Reason |
|---|---|
| `framelog`, `raftlog`, `roundlog` | Three stored formats with different needs: streams that are removed whole; overwritten suffixes and recycled segments; fixed offsets. `sharelog` and the key share store already share `framelog` |
| Hedged calls in `client` and `follower` | The SDK's retries until its deadline, ranks endpoints by health and counts refusals. `CallAny` makes one pass over mesh peers and verifies on the caller's goroutine |
| Back-off in `client`, `transport` and `rangesync` | Two lines each, with different limits and reset rules. `rangesync` may read no clock and must be reproducible from a seed |
| Digests and BLS verification in `checker` | The checker must not share the code that it checks |
| Parallel loops | Each is an `errgroup` with a limit. A wrapper would save one line and hide the limit |
| Test clusters of `registry`, `replication`, `transport`, `release` and `keyper` | Each replaces a different layer: the network, the clock, the disk, the curve or nothing. Their `waitUntil` functions use real or fake time and print different state |
| Directory sync in `keyfile` | Sharing it would bring Pebble back into the SDK |
| `convertError` in `registry` and `gateway`; `extendChain` in `descriptor` and `follower` | Same name, different inputs and error rules |
| Closing and replacing a channel in `follower` and `releaser` | The channel is part of an immutable snapshot that is read without a lock; `wakeup.Broadcast` takes one |
| `scenario.sleepUntil` | It uses the recorder's clock and prefers cancellation to an expired timer |
| Exported limits and sentinel errors that no other package names | They document the exported functions that enforce or return them |
| "Session" in `dkg`, `transport` and `cli` | The standard term in each, and the types never meet |

## Goroutines

The servers start goroutines through `errgroup` or `sync.WaitGroup`. Production code has three bare `go` statements. The
devnet's process watcher closes a channel that its owner waits on. The CLI's read of standard input cannot be interrupted
and ends with the process. A `pebble.Open` that has hit a fatal error never returns, and the node then stops.

## A defect

The TypeScript SDK ended a call on `Unauthenticated` and `PermissionDenied`, which Connect also derives from a proxy's HTTP
401 and 403. One misconfigured proxy therefore failed a call that another node could serve. The Go SDK tests
`IsWireError`, but in Connect for TypeScript that field is private, and it is also true for a proxy's JSON error body.
The SDK now treats both codes as a failure of one node. A node returns them to a trader only for a wrong lookup signature,
which the SDK does not produce. The four new tests failed before the change.
