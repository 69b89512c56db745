package releasedriver

import (
	"context"
	"fmt"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// archiveCheckTimeout is short because the caller also runs the DKGs.
	archiveCheckTimeout = time.Second
	// A check reads a cursor for each committee member, so it is charged like this many
	// rounds. That allows a keyper 15 checks a second.
	archiveCheckRounds = 256
)

// HandleArchiveChecks makes a gateway answer CheckArchived with check. It may be called only during setup.
func (r *Releaser) HandleArchiveChecks(check func(context.Context, network.Round) error) {
	r.config.Mesh.HandleCall(
		r.series.Kinds.CheckArchived,
		func(ctx context.Context, from network.Identity, payload []byte) ([]byte, error) {
			round, err := r.admitArchiveCheck(from, payload)
			if err != nil {
				return nil, err
			}
			return nil, check(ctx, round)
		},
	)
}

func (r *Releaser) admitArchiveCheck(from network.Identity, payload []byte) (network.Round, error) {
	round, _, err := r.calls.parseRangeRequest(payload, 1)
	if err != nil {
		return 0, err
	}
	return round, r.calls.chargeBudget(from, archiveCheckRounds)
}

// CheckDurable returns nil if this node has synced every release up to round that is not lost, also those of erased epochs.
func (r *Releaser) CheckDurable(round network.Round) error {
	_, err := r.findLastDurable(round)
	return err
}

// findLastDurable is CheckDurable, and also returns the last of those rounds, or 0.
func (r *Releaser) findLastDurable(round network.Round) (network.Round, error) {
	first, _ := r.series.GetScheduledRange()
	rounds := roundset.New(first, round).Subtract(r.GetLost())
	if missing := rounds.Subtract(r.store.getDurable()); len(missing) > 0 {
		return 0, fmt.Errorf("this node lacks the releases of %s", missing[0])
	}
	return rounds.GetHighest(), nil
}

// CheckArchived returns nil if nothing up to round depends on that round's committee any more: this node holds every
// release, and a gateway of the default market confirms that it has archived the attestations of a threshold.
func (r *Releaser) CheckArchived(ctx context.Context, round network.Round) error {
	round, err := r.findLastDurable(round)
	if err != nil || round == 0 {
		return err
	}
	// A removed gateway is still a peer, but its keys may be in anyone's hands.
	gateways := convert.Map(r.follower.GetChain().GetLatestRoster().Gateways, func(member network.Member) network.Identity { return member.Identity })
	ctx, cancel := context.WithTimeout(ctx, archiveCheckTimeout)
	defer cancel()
	request := &peerpb.RoundRangeRequest{FirstRound: uint64(round), Count: 1}
	return registrysync.CallAny(
		ctx,
		r.config.Mesh,
		gateways,
		r.series.Kinds.CheckArchived,
		request,
		registrysync.HedgeDelay,
		func(network.Identity, []byte) error { return nil },
	)
}
