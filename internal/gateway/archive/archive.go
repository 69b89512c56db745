// Package archive collects the keypers' attestations in the bid log and reads proofs from it.
// A gateway has one Archive for each series of package releaseseries.
//
// The leader collects, and a follower only after a proof was overdue. Each verifies an attestation
// against the release before proposing it, so the log holds only valid ones. An attestation
// that is dropped, by a full inbox, a follower or a failed proposal, is pulled from its keyper later.
package archive

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// commitInterval batches a round's attestations and keeps their verification away from its opening.
	commitInterval = 100 * time.Millisecond
	// maxInboxRounds bounds the memory for one keyper's unverified attestations. The puller fetches what does not fit.
	maxInboxRounds = 4096
	// maxLeadRounds is how far beyond the local releases an attestation is kept.
	maxLeadRounds = maxInboxRounds
	// releaseTimeout bounds the wait for a release or schedule entry that the node has to fetch.
	releaseTimeout = 100 * time.Millisecond
	callTimeout    = 3 * time.Second
	// stallDelay is how late a release must be before the prefixes of unfinished batches are archived.
	stallDelay = time.Second
)

// Releases is the part of releasedriver.Releaser that the archive uses.
type Releases interface {
	WaitRelease(context.Context, network.Round) (network.Release, error)
	GetReleasedThrough() network.Round
	FetchAttestations(ctx context.Context, keyper network.Identity, first network.Round, count int) (map[network.Round]network.Attestation, error)
}

// Schedule is the part of releaseseries.Series that the archive uses.
type Schedule interface {
	FetchEntry(context.Context, network.Round) (*network.ScheduleEntry, error)
	GetScheduledRange() (first, last network.Round)
}

// Rosters is the part of registrysync.Follower that the archive uses.
type Rosters interface {
	GetChain() *network.Chain
	GetOldestRosterVersion() uint64
}

// Log is a bidlog.Log, or its bidlog.LockAttestations.
type Log interface {
	AddAttestations(context.Context, []bidlog.RoundAttestation) error
	AcceptsPrefixes() bool
	ReadAttestations(first network.Round, count int) ([][]network.Attestation, error)
	MayHaveLostProof(round network.Round, threshold int) (bool, error)
	WatchAttestations() <-chan struct{}
	GetSalvagedRounds() roundset.Set
	GetHistoryVersion() bidlog.HistoryVersion
	AdvanceCursors(context.Context, bidlog.HistoryVersion, []bidlog.KeyperCursor) error
	ReadCursor(keyper network.Identity) (network.Round, error)
	WaitCurrent(context.Context) error
}

// Config holds an Archive's dependencies.
type Config struct {
	Log      Log
	Releases Releases
	Schedule Schedule
	Rosters  Rosters
	// AttestationID and BatchSize are those of the series.
	AttestationID network.Hash
	BatchSize     int
	// GetLost returns the rounds that have no release, and so need no attestation. It may be nil.
	GetLost     func() roundset.Set
	IsLeader    func() bool
	IsConnected func(network.Identity) bool
	Logger      *slog.Logger
}

type inbox = map[network.Identity]map[network.Round]network.Attestation

// Archive is safe for concurrent use.
type Archive struct {
	Config
	mutex sync.Mutex
	inbox inbox
	// overdueAt is when this gateway, as a follower, last found a proof overdue.
	overdueAt atomic.Pointer[time.Time]
	// isStalled is set while the releases have stopped and the log accepts prefixes of batches.
	isStalled atomic.Bool
}

// New returns an Archive. Its owner runs RunCommitter and RunPuller.
func New(config Config) *Archive { return &Archive{Config: config, inbox: inbox{}} }

// AddAttestations queues a keyper's unverified attestations for consecutive rounds from first. It does not block.
func (a *Archive) AddAttestations(keyper network.Identity, first network.Round, attestations []network.Attestation) {
	if !a.isCollecting() {
		return
	}
	for i, attestation := range attestations[:min(len(attestations), maxInboxRounds)] {
		a.queueAttestation(keyper, first+network.Round(i), attestation)
	}
}

func (a *Archive) queueAttestation(keyper network.Identity, round network.Round, attestation network.Attestation) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.inbox[keyper] == nil {
		a.inbox[keyper] = map[network.Round]network.Attestation{}
	}
	queued, isQueued := a.inbox[keyper][round]
	if isQueued && attestation.Batch.GetRoundCount() >= queued.Batch.GetRoundCount() || !isQueued && len(a.inbox[keyper]) < maxInboxRounds {
		a.inbox[keyper][round] = attestation
	}
}

// GetQueueLength returns the number of attestations that wait for verification.
func (a *Archive) GetQueueLength() (count int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, queued := range a.inbox {
		count += len(queued)
	}
	return count
}

// RunCommitter verifies and commits queued attestations until ctx ends.
func (a *Archive) RunCommitter(ctx context.Context) error {
	ticker := time.NewTicker(commitInterval)
	defer ticker.Stop()
	var releasedThrough network.Round
	releasedAt := time.Now()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		// The limit is one interval old, so that a round has usually opened before its attestations are verified.
		if err := a.commitInbox(ctx, a.takeInbox(releasedThrough)); err != nil && ctx.Err() == nil {
			a.Logger.Debug("attestations not committed; they will be pulled", "error", err)
		}
		if latest := a.Releases.GetReleasedThrough(); latest != releasedThrough {
			releasedThrough, releasedAt = latest, time.Now()
		}
		a.isStalled.Store(time.Since(releasedAt) > a.Rosters.GetChain().Genesis.GetPeriod()+stallDelay && a.Log.AcceptsPrefixes())
	}
}

// takeInbox removes and returns the queued attestations of rounds up to releasedThrough.
func (a *Archive) takeInbox(releasedThrough network.Round) map[network.Round]map[network.Identity]network.Attestation {
	rounds := map[network.Round]map[network.Identity]network.Attestation{}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for keyper, queued := range a.inbox {
		for round, attestation := range queued {
			if round <= releasedThrough {
				if rounds[round] == nil {
					rounds[round] = map[network.Identity]network.Attestation{}
				}
				rounds[round][keyper] = attestation
			}
			if round <= releasedThrough || (releasedThrough > 0 && round > releasedThrough+maxLeadRounds) {
				delete(queued, round)
			}
		}
		if len(queued) == 0 {
			delete(a.inbox, keyper)
		}
	}
	return rounds
}

func (a *Archive) isLost(round network.Round) bool {
	return a.GetLost != nil && a.GetLost().Contains(round)
}

// containsKeyper reports whether the keyper at index has an attestation of at least roundCount rounds among those of one batch.
func containsKeyper(attestations []network.Attestation, index, roundCount int) bool {
	return slices.ContainsFunc(attestations, func(attestation network.Attestation) bool {
		return int(attestation.Keyper) == index && attestation.Batch.GetRoundCount() >= roundCount
	})
}
