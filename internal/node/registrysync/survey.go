package registrysync

import (
	"context"
	"fmt"
	"strings"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// FetchFromAll imports the rosters, the newest entries and the erasure of every peer. It returns
// the names of the latest roster's nodes that did not answer before ctx ended. It fails unless a
// threshold of the keypers did, which shares a correct keyper with any threshold that released a round.
func (f *Follower) FetchFromAll(ctx context.Context) (silentNames []string, err error) {
	hasAnswered := map[network.Identity]bool{f.config.Self: true}
	fetch := func(ctx context.Context, peer network.Identity) (bool, error) {
		return f.fetchUntilCurrent(ctx, peer), nil
	}
	for result := range transport.CallAll(ctx, f.ListPeers(network.Roles...), fetch) {
		hasAnswered[result.Peer] = result.Value
	}
	return checkAnswers(f.GetChain(), hasAnswered)
}

func checkAnswers(chain *network.Chain, hasAnswered map[network.Identity]bool) (silentNames []string, err error) {
	roster, keyperCount := chain.GetLatestRoster(), 0
	for _, role := range network.Roles {
		for _, member := range chain.GetMembers(roster, role) {
			if !hasAnswered[member.Identity] {
				silentNames = append(silentNames, member.Name)
			} else if role == network.RoleKeyper {
				keyperCount++
			}
		}
	}
	if keyperCount < roster.Threshold {
		err = fmt.Errorf("%d keypers supplied their copy of the schedule, expected at least %d; no answer from %s",
			keyperCount, roster.Threshold, strings.Join(silentNames, ", "))
	}
	return silentNames, err
}

func (f *Follower) fetchUntilCurrent(ctx context.Context, peer network.Identity) bool {
	acceptAny := func([]*network.ScheduleEntry) bool { return true }
	for {
		head := f.GetHead()
		if !f.fetchUpdate(ctx, []network.Identity{peer}, &peerpb.ScheduleRequest{Head: head}, acceptAny) {
			return false
		}
		// Only verified data advances the head, so a lying peer cannot prolong this loop.
		if !isAhead(f.GetHead(), head) {
			return true
		}
	}
}
