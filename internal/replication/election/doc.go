// Package election decides when a replica gives up on its leader, when it campaigns,
// and when it hands leadership over. It does no I/O and reads no clock: the replica
// reports events with their times, and acts on the results.
//
// The Raft library's own timeout is random and fixed at start-up, so no value suits
// both one site and four regions. Here a follower forgets a leader that is silent or
// disconnected, and says so in its status. Once a majority has, the voter with the
// best log campaigns, and the others follow at intervals in case it fails.
//
// Nothing in this package affects safety, which Raft's votes provide. Its invariants
// are about availability:
//   - A follower's own pause is never counted as the leader's silence. Otherwise a
//     resumed process would suspect a healthy leader.
//   - No replica campaigns unless a majority of the voters is without a leader, so a
//     minority that returns from a partition causes no election.
//   - Voters that see the same statuses compute distinct ranks, so an election
//     normally has one candidate and takes one term.
//   - A false suspicion doubles the timeout. Otherwise a message that takes longer
//     than the timeout to transmit would depose every leader that sends it.
//   - A leader is replaced for its disk, its CPU time or its links only if those of
//     others are far better. Packet loss on all links raises the timeouts instead, and so causes an
//     election only if the leader's connections to a majority break or stall for maxLeaderTimeout.
package election
