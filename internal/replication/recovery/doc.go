// Package recovery has the rules for disks that forget. It performs no I/O and reads no clock: the replica passes
// each event with its View to the Machine, and carries out the Decision. A witness is always outside the group.
//
//	admission.go   when a restarted replica may take part again, as explained below
//	witness.go     what a checkpoint of the witness forbids
//	divergence.go  when a replica has applied entries that the group has forgotten
//	replicaset.go  whether the group has lost its majority, and which replica has the newest log
//	candidates.go  which removed nodes may have a newer one
//	rebuild.go     how that replica starts a new generation
//
// Raft assumes that a disk never forgets. An old copy of a disk has valid checksums, so every restarted
// replica must assume that it has forgotten entries that it acknowledged, votes that it cast and terms
// that it saw, and that messages about them are still in flight. It passes through three states:
//
//	waiting    drops every Raft message
//	admitted   follows a leader, and votes only for a log that reaches its floor
//	verified   its own log reaches the floor, so it may campaign and help a leader to admit others
//
// Invariants:
//   - The replica never votes or acknowledges in a term below one in which it may have acted, because
//     it would help a deposed leader. Admission therefore names a term to advance to.
//   - It never votes in a term in which it may have voted, because two leaders could win that term.
//   - It never votes for a log that may lack an entry that it acknowledged, because that entry may be
//     committed. The floor is at least the position of every such entry.
//   - A Raft ID that a leader knows to have lost entries is never used again, because that leader
//     still counts its acknowledgements.
//
// Here a peer is another voter, with its Raft ID intact, whose status was built after this replica
// started. Enough peers (3 of the other 4; 2 of 2) share a node with every majority that included
// this replica. A vote in term t follows a majority's pre-votes for t, or a leader's MsgTimeoutNow,
// and both first raise the sender's durable horizon to t. There are two ways to admission.
//
// With a leader: enough verified peers, the leader among them, are in its term T with no higher
// horizon. So this replica never acted after T, and in T it acknowledged only entries of the leader's
// log, whose end is the floor. It does not vote in T. If its log has a later term nevertheless, the peers
// were rolled back and have gone on without that log, which it gives up unless a witness decides.
//
// Without one: let H be the highest horizon of enough peers. This replica never acted after H+1,
// because only the MsgTimeoutNow of an absent leader can be unseen. It asks all to advance to the
// fence H+2. Once enough peers have done so durably, no forgotten vote or acknowledgement can
// complete a majority, and every committed entry is in the best of their logs, whose end is the floor.
//
// That argument fails if those peers were rolled back too. A group with a witness therefore
// acknowledges an entry only once that has recorded it, and has no higher fence. The replica records its fence
// there and reads the entries back before it is admitted, so it either knows of an entry that it has forgotten, or
// nobody will acknowledge that entry. This fence is far above H, because all of them may have forgotten terms.
//
// If every member is known to answer only what the witness has, that alone is enough: the replica needs
// only the peers that complete a majority. They elect nobody unless one of their logs reaches the recorded entry.
//
// The registry must also elect a leader while its witness is away, so that witness is optional. It keeps what the members
// answer, and the group imports whatever its log lacks, so a bare majority needs no log to reach a recorded entry. The fence
// is above the witness's term, which orders the histories whatever the clocks say. It also follows the clock, which
// orders those that the witness has missed. A leader that finds its term below the witness's moves the group above it.
package recovery
