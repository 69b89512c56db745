package schedule

import (
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Erasure permits erasing the secret shares and dealings of Epoch and of all
// earlier epochs. Each vote is a keyper's statement that it holds every release up
// to LastRound durably. The voters are the committee of the succeeding epoch, so a
// committee is never retired while it alone holds the history. The zero value
// permits nothing.
type Erasure struct {
	Epoch     network.Epoch
	LastRound network.Round
	Votes     []network.Vote
}

// ComputeErasureDigest returns what a keyper signs once it holds every release
// up to lastRound, the last round of the epoch with epochHash.
func ComputeErasureDigest(networkID, epochHash network.Hash, lastRound network.Round) network.Hash {
	return digest.New("tuvalo/erasure/v1").AddFixed(networkID[:]).AddFixed(epochHash[:]).AddUint64(uint64(lastRound)).Sum()
}

// Verify checks the erasure against the schedule entries that cover LastRound
// and the round after it. It trusts no single registry node or keyper.
func (e *Erasure) Verify(networkID network.Hash, last, next *network.ScheduleEntry) error {
	if last.Assignment.Epoch != e.Epoch || last.Assignment.LastRound != e.LastRound ||
		next.Assignment.FirstRound != e.LastRound+1 || next.Assignment.Epoch <= e.Epoch {
		return fmt.Errorf("erasure of epoch %d: no successor is scheduled from round %d", e.Epoch, e.LastRound+1)
	}
	committee := next.Epoch.Roster
	if err := network.VerifyVotes(committee.Keypers, e.Votes, ComputeErasureDigest(networkID, last.Epoch.Hash, e.LastRound), committee.Threshold); err != nil {
		return fmt.Errorf("erasure of epoch %d: %w", e.Epoch, err)
	}
	return nil
}

// Encode returns the erasure's protobuf form.
func (e *Erasure) Encode() *peerpb.ScheduleErasure {
	return &peerpb.ScheduleErasure{Epoch: uint64(e.Epoch), LastRound: uint64(e.LastRound), Votes: convert.Map(e.Votes, convert.EncodeVote)}
}

// ReadErasure reverses Erasure.Encode.
func ReadErasure(reader *convert.Reader, message *peerpb.ScheduleErasure) Erasure {
	return Erasure{Epoch: network.Epoch(message.GetEpoch()), LastRound: network.Round(message.GetLastRound()), Votes: convert.Map(message.GetVotes(), reader.ReadVote)}
}
