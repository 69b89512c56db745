package livepage

import (
	"context"
	"slices"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/releasedriver"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// windowRounds is the number of recent rounds in the latency and participation figures.
	windowRounds = 60
	// listedRounds is the number of recent rounds that carry their keys.
	listedRounds = 8
	// maxScheduleEntries bounds the walk through the schedule.
	maxScheduleEntries = 32
)

// Schedule is the part of registrysync.Follower that the page reads.
type Schedule interface {
	GetChain() *network.Chain
	SyncSchedule(context.Context) error
	FetchEntry(context.Context, network.Round) (*network.ScheduleEntry, error)
	GetEntry(network.Round) (*network.ScheduleEntry, error)
}

// Releases is the part of releasedriver.Releaser that the page reads.
type Releases interface {
	GetReports(count int) []releasedriver.Report
	WaitRelease(context.Context, network.Round) (network.Release, error)
}

// Config holds the gateway's components.
type Config struct {
	GetStatus   func() *tuvalov1.NodeStatus
	Schedule    Schedule
	Releases    Releases
	History     History
	Auctions    Auctions
	IsConnected func(network.Identity) bool
	// HasLockRelease reports whether the key of the auction with a lock number is released.
	HasLockRelease func(network.Round) bool
	// ExplainRefusals says why the bid log takes no bid, or returns "".
	ExplainRefusals func() string
}

type snapshot struct {
	Gateway        string              `json:"gateway"`
	NetworkID      network.Hash        `json:"network_id"`
	Problems       []string            `json:"problems,omitempty"`
	GenesisTime    time.Time           `json:"genesis_time"`
	PeriodMillis   uint64              `json:"period_ms"`
	TriggeredRound uint64              `json:"triggered_round"`
	ReleasedRound  uint64              `json:"released_round"`
	ScheduledRound uint64              `json:"last_scheduled_round"`
	Health         health              `json:"health"`
	Committee      groupState          `json:"committee"`
	Registry       groupState          `json:"registry"`
	Gateways       groupState          `json:"gateways"`
	WindowRounds   int                 `json:"window_rounds"`
	Keypers        []keyperState       `json:"keypers"`
	Rounds         []roundState        `json:"rounds,omitempty"`
	Epochs         []epochSpan         `json:"epochs,omitempty"`
	DKG            *tuvalov1.DkgStatus `json:"dkg"`
	// DKGKeyperCount is the size of the latest roster, which a new DKG uses.
	DKGKeyperCount int `json:"dkg_keyper_count"`

	Anchors            *tuvalov1.AnchorStatus `json:"anchors,omitempty"`
	CutoffMarginMillis uint32                 `json:"cutoff_margin_ms"`
	NeededMarginMillis uint32                 `json:"needed_margin_ms"`
	// Markets is empty in a network without named markets.
	Markets  []marketLink   `json:"markets,omitempty"`
	Auctions []auctionState `json:"auctions,omitempty"`
}

// marketLink leads to the page of one market's first gateway. Gateways of different markets know nothing else of each other.
type marketLink struct {
	Name       string `json:"name"`
	URL        string `json:"url"`
	IsCurrent  bool   `json:"current"`
	IsRetiring bool   `json:"retiring"`
}

type keyperState struct {
	Name string `json:"name"`
	// RoundCount counts the rounds of the window for which a share or an attestation has arrived.
	RoundCount int `json:"round_count"`
	// Active is set if one of them is among the last two rounds.
	Active bool `json:"active"`
}

type roundState struct {
	Round network.Round `json:"round"`
	// LatencyMillis counts from the due time. It is nil while the round is not released.
	LatencyMillis *float64 `json:"latency_ms"`
	IsLate        bool     `json:"late"`
	KeyperCount   int      `json:"keyper_count"`
	// Key is set for the listed rounds only.
	Key network.G2 `json:"key,omitzero"`
}

type epochSpan struct {
	Epoch     network.Epoch `json:"epoch"`
	LastRound network.Round `json:"last_round"`
}

