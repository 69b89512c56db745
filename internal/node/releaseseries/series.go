// Package releaseseries defines the two sequences of keys that keypers release: those of the rounds, and those of the auctions' locks.
//
// One implementation of the release machine, its driver, the relay and the proof archive serves both. For locks, it takes
// a lock's number wherever it says "round". A Series holds everything else that differs. See journal/auction-releases.md.
package releaseseries

import (
	"context"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Schedule says which committee releases each round, and which rounds are due. It is safe for concurrent use.
type Schedule interface {
	// GetEntry does not wait for an entry that the node lacks, and FetchEntry does.
	GetEntry(network.Round) (*network.ScheduleEntry, error)
	FetchEntry(context.Context, network.Round) (*network.ScheduleEntry, error)
	// GetScheduledRange returns 0, 0 while the schedule is empty.
	GetScheduledRange() (first, last network.Round)
	// GetDue returns the last round that a verified trigger covers, and the monotonic time since which the node knows that.
	GetDue() (network.Round, time.Time)
	// GetErased returns the rounds that cannot be released again.
	GetErased() roundset.Set
	// Subscribe returns a channel of capacity 1 that is signalled after each change of these results.
	Subscribe() <-chan struct{}
	// ReportPeerRound notes that peer has sent a message about round. It does not block.
	ReportPeerRound(peer network.Identity, round network.Round)
}

// Kinds are the transport kinds of one series.
type Kinds struct {
	Release, FetchReleases, RelayReleases, Attestations, FetchAttestations, CheckArchived transport.Kind
}

// Series is immutable.
type Series struct {
	Schedule
	Kinds  Kinds
	Domain threshold.Domain
	// AttestationID is the first value that an attestation signs.
	AttestationID network.Hash
	IsLocks       bool
	// BatchSize is the argument of network.ScheduleEntry.GetBatch. It is 0 for locks, which are attested singly.
	BatchSize int
}

// GetUnit returns the word that precedes a number of the series in a message.
func (s *Series) GetUnit() string {
	if s.IsLocks {
		return "auction lock"
	}
	return "round"
}

// NewRounds returns the series of the rounds that follower knows.
func NewRounds(follower *registrysync.Follower) *Series {
	chain := follower.GetChain()
	return &Series{
		Schedule: roundSchedule{follower}, Domain: threshold.NewRoundDomain(chain), AttestationID: chain.ID, BatchSize: chain.Genesis.GetBatchSize(),
		Kinds: Kinds{
			transport.KindRelease, transport.KindFetchReleases, transport.KindRelayReleases,
			transport.KindAttestations, transport.KindFetchAttestations, transport.KindCheckArchived,
		},
	}
}

type roundSchedule struct{ *registrysync.Follower }

func (s roundSchedule) GetDue() (network.Round, time.Time) {
	due, receivedAt := s.GetTrigger()
	return due.GetRound(), receivedAt
}

func (s roundSchedule) GetErased() roundset.Set { return roundset.New(1, s.GetErasure().LastRound) }

// ReportPeerRound does nothing, because the schedule is known an epoch ahead of any message.
func (roundSchedule) ReportPeerRound(network.Identity, network.Round) {}
