package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// NodeReport is one node's own, unsigned status, or the reason why it gave none.
type NodeReport struct {
	Role   network.Role
	Member network.Member
	// Market is the name of a gateway's market. It is empty for the default market and for other roles.
	Market string
	Status *tuvalov1.NodeStatus
	Err    error
}

// GetStatus asks every node of the latest known roster once, without retries, and waits
// for each until ctx ends. The client of a named market omits the gateways of other markets.
func (c *Client) GetStatus(ctx context.Context) []NodeReport {
	var reports []NodeReport
	chain := c.GetChain()
	for _, role := range []network.Role{network.RoleRegistry, network.RoleKeyper} {
		for _, member := range chain.GetLatestRoster().GetMembers(role) {
			reports = append(reports, NodeReport{Role: role, Member: member})
		}
	}
	for _, market := range chain.GetLatestRoster().ListMarkets() {
		if chain.IsDefaultMarket() || market.ComputeID(chain.ID) == chain.MarketID {
			for _, member := range market.Gateways {
				reports = append(reports, NodeReport{Role: network.RoleGateway, Member: member, Market: market.Name})
			}
		}
	}
	return c.fillReports(ctx, reports)
}

// GetStatusOfRemovedNodes is GetStatus for the keypers and registry nodes that a roster from firstVersion
// on lists, but the latest does not. They release and anchor the rounds of their last epochs.
func (c *Client) GetStatusOfRemovedNodes(ctx context.Context, firstVersion uint64) []NodeReport {
	chain, isListed := c.GetChain(), map[network.Identity]bool{}
	var reports []NodeReport
	for count := chain.GetLatestRoster().Version + 1; count > firstVersion; count-- {
		roster, _ := chain.GetRoster(count - 1)
		for _, role := range []network.Role{network.RoleRegistry, network.RoleKeyper} {
			for _, member := range roster.GetMembers(role) {
				if roster != chain.GetLatestRoster() && !isListed[member.Identity] {
					reports = append(reports, NodeReport{Role: role, Member: member})
				}
				isListed[member.Identity] = true
			}
		}
	}
	return c.fillReports(ctx, reports)
}

func (c *Client) fillReports(ctx context.Context, reports []NodeReport) []NodeReport {
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	chain := c.GetChain()
	var requests sync.WaitGroup
	for index := range reports {
		report := &reports[index]
		requests.Go(func() { report.Status, report.Err = c.nodes.getEndpoint(report.Member).fetchStatus(ctx, chain.ID) })
	}
	requests.Wait()
	return reports
}

// Progress is the position of the network as the gateways report it. It is not
// signed and is used only to choose rounds.
type Progress struct {
	// TriggeredRound is the highest round that has been triggered.
	TriggeredRound      network.Round
	FirstScheduledRound network.Round
	// LastScheduledRound is the highest round that a bid can be sealed to.
	LastScheduledRound network.Round
	// CutoffRound is the highest round that takes no more bids. It is ahead of TriggeredRound during the cutoff
	// margin, and while triggers are overdue.
	CutoffRound network.Round

	// These are the highest of the gateways that have answered; see NodeStatus.
	cutoffMargin, neededMargin time.Duration
}

// maxCutoffWait bounds how long silent gateways delay the progress, which registry nodes give without the cutoff.
const maxCutoffWait = 5 * time.Second

// GetProgress returns the network's current trigger and schedule horizon.
func (c *Client) GetProgress(ctx context.Context) (Progress, error) {
	return c.fetchProgress(ctx, limitToHalfOfDeadline(ctx, maxCutoffWait))
}

func (c *Client) fetchProgress(ctx context.Context, cutoffWait time.Duration) (Progress, error) {
	progress, _, err := c.observeProgress(ctx, cutoffWait, false)
	return progress, err
}

var errInconclusiveTrigger = errors.New("the nodes receive no triggers, and their last one is behind the local clock")

// waitConclusiveProgress repeats the query until it shows which rounds are due. No bid is admitted without triggers anyway.
func (c *Client) waitConclusiveProgress(ctx context.Context, cutoffWait time.Duration, requiresCutoff bool) (Progress, error) {
	var retry retryCounter
	for {
		progress, isConclusive, err := c.observeProgress(ctx, cutoffWait, requiresCutoff)
		if err != nil || isConclusive {
			return progress, err
		}
		if !wakeup.Sleep(ctx, retry.drawNextDelay()) {
			return Progress{}, fmt.Errorf("get the current round: %w", explainTimeout(ctx, errInconclusiveTrigger))
		}
	}
}

