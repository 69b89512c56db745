// Package registrysync keeps a node up to date with the registry: the roster chain,
// the schedule, the trigger and the erasure of finished epochs. It runs in all
// three roles and serves what it holds to peers and clients.
//
// Invariants:
//   - Everything that it returns has been verified against the genesis file, so
//     any peer may be its source.
//   - Nothing that it returns ever moves backwards within one process.
//   - Clients see only what no restore of the registry can lose (ConfirmedSchedule).
//   - Only a confirmation waits for a write, at a keyper. A missing or damaged file is fetched again.
package registrysync

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb/peerpbconnect"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// triggerTimeout is how late a trigger may be before the node reports a problem.
const triggerTimeout = 3 * time.Second

// Follower is safe for concurrent use.
type Follower struct {
	config Config
	// view is replaced only under updateMutex.
	view        atomic.Pointer[view]
	updateMutex sync.Mutex
	// unconfirmedImportCount counts the imported entries below the head that no registry node has supplied as confirmed.
	// It grows only under updateMutex.
	unconfirmedImportCount atomic.Uint64

	dkg         atomic.Pointer[tuvalov1.DkgStatus]
	peerRosters atomic.Pointer[[]*network.Roster]
	// keptRosters is the argument of KeepKeypers, which then signals keptChanged.
	keptRosters atomic.Pointer[[]*network.Roster]
	keptChanged chan struct{}

	store     *store
	triggers  *triggers
	probes    *probes
	heads     *heads
	voters    *voterTracker
	marks     *marks
	proposals *proposalCopies
	// fileRosterVersion is the last in Config.RosterFile, which a node has served before.
	fileRosterVersion uint64
	releaseSource     func() network.Round
	isMinimumLifted   func() bool
	hasCaughtUp       func() bool
	// checkRemainingWork fails while a removed node has to keep running although its last epoch is erased.
	checkRemainingWork func() error
	// demands queues rounds whose entries a caller missed.
	demands         chan network.Round
	lookupSemaphore *semaphore.Weighted

	subscribers wakeup.Subscribers
	// progress announces a new view, a higher confirmed mark and a write of the state file.
	progress wakeup.Broadcast
}

// view is one immutable state of the rosters and the schedule.
type view struct {
	chain *network.Chain
	first *network.ScheduleEntry
	// recent holds up to recentEntryCount entries with the highest known indexes, ascending.
	recent  []*network.ScheduleEntry
	erasure schedule.Erasure
	// oldestRosterVersion is the first roster whose members are still peers.
	oldestRosterVersion uint64
	// replaced is closed when a newer view is published.
	replaced chan struct{}
}

func (v *view) getEntryCount() uint64 {
	if len(v.recent) == 0 {
		return 0
	}
	return v.recent[len(v.recent)-1].Assignment.Index + 1
}

// getRange returns 0, 0 while the schedule is empty.
func (v *view) getRange() (first, last network.Round) {
	if len(v.recent) == 0 {
		return 0, 0
	}
	return v.first.Assignment.FirstRound, v.recent[len(v.recent)-1].Assignment.LastRound
}

// New loads the local copy and registers the follower's handlers and tasks.
func New(config Config) (*Follower, error) {
	f := &Follower{
		config: config, store: &store{config: config}, keptChanged: make(chan struct{}, 1), checkRemainingWork: func() error { return nil },
		demands: make(chan network.Round, maxDemandCount), lookupSemaphore: semaphore.NewWeighted(1),
	}
	f.releaseSource = func() network.Round { return 0 }
	f.isMinimumLifted = func() bool { return false }
	f.hasCaughtUp = func() bool { return false }
	f.marks, f.heads = newMarks(f), newHeads(f)
	err := f.loadFiles()
	if err != nil {
		return nil, err
	}
	loaded := f.view.Load()
	if f.voters, err = newVoterTracker(f); err != nil {
		return nil, err
	}
	f.setPeers(loaded.oldestRosterVersion)
	f.triggers, f.probes = newTriggers(f), newProbes(f)

	config.Mesh.HandleCall(transport.KindScheduleFetch, f.serveFetch)
	config.Mesh.HandleCall(transport.KindScheduleCopy, f.serveCopy)
	config.Public.Handle(tuvalov1connect.NewScheduleServiceHandler(scheduleService{f}, node.HandlerOptions))
	config.Public.Handle(peerpbconnect.NewRetirementServiceHandler(retirementService{f}, node.HandlerOptions))
	config.Go("retirement check", f.runRetirementCheck)
	config.Go("trigger delay", f.triggers.runDelayCorrection)
	config.Go("schedule fetch", f.runFetch)
	config.Go("confirmed marks", f.marks.run)
	config.Go("schedule comparison", f.runComparison)
	config.Go("schedule lookup", f.runDemands)
	config.Go("schedule store", f.runStore)
	config.Go("schedule scrub", f.runScrub)
	config.Go("peer list", func(ctx context.Context) error { return f.runPeers(ctx, loaded.oldestRosterVersion) })
	config.OnStatus(f.fillStatus)
	f.registerMetrics()
	return f, nil
}

// GetChain returns the roster chain.
func (f *Follower) GetChain() *network.Chain { return f.view.Load().chain }

// GetScheduledRange returns the first and last scheduled rounds, or 0, 0 while the schedule is empty.
func (f *Follower) GetScheduledRange() (first, last network.Round) { return f.view.Load().getRange() }

