package epochkeys

import (
	"cmp"
	"crypto/ed25519"
	"maps"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

type storedShare struct {
	epochHash network.Hash
	share     *threshold.SecretShare
}

type scheduledEpoch struct {
	epoch *network.VerifiedEpoch
	// index is the keyper's index in the committee, if isMember.
	index    int
	isMember bool
	// lastRound is the highest round known to be the epoch's, and firstRound the lowest.
	firstRound, lastRound network.Round
}

// Ledger is what a keyper knows of the epochs that are not erased, and decides
// what it does next. It performs no I/O and is not safe for concurrent use.
type Ledger struct {
	networkID network.Hash
	key       ed25519.PrivateKey
	shares    map[network.Epoch]storedShare
	scheduled map[network.Epoch]*scheduledEpoch
	// erased and voted are the highest epochs that are erased and that the keyper has voted to erase.
	erased, voted network.Epoch
	// sharings is nil in a ledger of hourly keys. In one of long-term keys it takes the place of the schedule and the erasure.
	sharings *auction.Sharings
}

// NewLedger returns the empty ledger of the keyper with the identity key.
func NewLedger(networkID network.Hash, key ed25519.PrivateKey) *Ledger {
	return &Ledger{
		networkID: networkID,
		key:       key,
		shares:    map[network.Epoch]storedShare{},
		scheduled: map[network.Epoch]*scheduledEpoch{},
	}
}

// AddEntry records a verified schedule entry, in any order, and reports whether its epoch is new.
func (l *Ledger) AddEntry(entry *network.ScheduleEntry) (isNew bool) {
	assignment := &entry.Assignment
	if known := l.scheduled[assignment.Epoch]; known != nil {
		known.firstRound, known.lastRound = min(
			known.firstRound,
			assignment.FirstRound,
		), max(
			known.lastRound,
			assignment.LastRound,
		)
		return false
	}
	if assignment.Epoch <= l.erased {
		return false
	}
	index, isMember := entry.Epoch.Roster.FindMember(network.RoleKeyper, network.GetIdentity(l.key))
	l.scheduled[assignment.Epoch] = &scheduledEpoch{entry.Epoch, index, isMember, assignment.FirstRound, assignment.LastRound}
	return true
}

// AddShare records a share that has been synced to disk.
func (l *Ledger) AddShare(epoch network.Epoch, epochHash network.Hash, share *threshold.SecretShare) {
	l.shares[epoch] = storedShare{epochHash, share}
}

// GetSecretShare returns the share of epoch if it belongs to the scheduled record.
func (l *Ledger) GetSecretShare(epoch network.Epoch) (*threshold.SecretShare, bool) {
	if scheduled, stored := l.scheduled[epoch], l.shares[epoch]; scheduled != nil && stored.epochHash == scheduled.epoch.Hash {
		return stored.share, true
	}
	return nil, false
}

// NeedsShare reports whether a derived share has to be saved. The share of a scheduled record is never replaced.
func (l *Ledger) NeedsShare(epoch network.Epoch, epochHash network.Hash) bool {
	_, isFinal := l.GetSecretShare(epoch)
	return !isFinal && l.shares[epoch].epochHash != epochHash
}

// ListMissing returns the scheduled epochs of the keyper's committees for which it has no share, ascending.
func (l *Ledger) ListMissing() []network.Epoch {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(l.scheduled)), func(epoch network.Epoch) bool {
		_, found := l.GetSecretShare(epoch)
		return found || !l.scheduled[epoch].isMember
	})
}

// CountEpochs returns the number of scheduled epochs that are not erased.
func (l *Ledger) CountEpochs() int { return len(l.scheduled) }

// IsErased reports whether the share and the board of epoch may be deleted.
func (l *Ledger) IsErased(epoch network.Epoch) bool {
	return epoch <= l.erased || l.sharings != nil && l.sharings.IsObsolete(epoch)
}

// EraseThrough forgets every epoch up to that of a verified erasure and every obsolete sharing, and returns those with a stored share.
func (l *Ledger) EraseThrough(erased network.Epoch) []network.Epoch {
	l.erased = max(l.erased, erased)
	epochs := slices.DeleteFunc(slices.Sorted(maps.Keys(l.shares)), func(epoch network.Epoch) bool { return !l.IsErased(epoch) })
	maps.DeleteFunc(l.shares, func(epoch network.Epoch, _ storedShare) bool { return l.IsErased(epoch) })
	maps.DeleteFunc(l.scheduled, func(epoch network.Epoch, _ *scheduledEpoch) bool { return l.IsErased(epoch) })
	return epochs
}

