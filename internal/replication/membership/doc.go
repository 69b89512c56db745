// Package membership says who belongs to a replication group, and how that changes. It does no I/O.
//
// The roster lists the nodes that the operator desires. The membership lists the Raft IDs that the group has
// committed, with its generation and data format. The leader moves the membership towards the roster.
//
// Invariants:
//   - Raft IDs are random, and a replica that is known to have lost data takes a new one. Raft counts votes and
//     acknowledgements by ID, so nothing that the old disk has promised is attributed to the new one.
//   - One change affects one Raft ID, so the majorities before and after it share a voter.
//   - A change's log entry carries the whole resulting membership, so a replica can report it before it is applied.
package membership