// observeProgress asks registry nodes only once a gateway has answered, all gateways have failed, or cutoffWait has passed.
// With requiresCutoff it asks them only after a gateway's answer, and waits that long for a gateway that is ready or leads.
// An inconclusive answer is not recorded, and its CutoffRound is only a lower bound.
func (c *Client) observeProgress(ctx context.Context, cutoffWait time.Duration, requiresCutoff bool) (_ Progress, isConclusive bool, _ error) {
	var (
		mutex sync.Mutex
		// Only gateways know the cutoff, and the answer with the highest trigger may be a registry node's.
		cutoff, gatewayTrigger network.Round
		margin, neededMargin   time.Duration
		observation            *triggerObservation
		failed                 = map[*endpoint]bool{}
		startedAt              = time.Now()
		firstAnswerAt          time.Time
	)
	mayWaitForGateway := func() bool { return len(failed) < len(c.nodes.listGateways()) && time.Since(startedAt) < cutoffWait }
	listNodes := func() []*endpoint {
		mutex.Lock()
		defer mutex.Unlock()
		if observation != nil {
			// The first answer disagrees with the local clock, and all gateways may lag together.
			return c.nodes.listCandidates(network.RoleRegistry, network.RoleGateway)
		}
		// A retired market has no gateways.
		if gateways := c.nodes.listGateways(); len(gateways) > 0 && (requiresCutoff || mayWaitForGateway()) {
			return gateways
		}
		return c.nodes.listCandidates(network.RoleGateway, network.RoleRegistry)
	}
	progress, err := callForHighest(ctx, c, listNodes, func(ctx context.Context, node *endpoint) (Progress, network.Round, error) {
		sentAt := time.Now()
		progress, status, err := c.fetchNodeProgress(ctx, node)
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			failed[node] = true
			return Progress{}, 0, err
		}
		if status.GetCutoffRound() > 0 {
			gatewayTrigger = max(gatewayTrigger, progress.TriggeredRound)
			margin = max(margin, time.Duration(status.GetCutoffMarginMs())*time.Millisecond)
			neededMargin = max(neededMargin, time.Duration(status.GetNeededMarginMs())*time.Millisecond)
		}
		cutoff = max(cutoff, min(network.Round(status.GetCutoffRound()), c.genesis.GetMaxRound()))
		if requiresCutoff && observation == nil && len(status.GetProblems()) > 0 && status.GetRaftState() != "leader" {
			// An unready follower may have an old margin, and one that has not caught up since its start may have none.
			if failed[node] = true; status.GetRaftState() == "recovering" || mayWaitForGateway() {
				return Progress{}, 0, fmt.Errorf("not ready: %s", strings.Join(status.GetProblems(), "; "))
			}
		}
		if observation == nil {
			firstAnswerAt = time.Now()
		}
		observation = mergeObservations(observation, newTriggerObservation(c.genesis, status, sentAt))
		return progress, progress.TriggeredRound, nil
	})
	if err != nil {
		return Progress{}, false, fmt.Errorf("get the current round: %w", err)
	}
	if isConclusive = !observation.isInconclusive(c.genesis, requiresCutoff); isConclusive {
		c.triggers.recordObservation(c.genesis, observation)
	}
	// Rounds have gone on closing while the first answer was compared with those of other nodes.
	switch comparisonTime := time.Since(firstAnswerAt); {
	case observation.isOffsetApproximate:
		if comparisonTime >= maxHedgeWait {
			cutoff = min(max(cutoff, observation.round)+network.Round(comparisonTime/c.genesis.GetPeriod()), c.genesis.GetMaxRound())
		}
	case gatewayTrigger < observation.round || comparisonTime > clockTolerance:
		networkTime := observation.receivedAt.Add(observation.clockOffset + time.Since(observation.receivedAt))
		cutoff = max(cutoff, c.genesis.GetDueRound(networkTime.Add(margin)))
	}
	progress.CutoffRound = max(cutoff, observation.round, c.triggers.getReleasedRound())
	progress.cutoffMargin, progress.neededMargin = margin, neededMargin
	return progress, isConclusive, nil
}

