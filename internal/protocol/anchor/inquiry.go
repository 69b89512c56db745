package anchor

import (
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxLateRangeCount bounds what LateCloses keeps of one gateway. It forgets the oldest ranges.
const maxLateRangeCount = 4096

// Inquiry decides whether a registry node may deny a round that an earlier process of it could have signed.
//
// The node's own disk cannot decide that, because a restored backup looks like a node that was down. But a
// countersignature reaches a client, and an anchor counts, only once a majority has synced a copy. So the node asks every
// registry node, itself included, and denies the round if none has a copy although one of any majority would have kept it.
//
// A majority of restored disks would pass that test too. So either one of any majority has been running since before the
// round, or the gateways' log shows that no earlier process can have had an offer. A gateway's silence shows nothing.
type Inquiry struct {
	// Roster is that of the round's epoch record.
	Roster  *network.Roster
	Answers map[network.Identity]InquiryAnswer
	// IsClosedTooLate is set if the round's cutoff is after the inquirer's start, or LateCloses has a majority for it.
	IsClosedTooLate bool
}

// InquiryAnswer is what one registry node knows about the inquirer's countersignature of a round.
type InquiryAnswer struct {
	// HasCopy includes a copy that is not synced yet.
	HasCopy bool
	// IsRecorded is set if the node's disk predates the round, and has lost none of its copies as far as the node can tell.
	IsRecorded bool
	// WasRunning is set if the node's present process started before the round could be signed.
	WasRunning bool
}

// PermitsDenial reports whether the inquirer's countersignature, if it ever made one, is gone without having been used.
func (q Inquiry) PermitsDenial() bool {
	recordedCount, runningCount := 0, 0
	for _, member := range q.Roster.Registries {
		answer, hasAnswered := q.Answers[member.Identity]
		if !hasAnswered || answer.HasCopy {
			return false // A gateway would complete the anchor from a single copy.
		}
		if answer.IsRecorded {
			recordedCount++
		}
		if answer.IsRecorded && answer.WasRunning {
			runningCount++
		}
	}
	overlapCount := len(q.Roster.Registries) - q.Roster.GetRegistryMajority() + 1
	return runningCount >= overlapCount || recordedCount >= overlapCount && q.IsClosedTooLate
}

// LateCloses holds the rounds of which each gateway has stated that it has synced no close before the trigger time.
//
// One gateway's statement is too little. The others may have closed and offered the round without it, and have been restored
// with the registry. They then close it again, late. But a majority includes a voter that synced the first close.
type LateCloses map[network.Identity]roundset.Set

// AddRound records the statement of gateway.
func (l LateCloses) AddRound(gateway network.Identity, round network.Round) {
	rounds := l[gateway].Union(roundset.New(round, round))
	l[gateway] = rounds[max(len(rounds)-maxLateRangeCount, 0):]
}

// HasMajority reports whether a majority of the voters among gateways has made the statement about round.
func (l LateCloses) HasMajority(gateways []network.Member, round network.Round) bool {
	voterCount, statementCount := 0, 0
	for _, gateway := range gateways {
		if gateway.NonVoting {
			continue
		}
		if voterCount++; l[gateway.Identity].Contains(round) {
			statementCount++
		}
	}
	return 2*statementCount > voterCount
}
