package archive

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// remoteTimeout is how long a silent gateway can delay a proof. A round's attestations
	// are archived within a few commitIntervals of its release.
	remoteTimeout         = 2 * time.Second
	maxRemoteResponseSize = 32 << 20
)

// Remote reads proofs for a named market from the gateways of the default one. Only those archive
// attestations, so a round has one proof, and the keypers send each attestation to one group.
//
// It verifies no signature, because every reader of a proof does. It is safe for concurrent use.
type Remote struct {
	Releases Releases
	Schedule Schedule
	Client   *http.Client

	// callCount rotates the gateways, so that a client's retry gets past one that answers wrongly.
	callCount atomic.Uint64
}

// WaitProofs is Archive.WaitProofs. It asks each gateway of the default market at most once.
func (r *Remote) WaitProofs(ctx context.Context, first network.Round, count int) (proofs []proof.Proof, err error) {
	if _, err := r.Releases.WaitRelease(ctx, first); err != nil {
		return nil, err
	}
	gateways, start := r.Schedule.GetChain().GetLatestRoster().Gateways, r.callCount.Add(1)
	for offset := range uint64(len(gateways)) {
		gateway := gateways[(start+offset)%uint64(len(gateways))]
		if proofs, err = r.fetchProofs(ctx, gateway.URL, first, count); err == nil {
			return proofs, nil
		}
		// The cause is flattened, so that its Connect code does not become this gateway's own refusal.
		err = fmt.Errorf("fetch the proof of round %d from the default market: %s: %s", first, gateway.Name, err.Error())
	}
	return nil, err
}

func (r *Remote) fetchProofs(ctx context.Context, url string, first network.Round, count int) ([]proof.Proof, error) {
	ctx, cancel := context.WithTimeout(ctx, remoteTimeout)
	defer cancel()
	service := tuvalov1connect.NewProofServiceClient(r.Client, url,
		protolimit.ClientOption, connect.WithReadMaxBytes(maxRemoteResponseSize))
	request := &tuvalov1.GetProofsRequest{FirstRound: uint64(first), Count: uint32(count), IncludeLaterAttestations: true}
	response, err := service.GetProofs(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	var reader convert.Reader
	proofs := convert.Map(response.Msg.GetProofs(), reader.ReadProof)
	if len(proofs) == 0 || len(proofs) > count {
		return nil, fmt.Errorf("%d proofs, expected 1 to %d", len(proofs), count)
	}
	return proofs, reader.Err
}