// SignErasure returns the keyper's vote for the highest epoch that it can vote to
// erase and has not, or nil. It votes as a member of the succeeding committee.
func (l *Ledger) SignErasure(durableThrough network.Round) *peerpb.RegistryErasureVote {
	epochs := slices.Sorted(maps.Keys(l.scheduled))
	for index := len(epochs) - 2; index >= 0 && epochs[index] > l.voted; index-- {
		finished, successor := l.scheduled[epochs[index]], l.scheduled[epochs[index+1]]
		// Only an adjacent successor proves that lastRound is final.
		if successor.isMember && successor.firstRound == finished.lastRound+1 && finished.lastRound <= durableThrough {
			signature := network.Sign(l.key, schedule.ComputeErasureDigest(l.networkID, finished.epoch.Hash, finished.lastRound))
			return &peerpb.RegistryErasureVote{
				Epoch: uint64(epochs[index]),
				Vote:  convert.EncodeVote(network.Vote{Index: uint16(successor.index), Signature: signature}),
			}
		}
	}
	return nil
}

// RecordErasureVote records that the registry has committed the vote for epoch.
func (l *Ledger) RecordErasureVote(epoch network.Epoch) { l.voted = max(l.voted, epoch) }

// Task is a board that the keyper has to follow.
type Task struct {
	Epoch  network.Epoch
	Roster *network.Roster
	// Coverage is nil for a board of dkg.VersionRepair.
	Coverage *peerpb.BoardCoverage
	// Previous is the sharing that the board reshares, or nil. Dealing is set while the keyper may deal its share of that.
	Previous *network.VerifiedEpoch
	Dealing  *ResharingInput
	// RelevantCount is the number of entries to apply before the next step.
	RelevantCount uint64
	// AcceptsEntries is set while the DKG runs, or a repair may be needed.
	AcceptsEntries bool
	// Scheduled is the epoch as the schedule names it, or nil.
	Scheduled *network.VerifiedEpoch
	// SavedHash is the hash of the record whose share is on disk, or zero.
	SavedHash network.Hash
	// IsUrgent marks a missing share that a due round or a lock may need.
	IsUrgent bool
}

func (t *Task) hasShare() bool {
	if t.Scheduled != nil {
		return t.SavedHash == t.Scheduled.Hash
	}
	return t.SavedHash != network.Hash{}
}

func (t *Task) needsWork() bool { return !t.hasShare() || t.AcceptsEntries }

// RefreshTask returns task with what the ledger now knows of its epoch.
func (l *Ledger) RefreshTask(task Task, current network.Epoch) Task {
	if scheduled := l.scheduled[task.Epoch]; scheduled != nil {
		task.Roster, task.Scheduled = scheduled.epoch.Roster, scheduled.epoch
	}
	task.SavedHash = l.shares[task.Epoch].epochHash
	task.IsUrgent = !task.hasShare() && task.Epoch <= current
	if needed := l.findNeededSharing(task.Epoch); needed != nil {
		task.Previous, task.IsUrgent = needed.Previous, !task.hasShare() && needed.LastLock != 0
	}
	return task
}

// IsBehind reports whether head has a finished DKG of which the ledger knows neither a share nor a schedule entry.
func (l *Ledger) IsBehind(head *peerpb.BoardHead) bool {
	return slices.ContainsFunc(head.GetBoards(), func(summary *peerpb.BoardSummary) bool {
		epoch := network.Epoch(summary.GetEpoch())
		_, hasShare := l.shares[epoch]
		return summary.GetPhase() == uint32(dkg.PhaseActive) && l.coversEpoch(epoch) && !l.IsErased(epoch) && !hasShare && l.scheduled[epoch] == nil
	})
}

// ListTasks returns the boards of head that need work: first that of the current
// epoch, then the others in ascending order. A board that is not listed need not
// be kept, so a keyper that holds its shares fetches none after a restart.
func (l *Ledger) ListTasks(head *peerpb.BoardHead, chain *network.Chain, current network.Epoch) (tasks []Task) {
	for _, summary := range l.selectBoards(head) {
		roster, err := chain.GetRoster(summary.GetRosterVersion())
		task := Task{
			Epoch:         network.Epoch(summary.GetEpoch()),
			Roster:        roster,
			Coverage:      summary.GetCoverage(),
			RelevantCount: summary.GetRelevantCount(),
		}
		if err != nil || l.IsErased(task.Epoch) {
			continue
		}
		task.AcceptsEntries = summary.GetPhase() < uint32(dkg.PhaseActive) || summary.GetHasLateComplaint()
		task = l.RefreshTask(task, current)
		if !l.prepareResharing(&task, summary) {
			continue
		}
		_, isMember := task.Roster.FindMember(network.RoleKeyper, network.GetIdentity(l.key))
		if task.Dealing != nil || isMember && task.needsWork() {
			tasks = append(tasks, task)
		}
	}
	getRank := func(task Task) network.Epoch {
		if task.Epoch == current {
			return 0
		}
		return task.Epoch
	}
	slices.SortFunc(tasks, func(a, b Task) int { return cmp.Compare(getRank(a), getRank(b)) })
	return tasks
}