func (c *Client) fetchNodeProgress(ctx context.Context, node *endpoint) (Progress, *tuvalov1.NodeStatus, error) {
	status, err := node.fetchStatus(ctx, c.GetChain().ID)
	if err != nil {
		return Progress{}, nil, err
	}
	if status.GetLastScheduledRound() == 0 || (status.GetTriggeredRound() == 0 && time.Now().After(c.genesis.Time)) {
		return Progress{}, nil, errors.New("no trigger or schedule yet: " + strings.Join(status.GetProblems(), "; "))
	}
	progress := Progress{
		TriggeredRound:      network.Round(status.GetTriggeredRound()),
		FirstScheduledRound: network.Round(status.GetFirstScheduledRound()),
		LastScheduledRound:  network.Round(status.GetLastScheduledRound()),
	}
	return progress, status, markInvalid(errors.Join(c.genesis.CheckRound(max(progress.TriggeredRound, 1)), c.genesis.CheckRound(progress.FirstScheduledRound)))
}

// FindRoundAfter returns the round that is offset rounds after the network's latest
// cutoff: offset 1 is the first round that still takes bids and is outside the send margin, for less than one period.
// Offset 0 is the latest triggered round. A wrong local clock does not change the result.
// Only gateways know the cutoff, so with a positive offset it waits until one answers.
func (c *Client) FindRoundAfter(ctx context.Context, offset uint64) (network.Round, error) {
	return c.findRoundAfter(ctx, offset, true)
}

// EstimateRoundAfter is FindRoundAfter, but counts from the latest due round if no gateway
// answers. The result may then be closed, so use it to read a round and not to bid.
func (c *Client) EstimateRoundAfter(ctx context.Context, offset uint64) (network.Round, error) {
	return c.findRoundAfter(ctx, offset, false)
}

func (c *Client) findRoundAfter(ctx context.Context, offset uint64, requiresCutoff bool) (_ network.Round, err error) {
	var progress Progress
	if cutoffWait := limitToHalfOfDeadline(ctx, maxCutoffWait); offset == 0 {
		progress, err = c.fetchProgress(ctx, cutoffWait)
	} else {
		progress, err = c.waitConclusiveProgress(ctx, cutoffWait, requiresCutoff)
	}
	if err != nil {
		return 0, err
	}
	current := max(progress.TriggeredRound, progress.FirstScheduledRound-1)
	if offset > 0 {
		current = max(current, progress.CutoffRound)
	}
	if offset > 0 && requiresCutoff {
		current = max(current, min(c.triggers.getLastDueRound(c.genesis), c.genesis.GetMaxRound()))
	}
	if offset > uint64(c.genesis.GetMaxRound()-current) {
		return 0, fmt.Errorf("round %d + %d is beyond the highest valid round %d", current, offset, c.genesis.GetMaxRound())
	}
	return current + network.Round(offset), nil
}

// FindRoundAt returns the first round that is not due before instant, so a bid
// sealed to it stays secret at least until then.
func (c *Client) FindRoundAt(instant time.Time) (network.Round, error) {
	return c.genesis.FindRoundAt(instant)
}

// callForHighest asks for a value that grows with the round, such as the latest
// release. A node that is cut off gives an old one. So an answer that disagrees
// with the local clock is compared with the answers of other nodes, and the one
// with the highest round is returned.
func callForHighest[T any](ctx context.Context, c *Client, listNodes func() []*endpoint, ask func(context.Context, *endpoint) (T, network.Round, error)) (T, error) {
	const comparedNodeCount = 3
	type answer struct {
		node  *endpoint
		value T
		round network.Round
	}
	var highest answer
	answered := map[*endpoint]bool{}
	listRemaining := func() (remaining []*endpoint) {
		for _, node := range listNodes() {
			if !answered[node] {
				remaining = append(remaining, node)
			}
		}
		return remaining
	}
	for len(answered) < comparedNodeCount && len(listRemaining()) > 0 {
		next, err := callNodes(ctx, c, callPlan{listNodes: listRemaining, refusalCount: scheduleRefusalCount}, func(ctx context.Context, node *endpoint) (answer, error) {
			value, round, err := ask(ctx, node)
			return answer{node, value, round}, err
		})
		if err != nil {
			if len(answered) == 0 {
				return highest.value, err
			}
			break
		}
		if next.round >= highest.round {
			highest = next
		}
		if highest.round == c.genesis.GetDueRound(time.Now()) {
			break
		}
		if answered[next.node] = true; len(answered) == 1 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, maxHedgeWait)
			defer cancel()
		}
	}
	return highest.value, nil
}
