package archive

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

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
	// batchDivisor shrinks the request after each failure, because a slow link may need more than remoteTimeout for it.
	batchDivisor = 8
)

// Remote reads proofs for a named market from the gateways of the default one. Only those archive
// attestations, so a round has one proof, and the keypers send each attestation to one group.
//
// It verifies no signature, because every reader of a proof does. It is safe for concurrent use.
type Remote struct {
	Releases Releases
	Rosters  Rosters
	Client   *http.Client
	Fetch    FetchFunc
	// Schedule and BatchSize are those of the series.
	Schedule  Schedule
	BatchSize int

	// callCount rotates the gateways, so that a client's retry gets past one that answers wrongly.
	callCount atomic.Uint64
	// calls lets the clients that wait for one round share a request, because the connections are limited.
	calls singleflight.Group
}

// WaitProofs is Archive.WaitProofs.
func (r *Remote) WaitProofs(ctx context.Context, first network.Round, count int) ([]proof.Proof, error) {
	if _, err := r.Releases.WaitRelease(ctx, first); err != nil {
		return nil, err
	}
	// No gateway can answer before the batch has ended or its last release is late, which may take longer than remoteTimeout.
	if r.BatchSize > 1 {
		entry, err := r.Schedule.FetchEntry(ctx, first)
		if err != nil {
			return nil, err
		}
		_, last := entry.GetBatch(first, r.BatchSize)
		genesis := r.Rosters.GetChain().Genesis
		batchContext, cancel := context.WithTimeout(ctx, min(time.Until(genesis.GetTriggerTime(last)), time.Duration(last-first)*genesis.GetPeriod())+stallDelay)
		_, err = r.Releases.WaitRelease(batchContext, last)
		if cancel(); err != nil && ctx.Err() != nil {
			return nil, err
		}
	}
	for {
		shared, err, _ := r.calls.Do(fmt.Sprint(first, count), func() (any, error) { return r.fetchFromAny(ctx, first, count) })
		if !errors.Is(err, errCallerGone) {
			return slices.Clone(shared.([]proof.Proof)), err
		}
		if ctx.Err() != nil {
			return nil, fmt.Errorf("fetch the proof of round %d from the default market: %w", first, ctx.Err())
		}
	}
}

// errCallerGone makes the callers that shared a request repeat it.
var errCallerGone = errors.New("the context of the shared request has ended")

// fetchFromAny fails after it has asked each gateway of the default market, and the last one for a single proof.
func (r *Remote) fetchFromAny(ctx context.Context, first network.Round, count int) ([]proof.Proof, error) {
	gateways, start := r.Rosters.GetChain().GetLatestRoster().Gateways, r.callCount.Add(1)
	for offset := 0; ; offset, count = offset+1, max(count/batchDivisor, 1) {
		gateway := gateways[(start+uint64(offset))%uint64(len(gateways))]
		proofs, err := r.fetchProofs(ctx, gateway.URL, first, count)
		switch {
		case err == nil:
			return proofs, nil
		case ctx.Err() != nil:
			return nil, errCallerGone
		case count == 1 && offset+1 >= len(gateways):
			// The cause is flattened, so that its Connect code does not become this gateway's own refusal.
			return nil, fmt.Errorf("fetch the proof of round %d from the default market: %s: %s", first, gateway.Name, err.Error())
		}
	}
}

func (r *Remote) fetchProofs(ctx context.Context, url string, first network.Round, count int) ([]proof.Proof, error) {
	ctx, cancel := context.WithTimeout(ctx, remoteTimeout)
	defer cancel()
	encoded, err := r.Fetch(ctx, r.Client, url, first, count)
	if err != nil {
		return nil, err
	}
	var reader convert.Reader
	proofs := convert.Map(encoded, reader.ReadProof)
	if len(proofs) == 0 || len(proofs) > count {
		return nil, fmt.Errorf("%d proofs, expected 1 to %d", len(proofs), count)
	}
	return proofs, reader.Err
}

// FetchFunc asks the gateway at url for the proofs of up to count rounds from first.
type FetchFunc func(ctx context.Context, client *http.Client, url string, first network.Round, count int) ([]*tuvalov1.Proof, error)

// FetchRoundProofs is the FetchFunc of rounds.
func FetchRoundProofs(ctx context.Context, client *http.Client, url string, first network.Round, count int) ([]*tuvalov1.Proof, error) {
	service := tuvalov1connect.NewProofServiceClient(client, url, protolimit.ClientOption, connect.WithReadMaxBytes(maxRemoteResponseSize))
	request := &tuvalov1.GetProofsRequest{FirstRound: uint64(first), Count: uint32(count), IncludeLaterAttestations: true, OmitBidSets: true}
	response, err := service.GetProofs(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg.GetProofs(), nil
}

// FetchLockProof is the FetchFunc of auction locks.
func FetchLockProof(ctx context.Context, client *http.Client, url string, number network.Round, _ int) ([]*tuvalov1.Proof, error) {
	service := tuvalov1connect.NewAuctionProofServiceClient(client, url, protolimit.ClientOption, connect.WithReadMaxBytes(maxRemoteResponseSize))
	response, err := service.GetAuctionProof(ctx, connect.NewRequest(&tuvalov1.GetAuctionProofRequest{LockNumber: uint64(number)}))
	if err != nil {
		return nil, err
	}
	return []*tuvalov1.Proof{response.Msg.GetProof()}, nil
}
