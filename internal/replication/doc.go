// Package replication replicates a state machine with Raft, for the registry and the gateways. It adds what Raft leaves
// out: empty, damaged and rolled-back disks, bootstrap, membership, failure detection and incremental snapshots.
// docs/design/replication.md has the fault model and the terms.
//
// This package has the API, the goroutines and the clock. The rules and the files belong to its subpackages:
//
//	core        one replica as a state machine: events in, effects out
//	recovery    when a restarted replica may take part, and when it must give up its Raft ID or its files
//	membership  who belongs to the group, and how that changes
//	store       the Raft log and the state database
//	transfer    snapshots and repairs
//
// A Group outlives its replicas. A replica is one incarnation of the Raft node. Whatever must change the files under
// it, such as a bootstrap, a new Raft ID or a repair, ends it and starts the next, and so takes the path of a crash.
//
// Invariants:
//   - A command is acknowledged only after a majority has synced it and the leader has applied it.
//   - The replica's loop writes no file, so a slow disk delays no heartbeat. The appender, the applier and the maintainer do.
//   - GetCommitted covers an entry before View or Propose shows its effect, so that a caller can have the witness confirm what it has seen.
package replication
