// Package core is one replica of a Raft group as a state machine: events in, effects out. It starts no goroutine, reads
// no clock, writes no file and sends no message. Like the raft.RawNode that it wraps, it reads log entries through an interface.
//
// Its caller repeats three steps:
//
//  1. SetInput, with the time and the values that other goroutines own.
//  2. One event, such as Tick, ReceiveEnvelopes, Propose or FinishAppend.
//  3. TakeOutput, whose effects it carries out before the next event.
//
// Only Core drives the Raft node and updates the recovery.View. Its parts read that view, and own the rest of the state:
//
//	recovery.Machine  whether the replica may take part at all
//	leadership        when it campaigns, steps down or hands over
//	reconciler        the first membership, and the leader's next change
//	proposer          the requests that wait for the log
//	storageQueue      the writes that wait for the disk
//	monitor           lag and the warning about a long wait
//
// Invariants:
//   - A vote or an acknowledgement leaves only after FinishAppend of its batch, because a peer counts on it after a power loss.
//   - No message supports an election before that term is in the durable horizon, from which a restarted peer bounds its forgotten votes.
//   - Raft sees a message only if the sender's last status names the message's Raft ID, because only the identity is authenticated.
//   - Each request gets exactly one Answer. OutcomeNotLeader means that it can never commit, so the proposer may repeat it.
package core
