// Package quorum keeps registers at the keypers, so that a Raft group whose disks are all old can tell.
//
// A register holds a value that only grows: any two values merge. It therefore needs no log and no leader.
// Each member of a group signs what it writes, and a keyper stores those entries without interpreting them. A reader merges them.
// A writer names the entries that it has merged, and the keypers then drop those, so a register stays small.
// Register is a member's side and Store a keyper's. Replica holds such a value at a registry node, whose answers are trusted.
//
// With n keypers and threshold t, which are 64 and 43 in the figures:
//
//   - A write is confirmed once t keypers hold it, or n − t + 1 (22) if the others are down or have timed out.
//     A keyper syncs a value before it answers with it or for it, and a timeout never counts as a holder.
//     A busy writer first tries to get t holders among the fastest keypers (fastest.go).
//   - A read needs t answers, and waits CallTimeout for the rest. It shares a keyper with each confirmed write, and
//     one copy decides, because no keyper can forge it. W holders therefore tolerate W − 22 wiped or lying keypers.
//   - A keyper holds a value only if it also has those of the register's dependencies (dependencies.go).
//   - The key of a removed member may be stolen, so its entry needs 22 copies until a member has merged it.
//   - Writes go to the serving committee. Reads also go to its predecessors until it has copied their entries,
//     and no keyper votes for their retirement before it has (refill.go).
//
// A keyper below wire level 6 refuses a relayed entry. While it is connected it counts as its holder, which makes it one of the
// faulty keypers (relay.go). So the rule takes effect as the keypers are upgraded, without a switch that a restore could undo.
package quorum
