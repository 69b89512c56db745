package replication

import (
	"context"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// This file connects a Group to its repairer.

func (g *Group) registerRepairHandlers() {
	g.config.Mesh.HandleCall(transport.KindApplyCommitted, g.handleApplyCommitted)
	for kind, handler := range g.repairer.ListHandlers() {
		g.config.Mesh.HandleCall(kind, func(ctx context.Context, from network.Identity, request []byte) ([]byte, error) {
			if err := g.CheckMember(from); err != nil {
				return nil, err
			}
			return handler(ctx, request)
		})
	}
}

// HasUnappliedEntries reports whether the Raft log, or what is left of it, goes beyond the applied state.
func (g *Group) HasUnappliedEntries() bool { return g.store.HasUnappliedEntries() }

// ListReplicas returns every node that may hold a replica, this one first.
func (g *Group) ListReplicas() []network.Identity {
	sources := []network.Identity{g.config.Self}
	addSource := func(identity network.Identity) {
		if !slices.Contains(sources, identity) {
			sources = append(sources, identity)
		}
	}
	for _, member := range g.access.GetRoster().Members {
		addSource(member.Identity)
	}
	access := g.access.GetAccess()
	for _, known := range []*peerpb.ReplicationMembership{access.Current, access.Pending, access.Newest} {
		for _, member := range known.GetMembers() {
			addSource(membership.GetIdentity(member))
		}
	}
	return sources
}

// repairerGroup is a Group as its repairer sees it.
type repairerGroup struct{ *Group }

func (g repairerGroup) SetWaiting(reason string) {
	g.publisher.publishStatus(Status{Waiting: reason}, route{})
}

func (g repairerGroup) GetRoster() membership.Roster { return g.access.GetRoster() }

func (g repairerGroup) GetProgress() (appliedIndex uint64, isCurrent bool) {
	status := g.GetStatus()
	return status.AppliedIndex, status.CaughtUp && status.Leader != network.Identity{}
}

// ObserveVoters reads the inbox while no replica does. A replica sends no status while it repairs its files, so it counts only among stalled.
func (g repairerGroup) ObserveVoters(ctx context.Context, stalled []network.Identity) (hasMajority, areAllUp bool) {
	for range len(g.inbox.envelopes) {
		<-g.inbox.envelopes
	}
	var newest *peerpb.ReplicationMembership
	runningNodes := map[network.Identity]bool{g.config.Self: true}
	for _, peer := range stalled {
		runningNodes[peer] = true
	}
	runningIDs, timeout := map[uint64]bool{}, time.After(peertable.Timeout)
	for {
		select {
		case <-ctx.Done():
			return false, false
		case <-timeout:
			identities := membership.ListVoterIdentities(newest, 0)
			if newest == nil {
				identities = append(membership.ListVoterIdentities(g.store.ReadApplied().GetMembership(), 0), g.GetRoster().ListVoters()...)
			}
			isAnyDown := slices.ContainsFunc(identities, func(voter network.Identity) bool { return !runningNodes[voter] })
			isRunning := func(voter *peerpb.ReplicationMember) bool { return runningIDs[voter.GetRaftId()] }
			return membership.HasQuorum(membership.ListVoters(newest), isRunning), len(runningNodes) > 1 && len(identities) > 1 && !isAnyDown
		case message := <-g.inbox.envelopes:
			runningIDs[message.Status.GetRaftId()], runningNodes[message.From] = true, true
			if message.Status.GetMembership().GetVersion() > newest.GetVersion() {
				newest = message.Status.GetMembership()
			}
		}
	}
}

// NeedsSalvage is transfer.Repairer.NeedsSalvage.
func (g *Group) NeedsSalvage() bool { return g.repairer.NeedsSalvage() }

// Salvage is transfer.Repairer.Salvage.
func (g *Group) Salvage(ctx context.Context, salvage StateSalvage, ignoreUnreachable bool) error {
	return g.repairer.Salvage(ctx, salvage, ignoreUnreachable)
}

// IsLogUnreadable is transfer.Repairer.IsLogUnreadable.
func (g *Group) IsLogUnreadable() bool { return g.repairer.IsLogUnreadable() }

// DiscardUnreadableLog is transfer.Repairer.DiscardUnreadableLog.
func (g *Group) DiscardUnreadableLog(ctx context.Context) error {
	return g.repairer.DiscardUnreadableLog(ctx)
}
