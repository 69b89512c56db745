package membership

import "go.etcd.io/raft/v3/quorum"

// HasQuorum reports whether the voters for which isIncluded holds would win an election among all voters.
// Unlike Raft it is false without voters, because that means that no membership is known.
func HasQuorum[Voter any](voters []Voter, isIncluded func(Voter) bool) bool {
	config, votes := quorum.MajorityConfig{}, map[uint64]bool{}
	for index, voter := range voters {
		config[uint64(index)], votes[uint64(index)] = struct{}{}, isIncluded(voter)
	}
	return len(voters) > 0 && config.VoteResult(votes) == quorum.VoteWon
}

// GetQuorumSize returns the fewest of voterCount voters that satisfy HasQuorum.
func GetQuorumSize(voterCount int) int { return voterCount/2 + 1 }
