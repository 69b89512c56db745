package releaser

import (
	"context"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/follower"
	"github.com/tuvalo-exchange/tuvalo/internal/peerpb"
	"github.com/tuvalo-exchange/tuvalo/internal/transport"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// archiveCheckTimeout is short because the caller also runs the DKGs.
const archiveCheckTimeout = time.Second

// HandleArchiveChecks makes a gateway answer CheckArchived with check. It may be called only during setup.
func (r *Releaser) HandleArchiveChecks(check func(context.Context, network.Round) error) {
	r.runtime.Mesh.HandleCall(transport.KindCheckArchived, func(ctx context.Context, from network.Identity, payload []byte) ([]byte, error) {
		round, _, err := r.admitRangeRequest(from, payload, 1)
		if err != nil {
			return nil, err
		}
		return nil, check(ctx, round)
	})
}

// CheckArchived returns nil if a gateway confirms that it has archived every
// attestation, up to round, of a threshold of that round's committee.
func (r *Releaser) CheckArchived(ctx context.Context, round network.Round) error {
	ctx, cancel := context.WithTimeout(ctx, archiveCheckTimeout)
	defer cancel()
	request := &peerpb.RoundRangeRequest{FirstRound: uint64(round), Count: 1}
	return follower.CallAny(ctx, r.runtime.Mesh, r.follower.ListPeers(network.RoleGateway), transport.KindCheckArchived, request, follower.HedgeDelay,
		func(network.Identity, []byte) error { return nil })
}
