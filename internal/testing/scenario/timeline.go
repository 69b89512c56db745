package scenario

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// triggerLead is how long before a trigger a before_trigger fault strikes.
	triggerLead  = 5 * time.Millisecond
	pollInterval = 10 * time.Millisecond
)

// Event is a fault or its end, as it happened.
type Event struct {
	OffsetMs Figure   `json:"offset_ms"`
	Action   string   `json:"action"`
	Undo     bool     `json:"undo,omitempty"`
	Nodes    []string `json:"nodes"`
}

// timeline applies a scenario's faults to a devnet.
type timeline struct {
	scenario *Scenario
	cluster  *devnet.Cluster
	recorder *recorder
	// recorders is keyed by the market's display name.
	recorders map[string]*recorder
	start     checker.Instant
	onEvent   func(Event)

	mutex sync.Mutex
	// active maps each fault in force to its targets.
	active     map[*Fault][]*devnet.Node
	outages    outageLog
	recoveries map[string]Recovery
	crashes    []string
}

// run returns once every fault has been applied and undone.
func (t *timeline) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for index := range t.scenario.Faults {
		group.Go(func() error {
			if err := t.runFault(ctx, &t.scenario.Faults[index]); err != nil {
				return fmt.Errorf("fault %d (%s): %w", index+1, t.scenario.Faults[index].Action, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (t *timeline) runFault(ctx context.Context, fault *Fault) error {
	end := t.start.Add(t.scenario.Duration.Duration)
	if !sleepUntil(ctx, t.start.Add(fault.At.Duration)) {
		return ctx.Err()
	}
	searchContext, cancel := context.WithDeadline(ctx, time.Unix(0, int64(end)))
	defer cancel()
	nodes, err := t.findTargets(searchContext, fault.targets)
	if err != nil {
		return err
	}
	if err := t.waitForCondition(searchContext, fault.When); err != nil {
		return fmt.Errorf("wait for %s: %w", fault.When, err)
	}

	firstMissed := t.cluster.Genesis.GetDueRound(time.Now())
	t.reportEvent(fault, nodes, false)
	if err := t.apply(fault, nodes); err != nil || fault.Action == actionBackup {
		return err
	}
	appliedAt := checker.Now()
	if fault.For.Duration > 0 {
		end = min(end, checker.Now().Add(fault.For.Duration))
	}
	if !sleepUntil(ctx, end) {
		return ctx.Err()
	}
	t.reportEvent(fault, nodes, true)
	restartedAt := checker.Now()
	if err := t.undo(fault, nodes); err != nil {
		return err
	}
	if fault.Recover {
		if err := t.recoverGateways(ctx, nodes, appliedAt); err != nil {
			return err
		}
	}
	if fault.Name != "" {
		recovery := t.measureRecovery(ctx, nodes, firstMissed, restartedAt)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.recoveries[fault.Name] = recovery
	}
	return nil
}

func (t *timeline) reportEvent(fault *Fault, nodes []*devnet.Node, undo bool) {
	event := Event{OffsetMs: measureMillis(t.start, checker.Now()), Action: fault.Action, Undo: undo}
	for _, target := range nodes {
		event.Nodes = append(event.Nodes, target.Name)
	}
	t.onEvent(event)
}

func (t *timeline) waitForCondition(ctx context.Context, condition string) error {
	switch genesis := t.cluster.Genesis; condition {
	case whenBeforeTrigger:
		next := genesis.GetTriggerTime(genesis.GetDueRound(time.Now().Add(triggerLead)) + 1)
		sleepPrecisely(ctx, checker.Instant(next.UnixNano()).Add(-triggerLead))
	case whenDKG:
		_, err := t.waitForStatus(ctx, t.cluster.GetNodes(network.RoleRegistry), func(status *nodeStatus) bool {
			phase := status.GetDkg().GetPhase()
			return phase != "" && phase != "idle"
		})
		return err
	}
	return ctx.Err()
}

// waitForStatus polls nodes and returns the first whose status is accepted.
func (t *timeline) waitForStatus(ctx context.Context, nodes []*devnet.Node, accept func(*nodeStatus) bool) (*devnet.Node, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	found := make(chan *devnet.Node, len(nodes))
	var polls sync.WaitGroup
	for _, candidate := range nodes {
		polls.Go(func() {
			if t.recorder.pollStatus(ctx, candidate.URL, pollInterval, accept) {
				found <- candidate
				cancel()
			}
		})
	}
	polls.Wait()
	if len(found) == 0 {
		return nil, ctx.Err()
	}
	return <-found, nil
}

// isAffected reports whether a fault in force with one of the actions has target. The caller holds the mutex.
func (t *timeline) isAffected(target *devnet.Node, actions ...string) bool {
	for fault, nodes := range t.active {
		if slices.Contains(actions, fault.Action) && slices.Contains(nodes, target) {
			return true
		}
	}
	return false
}

// updateOutage records whether the conditions of promises 3 and 8 hold. It is called
// after a fault is applied and before it is undone, so an outage is never
// recorded as longer than it was. The caller holds the mutex.
func (t *timeline) updateOutage() {
	countNodes := func(nodes []*devnet.Node) (voterCount, runningCount, usableCount int) {
		for _, member := range nodes {
			if member.NonVoting {
				continue
			}
			if voterCount++; t.isAffected(member, actionKill, actionStop, actionPowerLoss, actionPause) {
				continue
			}
			if runningCount++; !t.isAffected(member, actionPartition, actionFullDisk) {
				usableCount++
			}
		}
		return voterCount, runningCount, usableCount
	}
	roster, now := &t.cluster.Genesis.Roster, checker.Now()
	_, runningKeypers, usableKeypers := countNodes(t.cluster.GetNodes(network.RoleKeyper))
	registryCount, runningRegistries, usableRegistries := countNodes(t.cluster.GetNodes(network.RoleRegistry))
	isOutage := usableKeypers < roster.Threshold || usableRegistries < roster.GetRegistryMajority()
	t.outages.network = UpdateOutages(t.outages.network, isOutage, checker.Outage{
		Start: now, BelowThreshold: runningKeypers < roster.Threshold, WithoutRegistry: runningRegistries < roster.GetRegistryMajority(),
	})
	lacksSchedule := usableKeypers <= len(roster.Keypers)-roster.Threshold || usableRegistries < roster.GetRegistryMajority()
	t.outages.schedule = UpdateOutages(t.outages.schedule, lacksSchedule, checker.Outage{Start: now})
	t.outages.registryAbsences = UpdateOutages(t.outages.registryAbsences, usableRegistries < registryCount, checker.Outage{Start: now})
	for _, market := range roster.ListMarkets() {
		name := market.GetDisplayName()
		gateways := t.cluster.GetGateways(market.Name)
		voterCount, _, usableCount := countNodes(gateways)
		lacksMajority := usableCount <= voterCount/2
		hasFullDisk := slices.ContainsFunc(gateways, func(gateway *devnet.Node) bool { return t.isAffected(gateway, actionFullDisk) })
		t.outages.gateways[name] = UpdateOutages(t.outages.gateways[name], lacksMajority, checker.Outage{Start: now})
		t.outages.fullDisks[name] = UpdateOutages(t.outages.fullDisks[name], lacksMajority && hasFullDisk, checker.Outage{Start: now})
	}
}
