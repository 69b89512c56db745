package registrysync

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A removed gateway without a vote may still hold the only copy of a stopped market's history. Neither the erasure of its last
// epoch nor the silence of the other gateways shows that the market can do without it. Only an entry that the market
// commits after that erasure does, so only that retires it.
//
// The gateways report such an entry, and every node stores the retirement. A gateway that has lost its disk, or was restored,
// takes every removed gateway for unretired again. If its market has no leader, it asks the registry nodes for their records.

// retirementTimeout bounds one attempt to commit an entry, or to ask the registry.
const retirementTimeout = 5 * time.Second

// runRetirements runs at a gateway. It does nothing while no removed gateway awaits its retirement.
func (t *voterTracker) runRetirements(ctx context.Context) error {
	// Every entry after the index barrier was committed after the erasure of the rosters below barrierVersion.
	var barrier, barrierVersion uint64
	for wakeup.Sleep(ctx, voterReportInterval) {
		oldestVersion := t.follower.GetOldestRosterVersion()
		attempt, cancel := context.WithTimeout(ctx, retirementTimeout)
		switch {
		case !t.group.HasLeader():
			barrierVersion = 0 // A recovery can change the indexes.
			t.fetchRetirements(attempt, oldestVersion)
		case t.committedOldestVersion.Load() >= oldestVersion:
		case barrierVersion < oldestVersion:
			if t.group.WaitReadIndex(attempt) == nil {
				barrier, barrierVersion = t.group.GetAppliedIndex(), oldestVersion
			}
		case t.group.GetAppliedIndex() > barrier:
			t.committedOldestVersion.Store(barrierVersion)
		}
		cancel()
	}
	return nil
}

// listRemovedGateways returns the selected ones, and the version of the latest roster.
func (t *voterTracker) listRemovedGateways(isSelected func(removedGateway) bool) (selected []removedGateway, rosterVersion uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.followChain()
	for _, gateway := range t.removed {
		if isSelected(gateway) {
			selected = append(selected, gateway)
		}
	}
	return selected, t.chain.GetLatestRoster().Version
}

// serveRetirements returns this node's record for the market of the gateway from.
func (t *voterTracker) serveRetirements(_ context.Context, from network.Identity, _ []byte) ([]byte, error) {
	chain := t.follower.GetChain()
	marketID, _ := chain.FindGatewayMarket(from)
	retired, rosterVersion := t.listRemovedGateways(func(gateway removedGateway) bool {
		return !gateway.isNeeded() && gateway.market.ComputeID(chain.ID) == marketID
	})
	response := &peerpb.RetiredGateways{RosterVersion: rosterVersion}
	for _, gateway := range retired {
		response.Identities = append(response.Identities, gateway.member.Identity[:])
	}
	return proto.Marshal(response)
}

// fetchRetirements retires the gateways that a registry majority has retired, and whose rosters are below oldestVersion.
func (t *voterTracker) fetchRetirements(ctx context.Context, oldestVersion uint64) {
	candidates, _ := t.listRemovedGateways(func(gateway removedGateway) bool { return gateway.isNeeded() && gateway.lastVersion < oldestVersion })
	if len(candidates) == 0 {
		return
	}
	f, counts := t.follower, make([]int, len(candidates))
	registries := slices.DeleteFunc(f.ListPeers(network.RoleRegistry), func(peer network.Identity) bool { return !f.isRegistry(peer) })
	call := transport.NewCall[peerpb.RetiredGateways](f.config.Mesh, transport.KindFetchRetiredGateways, &emptypb.Empty{})
	for result := range transport.CallAll(ctx, registries, call) {
		for i, gateway := range candidates {
			// A failed call yields roster version 0.
			if result.Value.GetRosterVersion() <= gateway.lastVersion || !containsIdentity(result.Value.GetIdentities(), gateway.member.Identity) {
				continue
			}
			if counts[i]++; counts[i] == f.GetChain().GetLatestRoster().GetRegistryMajority() {
				t.retireGateway(gateway)
			}
		}
	}
}

// retireGateway does nothing if a member names the gateway as a voter, or if a roster has listed it again since.
func (t *voterTracker) retireGateway(retired removedGateway) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if gateway, isRemoved := t.removed[retired.member.Identity]; isRemoved && !gateway.isNamed && gateway.lastVersion == retired.lastVersion {
		gateway.mayVote, gateway.awaitsCommit = false, false
		t.removed[retired.member.Identity] = gateway
		wakeup.Signal(t.changed)
	}
}
