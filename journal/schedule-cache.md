# How nodes keep the schedule

## Problem

Every node needs the current assignment at once, and any of a year's 8,760 on request. Start-up must not depend on
their number, and no round may wait for an fsync.

## Options

None of the rejected options was built.

| Option | Why not |
|---|---|
| One append-only file, verified at start | 43 signature checks per entry: about 380,000 for a year. |
| A Pebble database in each keyper | Memory and start-up time, for one write an hour. |
| Files for any subset of entries | Bisection by round fails at a hole, so it needs an index as well. |

## Choice

One file per entry, and only for a prefix of the schedule; the newest 32 entries are in memory. Start-up reads the
state file, the first entry and the last stored one, which a test counts. A new node fetches the newest entries first
and fills the prefix behind them. A damaged file shortens the prefix, so repair is the same code as backfill.

Registry nodes run the same follower, fed from their replicated state. That stores the schedule twice there, but gives
one implementation of serving, of learning rosters before a new node can join Raft, and of status.

## One cache of entries

The follower and the Go SDK each had a cache of 1,024 entries with a linear search, the follower's under the release machine's
mutex. Both now use `internal/entrycache`, which bisects: 151 ns for a random round of a full cache (`BenchmarkFindEntry`). The
line count is about the same (52 removed, 58 added with comments and imports); the gain is one copy of the logic.
`network.epochCache` stays apart: it has 8 elements and its key, a hash with a list of endorsements, has no order that a round gives.
