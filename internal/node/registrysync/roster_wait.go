package registrysync

import (
	"context"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// WaitSuperseded returns once a majority of the registry nodes of roster serves a later version.
// A node that knows only roster can then complete no probe.
func (f *Follower) WaitSuperseded(ctx context.Context, roster *network.Roster) error {
	waitForNode := func(ctx context.Context, node network.Identity) (struct{}, error) {
		for {
			if sample, err := f.waitClockSample(ctx, node); err != nil || sample.RosterVersion > roster.Version {
				return struct{}{}, err
			}
			if !wakeup.Sleep(ctx, clockRetryInterval) {
				return struct{}{}, ctx.Err()
			}
		}
	}
	var registries []network.Identity
	for _, member := range roster.Registries {
		if member.Identity != f.config.Self {
			registries = append(registries, member.Identity)
		}
	}
	// A registry node calls this after it has applied the successor.
	missingCount := roster.GetRegistryMajority() - (len(roster.Registries) - len(registries))
	if missingCount == 0 {
		return nil
	}
	for result := range transport.CallAll(ctx, registries, waitForNode) {
		if result.Err == nil {
			if missingCount--; missingCount == 0 {
				return nil
			}
		}
	}
	return fmt.Errorf("no registry majority serves roster version %d yet", roster.Version+1)
}

// CopyRosterToGateways returns once a majority of each market's voting gateways has synced the roster with version.
// SyncRoster then finds it at every gateway, also after a restore of the registry.
func (f *Follower) CopyRosterToGateways(ctx context.Context, version uint64) error {
	sendCopy := f.NewCopyCall(&peerpb.ScheduleHead{RosterVersion: version}, nil)
	copyToGateway := func(ctx context.Context, gateway network.Identity) (struct{}, error) {
		for {
			if _, err := sendCopy(ctx, gateway); err == nil {
				return struct{}{}, nil
			} else if !wakeup.Sleep(ctx, retryDelay) {
				return struct{}{}, err
			}
		}
	}
	chain := f.GetChain()
	for _, market := range chain.GetLatestRoster().ListMarkets() {
		if holderCount, majority := countUpToMajority(ctx, market.Gateways, copyToGateway); holderCount < majority && len(market.Gateways) > 0 {
			return fmt.Errorf("%d voting gateways of market %q have stored roster version %d, expected at least %d; start the others and repeat the call",
				holderCount, chain.SelectMarket(market.Name).GetMarketName(), version, majority)
		}
	}
	return nil
}
