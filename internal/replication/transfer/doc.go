// Package transfer copies state between the stores of a group.
//
// A leader's Sender pushes a snapshot to the Receiver of a follower that is behind the start of its log. A Repairer
// finds damage in its own store and pulls the missing parts from any replicas. It needs no leader, because
// damage at a majority prevents elections.
//
// Invariants:
//   - A received or fetched state is built in a second database, so an interrupted transfer harms nothing. It is used
//     only once it is durable and equals the group's state at one index.
//   - A transfer continues from what the receiver holds, also from another leader. Otherwise a state that takes longer
//     to send than a leader lasts would never arrive.
//   - A repair keeps the Raft ID, so the replica keeps its vote.
//   - A replica gives up files that it can partly read only if the repair has failed, and either a majority of the
//     voters runs without it, which holds every committed entry, or all other voters run, so no further copy can appear.
//   - Files whose reads fail may be intact. Each attempt reads them again, and without that majority only an operator gives them up.
package transfer
