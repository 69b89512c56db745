// Package store owns the files of one replica: its Raft log and its state database. It opens them, applies
// entries, and makes each change that a snapshot, a repair or a recovery needs. It sends no message.
//
// Invariants:
//   - The state database has no write-ahead log, because the Raft log already is one. After a crash the state is
//     at its last flush, so the log may be compacted only up to there.
//   - A batch carries its applied index, so no crash separates a command from the record of it.
//   - The history is synced before the state writes a table, because that table may refer to it.
//   - The log names its state database by number. A replacement is built beside the current one, and one log
//     record switches to it, so a crash leaves either the old pair or the new one.
//   - Damage (IsDamage) is its own class of error, and leaves open whatever is readable, because a repair here
//     or at a peer may need it. Any other error stops the node.
//   - Files that are given up are renamed. Those that may be the only copy of a command are never deleted.
package store
