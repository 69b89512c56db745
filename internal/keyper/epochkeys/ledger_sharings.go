package epochkeys

import (
	"crypto/ed25519"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ResharingInput is what a dealer puts into a resharing.
type ResharingInput struct {
	Share   *threshold.SecretShare
	LogHead dkg.LogHead
}

// NewSharingLedger returns an empty ledger of long-term keys. SetSharings feeds it, in place of AddEntry.
func NewSharingLedger(networkID network.Hash, key ed25519.PrivateKey) *Ledger {
	ledger := NewLedger(networkID, key)
	ledger.sharings = &auction.Sharings{}
	return ledger
}

// SetSharings records the state of the keyper's final auction log, and reports whether the needed sharings have changed.
func (l *Ledger) SetSharings(sharings *auction.Sharings) (hasChanged bool) {
	hasChanged = !slices.EqualFunc(l.sharings.Needed, sharings.Needed, func(a, b auction.NeededSharing) bool { return a.Hash == b.Hash })
	l.sharings = sharings
	for _, needed := range sharings.Needed {
		index, isMember := needed.Roster.FindMember(network.RoleKeyper, network.GetIdentity(l.key))
		l.scheduled[needed.Record.Epoch] = &scheduledEpoch{epoch: needed.VerifiedEpoch, index: index, isMember: isMember}
	}
	return hasChanged
}

func (l *Ledger) findNeededSharing(epoch network.Epoch) *auction.NeededSharing {
	if l.sharings == nil {
		return nil
	}
	return l.sharings.FindNeeded(epoch)
}

// coversEpoch reports whether epoch is in the ledger's range of numbers.
func (l *Ledger) coversEpoch(epoch network.Epoch) bool {
	return (epoch >= auction.FirstEpoch) == (l.sharings != nil)
}

func listBoards(head *peerpb.BoardHead) []*peerpb.BoardSummary {
	return slices.Concat(head.GetBoards(), head.GetSharings())
}

func (l *Ledger) selectBoards(head *peerpb.BoardHead) []*peerpb.BoardSummary {
	return slices.DeleteFunc(listBoards(head), func(board *peerpb.BoardSummary) bool { return !l.coversEpoch(network.Epoch(board.GetEpoch())) })
}

// prepareResharing completes the task of a resharing that the log does not have yet. It returns
// false unless the keyper's own log asks for that resharing, because a registry node may lie about the
// board: a threshold of task.Roster learns the key, and with it the bids of every cancelled auction.
func (l *Ledger) prepareResharing(task *Task, summary *peerpb.BoardSummary) bool {
	previous := network.Epoch(summary.GetPreviousEpoch())
	if previous == 0 || task.Scheduled != nil {
		return true
	}
	if l.sharings == nil || l.sharings.Successor == nil || task.Roster.Version != l.sharings.Successor.Version {
		return false
	}
	index := slices.IndexFunc(l.sharings.Unshared, func(key auction.Key) bool { return key.Sharing.Record.Epoch == previous })
	if index < 0 || l.sharings.IsHandoverVoid {
		return false
	}
	task.Previous = l.sharings.Unshared[index].Sharing
	if share, found := l.GetSecretShare(previous); found && summary.GetPhase() == uint32(dkg.PhaseDealing) {
		task.Dealing = &ResharingInput{share, dkg.LogHead{Index: l.sharings.HeadIndex, Hash: l.sharings.HeadHash}}
	}
	return true
}
