// Package replication replicates a state machine with Raft, for the registry
// and the gateways. It adds what Raft leaves out: empty, damaged and rolled-back
// disks, bootstrap, membership, failure detection and incremental snapshots.
//
// Invariants:
//   - A command is acknowledged only after a majority has synced it.
//   - A restarted replica takes part in Raft only after its peers have shown that
//     nothing it may have forgotten can matter (recovery.go).
//   - Raft IDs are random. A replica that is known to have lost data never uses
//     its Raft ID again.
//   - The state database has no write-ahead log. The Raft log is compacted only
//     up to what that database has flushed.
//   - A snapshot is received into a second database, which Raft and readers see
//     only once it equals a leader's state at one index (package transfer).
//   - A replica repairs damage and keeps its Raft ID. It gives up files that it can
//     partly read only while a majority runs without it (package transfer).
//
// A Group outlives its replicas. A replica is one incarnation of the Raft node;
// a bootstrap, a new Raft ID or damage ends it and starts the next. One goroutine
// (replica.go) owns the Raft node and does no write; the appender, the applier and the maintainer
// do, and cannot reach its fields. The files belong to the Group's store, which its repairer keeps intact.
package replication