func (s *server) buildSnapshot() snapshot {
	status, chain := s.GetStatus(), s.Schedule.GetChain()
	reports := s.Releases.GetReports(windowRounds)
	current := network.Round(max(status.GetTriggeredRound(), status.GetFirstScheduledRound()))
	committee := chain.GetLatestRoster()
	if entry, err := s.Schedule.GetEntry(current); err == nil {
		committee = entry.Epoch.Roster
	}
	// The registry also ticks before the first scheduled round, and those rounds do not exist.
	reports = slices.DeleteFunc(reports, func(report releasedriver.Report) bool {
		return status.GetFirstScheduledRound() == 0 || uint64(report.Round) < status.GetFirstScheduledRound()
	})
	state := snapshot{
		Gateway: status.GetName(), NetworkID: chain.ID, Problems: status.GetProblems(),
		GenesisTime: chain.Genesis.Time, PeriodMillis: chain.Genesis.PeriodMillis,
		TriggeredRound: status.GetTriggeredRound(), ReleasedRound: status.GetReleasedRound(), ScheduledRound: status.GetLastScheduledRound(),
		Committee: s.describeGroup(committee.Keypers), WindowRounds: windowRounds,
		Registry: s.describeGroup(chain.GetLatestRoster().GetMembers(network.RoleRegistry)),
		Gateways: s.describeGroup(chain.GetGateways()),
		Keypers:  listKeypers(committee, reports), Rounds: s.listRounds(reports), Epochs: s.listEpochs(current),
		DKG: status.GetDkg(), DKGKeyperCount: len(chain.GetLatestRoster().Keypers),
		Anchors: status.GetAnchors(), CutoffMarginMillis: status.GetCutoffMarginMs(), NeededMarginMillis: status.GetNeededMarginMs(),
		Markets: listMarkets(chain), Auctions: s.listNewestAuctions(chain.MarketID, status),
	}
	state.Committee.NeededCount = committee.Threshold
	if status.SpareKeyperCount != nil {
		// A connected keyper that has no usable share does not count.
		state.Committee.UpCount = min(state.Committee.UpCount, committee.Threshold+int(status.GetSpareKeyperCount()))
	}
	var lastReleaseAt time.Time
	for _, report := range reports {
		if report.ReleasedAt.After(lastReleaseAt) {
			lastReleaseAt = report.ReleasedAt
		}
	}
	state.Health = s.assessHealth(&state, status, lastReleaseAt)
	return state
}

func listMarkets(chain *network.Chain) (links []marketLink) {
	roster := chain.GetLatestRoster()
	if len(roster.Markets) == 0 {
		return nil
	}
	for _, market := range roster.ListMarkets() {
		links = append(links, marketLink{
			Name: market.GetDisplayName(), URL: market.Gateways[0].URL,
			IsCurrent: market.ComputeID(chain.ID) == chain.MarketID, IsRetiring: market.Retiring,
		})
	}
	return links
}

func listKeypers(committee *network.Roster, reports []releasedriver.Report) []keyperState {
	keypers := make([]keyperState, len(committee.Keypers))
	for index, member := range committee.Keypers {
		keypers[index].Name = member.Name
		for position, report := range reports {
			if report.Arrivals[member.Identity] != 0 {
				keypers[index].RoundCount++
				// The last round's shares may still be on their way.
				keypers[index].Active = position >= len(reports)-2
			}
		}
	}
	return keypers
}

func (s *server) listRounds(reports []releasedriver.Report) []roundState {
	// With an ended context, WaitRelease returns a held release and waits for no other.
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	rounds := make([]roundState, len(reports))
	for position, report := range reports {
		rounds[position] = roundState{Round: report.Round, KeyperCount: len(report.Arrivals)}
		if !report.Released {
			continue
		}
		// If this gateway's clock is slow, the time since the trigger's arrival is the better bound.
		latency := max(report.Latency, report.ReleasedAt.Sub(s.Schedule.GetChain().Genesis.GetTriggerTime(report.Round)))
		rounds[position].LatencyMillis = new(float64(latency.Microseconds()) / 1000)
		rounds[position].IsLate = latency > node.RoundDeadline
		if position >= len(reports)-listedRounds {
			if release, err := s.Releases.WaitRelease(ended, report.Round); err == nil {
				rounds[position].Key = release.Key
			}
		}
	}
	return rounds
}

// listEpochs returns the epochs from round on, with an epoch's extensions merged.
func (s *server) listEpochs(round network.Round) (epochs []epochSpan) {
	for range maxScheduleEntries {
		entry, err := s.Schedule.GetEntry(round)
		if err != nil {
			break
		}
		if len(epochs) == 0 || epochs[len(epochs)-1].Epoch != entry.Assignment.Epoch {
			epochs = append(epochs, epochSpan{Epoch: entry.Assignment.Epoch})
		}
		epochs[len(epochs)-1].LastRound, round = entry.Assignment.LastRound, entry.Assignment.LastRound+1
	}
	return epochs
}
