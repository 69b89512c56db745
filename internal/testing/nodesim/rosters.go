package nodesim

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	addedMarket = "added"
	// With longer epochs, a new committee would not take over during the run.
	maxHandoverEpochDuration = 30 * time.Second
)

// retryUntilDone returns nil once try has, or try's last error once ctx has ended.
func retryUntilDone(ctx context.Context, try func() error) error {
	for {
		if err := try(); err == nil || !wakeup.Sleep(ctx, pollInterval) {
			return err
		}
	}
}

func waitUntilCaughtUp(ctx context.Context, added machines) error {
	return retryUntilDone(ctx, func() error {
		if len(added.filter((*machine).isCaughtUp)) < len(added) {
			return fmt.Errorf("%s did not become ready", added)
		}
		return nil
	})
}

// changeRoster runs change unless another one is in progress, because the runbook allows one at a time.
func (s *simulation) changeRoster(change func(context.Context, *client.Client) error) {
	if s.isChangingRoster {
		return
	}
	s.isChangingRoster = true
	defer func() { s.isChangingRoster = false }()
	s.requireProgress(s.useMarket(s.cluster.markets[0], func(ctx context.Context, connection *client.Client, _ *client.Exchange) error {
		return change(ctx, connection)
	}))
}

func (s *simulation) commitRoster(ctx context.Context, connection *client.Client, removedNames []string, added machines) error {
	descriptors := convert.Map(added, func(member *machine) descriptor.Descriptor { return member.Descriptor })
	roster, err := descriptor.DeriveRoster(s.chain, removedNames, descriptors, 0)
	if err != nil {
		return err
	}
	s.printEvent("operator: propose roster %d, which adds %s and removes %s", roster.Version, added, removedNames)
	return s.approveRoster(ctx, connection, roster)
}

// activateBatchedProofs selects proof version 2 early enough for it to take effect during the faults.
func (s *simulation) activateBatchedProofs(random *rand.Rand) {
	time.Sleep(drawDuration(random, 10*time.Millisecond, 10*time.Second))
	s.changeRoster(func(ctx context.Context, connection *client.Client) error {
		roster, err := descriptor.DeriveProofVersion(s.chain, network.BatchedProofVersion)
		if err != nil {
			return err
		}
		s.printEvent("operator: propose roster %d, which has proof version %d", roster.Version, roster.ProofVersion)
		return s.approveRoster(ctx, connection, roster)
	})
}

// approveRoster repeats the approvals until the roster is committed, since a recovery may lose a pending proposal.
func (s *simulation) approveRoster(ctx context.Context, connection *client.Client, roster *network.Roster) error {
	var keys []ed25519.PrivateKey
	if _, needsExchange := s.chain.GetLatestRoster().GetRequiredApprovals(roster); needsExchange {
		keys = append(keys, s.cluster.exchangeKey)
	}
	for _, member := range s.cluster.machines {
		if _, isKeyper := s.chain.GetLatestRoster().FindMember(network.RoleKeyper, member.Identity); isKeyper {
			keys = append(keys, member.key)
		}
	}
	return retryUntilDone(ctx, func() error {
		failures := []error{fmt.Errorf("roster %d is not committed", roster.Version)}
		for _, key := range keys {
			proposal, err := connection.ApproveRoster(ctx, key, roster)
			if failures = append(failures, err); proposal.Committed {
				break
			}
		}
		chain, err := connection.UpdateChain(ctx)
		if err != nil || chain.GetLatestRoster().ComputeHash() != roster.ComputeHash() {
			return errors.Join(append(failures, err)...)
		}
		s.printEvent("operator: roster %d is committed", roster.Version)
		s.chain = chain
		return nil
	})
}

// replaceNode follows the runbook: it starts a successor, commits the roster, and stops the old node once that is allowed.
func (s *simulation) replaceNode(current *step) {
	selected := drawElement(current.random, s.cluster.keypers, s.cluster.registry, s.drawMarket(current))
	if selected == s.cluster.keypers && (len(selected.rosters) > 1 || s.plan.scenario.Network.EpochDuration.Duration > maxHandoverEpochDuration) {
		selected = s.drawMarket(current)
	}
	s.changeRoster(func(ctx context.Context, connection *client.Client) error {
		members := slices.Clone(selected.rosters[len(selected.rosters)-1])
		index := current.random.IntN(len(members))
		removed := members[index]
		successor, err := s.cluster.addMachine(selected, removed.NonVoting)
		if err != nil {
			return err
		}
		members[index], successor.hasLostData, successor.isWiped = successor, selected != s.cluster.keypers, true
		successor.start()
		selected.rosters = append(selected.rosters, members)
		if err := s.commitRoster(ctx, connection, []string{removed.Name}, machines{successor}); err != nil {
			return err
		}
		if selected != s.cluster.keypers {
			if err := waitUntilCaughtUp(ctx, machines{successor}); err != nil {
				return err
			}
			selected.rosters = selected.rosters[1:]
		}
		go s.retireNode(removed)
		return nil
	})
}

// retireNode stops a removed node once its status says so, unless the run has healed by then.
func (s *simulation) retireNode(removed *machine) {
	for ; time.Now().Before(s.healsAt); time.Sleep(pollInterval) {
		if !removed.isReserved && strings.Contains(fmt.Sprint(removed.getStatus().GetProblems()), "the node is retired") {
			s.printEvent("operator: stop the retired %s", removed.Name)
			removed.isReserved, removed.isRetired = true, true
			removed.group.rosters = slices.DeleteFunc(removed.group.rosters, func(members machines) bool { return slices.Contains(members, removed) })
			s.stopProcesses(machines{removed})
			return
		}
	}
}

// addMarket founds a named market. It gets no load, but faults, revocations and the final auction.
func (s *simulation) addMarket(*step) {
	if slices.ContainsFunc(s.cluster.machines, func(member *machine) bool { return member.Market == addedMarket }) {
		return
	}
	s.changeRoster(func(ctx context.Context, connection *client.Client) error {
		gateways := &group{name: addMarketPrefix(addedMarket, "gateways"), role: network.RoleGateway, market: addedMarket, quorum: 1}
		founder, err := s.cluster.addMachine(gateways, false)
		if err != nil {
			return err
		}
		// Only a node's first start has --bootstrap.
		founders, release := reserveMachines(machines{founder})
		defer release()
		gateways.rosters, founder.config.Bootstrap = []machines{founders}, true
		founder.start()
		if err := errors.Join(s.commitRoster(ctx, connection, nil, founders), waitUntilCaughtUp(ctx, founders)); err != nil {
			return err
		}
		s.printEvent("operator: market %s is ready", addedMarket)
		s.cluster.markets = append(s.cluster.markets, gateways)
		go s.followAdvice(gateways)
		return nil
	})
}
