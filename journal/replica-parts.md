# Dividing the replica

## Problem

`replication.replica` had 111 methods, although recovery, election, the peer table and the storage queue had already become types of their own.
Its comment said that the loop goroutine owns its fields, but the workers were its methods too, and could reach every one.

## What moved

| Part | Owns | Gain |
|---|---|---|
| `lifecycle` | The context, the workers and the loop's task queue | The one part that every goroutine may use |
| `appender`, `applier`, `maintainer` | Their queues, the applied state, and the indexes that bound a compaction | They hold no pointer to the replica, so the compiler keeps them from the loop's fields |
| `membershipPlanner` | A copy of what the leader knows of each member | The order of membership changes is a function without I/O, tested by a table |

The replica keeps 93 methods. No behaviour was meant to change, and no existing test did.

## What stayed

Most of the rest builds a view for one of the parts, or carries its decision to the Raft node. A type for each such group, with a pointer back
to the replica, would lower the count and own nothing.
