package registrysync

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb/peerpbconnect"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The mesh refuses a retired node, whose keys may be in anyone's hands. One that was down when it was
// retired still has to learn of the erasure, or it would keep its secret shares for good. So a node
// that gets no triggers asks the public listeners of the nodes that it knows, one at a time.

const (
	retirementCheckInterval = time.Second
	retirementCheckTimeout  = 5 * time.Second
	maxRetirementUpdateSize = 16 << 20
)

type retirementService struct{ follower *Follower }

// GetErasure returns the latest erasure with the roster changes and the entries that verify it.
func (s retirementService) GetErasure(
	ctx context.Context, request *connect.Request[peerpb.ScheduleHead],
) (*connect.Response[peerpb.ScheduleUpdate], error) {
	f, head := s.follower, request.Msg
	current := f.view.Load()
	update := &peerpb.ScheduleUpdate{RosterChanges: encodeChangesAfter(current.chain, head.GetRosterVersion())}
	if lastRound := current.erasure.LastRound; uint64(lastRound) > head.GetErasedRound() {
		firstRound, _ := current.getRange()
		for _, round := range []network.Round{firstRound, lastRound, lastRound + 1} {
			entry, err := f.lookUpThrottled(ctx, round, f.GetEntry)
			if err != nil {
				return nil, connect.NewError(connect.CodeUnavailable, err)
			}
			update.Entries = append(update.Entries, encodeEntry(entry))
		}
		// The comparison may read a file for an anonymous caller.
		if err := f.lookupSemaphore.Acquire(ctx, 1); err != nil {
			return nil, connect.NewError(connect.CodeUnavailable, err)
		}
		defer f.lookupSemaphore.Release(1)
		f.addHistoryCounts(update, head)
		update.Erasure = current.erasure.Encode()
	}
	return connect.NewResponse(update), nil
}

func (f *Follower) runRetirementCheck(ctx context.Context) error {
	client := node.NewPublicClient(f.GetChain().ID, f.config.Dial)
	client.Timeout = retirementCheckTimeout
	defer client.CloseIdleConnections()
	startedAt, attemptCount := time.Now(), 0
	for checkCount := 0; wakeup.Sleep(ctx, retirementCheckInterval) && !f.isRetired(); checkCount++ {
		if f.IsLastEpochErased() {
			f.voters.fetchReport(ctx, client, checkCount)
		}
		_, receivedAt := f.GetTrigger()
		if min(time.Since(startedAt), time.Since(receivedAt)-f.GetChain().Genesis.GetPeriod()) < triggerTimeout {
			continue
		}
		// Gateways come first, because a firewall may close the other public listeners.
		roster := f.GetChain().GetLatestRoster()
		members := slices.Concat(roster.ListAllMembers(network.RoleGateway), roster.Registries, roster.Keypers)
		member := members[attemptCount%len(members)]
		attemptCount++
		service := peerpbconnect.NewRetirementServiceClient(
			client,
			member.URL,
			protolimit.ClientOption,
			connect.WithReadMaxBytes(maxRetirementUpdateSize),
		)
		response, err := service.GetErasure(ctx, connect.NewRequest(f.addHashes(f.GetHead())))
		if err == nil {
			_, err = f.importUpdate(response.Msg, true)
		}
		if err != nil {
			f.config.Log.Debug("fetch the latest erasure from a public listener", "node", member.Name, "error", err)
		}
	}
	return nil
}