// GetEntryCount returns the length of the schedule.
func (f *Follower) GetEntryCount() uint64 { return f.view.Load().getEntryCount() }

// GetOldestRosterVersion returns the roster version of the first epoch that is not erased, or a lower one.
func (f *Follower) GetOldestRosterVersion() uint64 { return f.view.Load().oldestRosterVersion }

// GetErasure returns the latest verified erasure.
func (f *Follower) GetErasure() schedule.Erasure { return f.view.Load().erasure }

// GetDKGStatus returns a registry node's unsigned report on the newest DKG, or
// nil before the first report. The caller must not modify it.
func (f *Follower) GetDKGStatus() *tuvalov1.DkgStatus { return f.dkg.Load() }

// Subscribe returns a channel of capacity 1 that is signalled after each new
// trigger, entry, roster or erasure. A subscription lasts as long as the node.
func (f *Follower) Subscribe() <-chan struct{} { return f.subscribers.Subscribe() }

// Source is a registry node's replicated state, from which its own follower is fed.
type Source interface {
	// ReadEntries returns up to count consecutive signed entries from index first.
	ReadEntries(first uint64, count int) ([]*peerpb.ScheduleEntry, error)
}

// SetSource makes the follower read old entries from source before it asks
// peers. It may be called only during setup.
func (f *Follower) SetSource(source Source) { f.store.source = source }

// SetDKGStatus sets the report that a registry node announces.
func (f *Follower) SetDKGStatus(status *tuvalov1.DkgStatus) {
	if previous := f.dkg.Swap(status); previous.GetEpoch() != status.GetEpoch() || previous.GetPhase() != status.GetPhase() {
		wakeup.Signal(f.heads.changed)
	}
}

func (f *Follower) fillStatus(status *tuvalov1.NodeStatus) {
	current := f.view.Load()
	first, last := current.getRange()
	reported := f.triggers.reported.Load()
	latest, receivedAt := f.GetTrigger()
	status.FirstScheduledRound, status.LastScheduledRound = uint64(first), uint64(last)
	if round := reported.trigger.GetRound(); round > 0 {
		status.TriggeredRound, status.TriggerAgeMs = uint64(round), new(uint64(reported.getAge().Milliseconds()))
	}
	status.OldestRosterVersion = new(current.oldestRosterVersion)
	for _, roster := range f.ListKeptRosters() {
		*status.OldestRosterVersion = min(*status.OldestRosterVersion, roster.Version)
	}
	status.RosterVersion, status.Dkg = current.chain.GetLatestRoster().Version, f.GetDKGStatus()
	if entry, err := f.GetEntry(latest.GetRound()); err == nil {
		status.Epoch = uint64(entry.Assignment.Epoch)
	}
	if f.isRetired() {
		status.Problems = append(
			status.Problems,
			"the node is retired: it was removed from the roster and its last epoch is erased; stop it",
		)
	} else if err := f.checkRemainingWork(); err != nil && f.IsLastEpochErased() {
		status.Problems = append(status.Problems, err.Error())
	} else if last == 0 {
		status.Problems = append(status.Problems, "no epoch is scheduled yet")
	} else if latest.GetRound() > last {
		status.Problems = append(
			status.Problems,
			fmt.Sprintf("round %d is due, but the schedule ends at round %d", latest.GetRound(), last),
		)
	}
	if latest.GetRound() == 0 {
		status.Problems = append(status.Problems, "no trigger has been received yet")
	} else if silence := time.Since(receivedAt); silence > current.chain.Genesis.GetPeriod()+triggerTimeout {
		status.Problems = append(status.Problems, fmt.Sprintf("no trigger has been received for %s", silence.Round(time.Second)))
	} else if status.GetTriggeredRound() == 0 {
		status.Problems = append(status.Problems, "no registry majority has confirmed the age of the first trigger yet")
	}
}

func (f *Follower) registerMetrics() {
	addGauge := func(name, help string, read func() float64) {
		promauto.With(f.config.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
	}
	addGauge("tuvalo_triggered_round", "Highest round that a registry majority has ticked.", func() float64 {
		return float64(f.getTriggeredRound())
	})
	addGauge("tuvalo_schedule_horizon_seconds", "Time from the triggered round to the last scheduled round.", func() float64 {
		_, last := f.GetScheduledRange()
		return (float64(last) - float64(f.getTriggeredRound())) * f.config.Chain.Genesis.GetPeriod().Seconds()
	})
	addGauge("tuvalo_unconfirmed_assignments", "Signed assignments that too few keypers are known to have stored.", func() float64 {
		confirmedCount := f.GetConfirmedMark().EntryCount
		return float64(f.GetEntryCount() - confirmedCount)
	})
	addGauge("tuvalo_epoch_duration_seconds", "Duration of a newly scheduled epoch.", func() float64 {
		return float64(f.config.Chain.Genesis.EpochRounds) * f.config.Chain.Genesis.GetPeriod().Seconds()
	})
	addGauge(
		"tuvalo_roster_version",
		"Latest known roster version.",
		func() float64 { return float64(f.GetChain().GetLatestRoster().Version) },
	)
	addGauge("tuvalo_node_retired", "1 if the node was removed from the roster, its last epoch is erased, and its group no longer needs it.", func() float64 {
		if f.isRetired() {
			return 1
		}
		return 0
	})
	addGauge(
		"tuvalo_erased_epoch",
		"Highest epoch whose secret shares may be erased.",
		func() float64 { return float64(f.GetErasure().Epoch) },
	)
}
