package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// The keypers may release a round and then lose their links to all other nodes, while this client still reaches
// them. It then passes the release to the gateways, after which the round opens as usual, for every client.
const (
	// supplyDelay after its trigger time, a gateway has had time to fetch a release through the registry.
	supplyDelay = time.Second
	// Each attempt waits up to supplyTimeout for supplyKeyperCount keypers. If a third of the keypers are down, 1 in 81 fails.
	supplyTimeout     = 700 * time.Millisecond
	supplyKeyperCount = 4
	// maxSuppliedReleases fit the gateways' limit of 4 KiB on the request.
	maxSuppliedReleases = 16
)

// supplyOverdueRelease runs until ctx ends. Only the oldest round of OpenRounds asks, also for its successors.
func (o *opening) supplyOverdueRelease(ctx context.Context) {
	// A round of a replay or a backlog gets the time of a few round trips.
	delay := max(o.estimateTimeUntilDue()+supplyDelay, 2*hedgeDelay)
	for ; wakeup.Sleep(ctx, delay) && !o.verifier.hasRelease(); delay = hedgeDelay {
		if !o.throttle.isOldest() {
			continue
		}
		if releases := o.fetchKeyperReleases(ctx); len(releases) > 0 && !o.verifier.hasRelease() {
			o.supplyReleases(ctx, releases)
		}
	}
}

// fetchKeyperReleases returns verified releases from the opening's round on, or none after supplyTimeout.
func (o *opening) fetchKeyperReleases(ctx context.Context) []network.Release {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, supplyTimeout)
	defer cancel()
	c := o.exchange.client
	// The committee of an old round may be gone, and that of a new round may have no successor with its releases.
	keypers := slices.Concat(o.entry.Epoch.Roster.Keypers, c.GetChain().GetLatestRoster().Keypers)
	results := make(chan []network.Release, supplyKeyperCount)
	for _, index := range rand.Perm(len(keypers))[:min(len(keypers), supplyKeyperCount)] {
		calls.Go(func() {
			if releases, err := o.readFirstReleases(ctx, c.nodes.getEndpoint(keypers[index])); err == nil {
				results <- releases
			}
		})
	}
	select {
	case releases := <-results:
		return releases
	case <-ctx.Done():
		return nil
	}
}

func (o *opening) readFirstReleases(ctx context.Context, keyper *endpoint) ([]network.Release, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := keyper.rounds.WatchRounds(ctx, connect.NewRequest(&tuvalov1.WatchRoundsRequest{FirstRound: uint64(o.target.Round)}))
	if err != nil {
		return nil, err
	}
	defer closeStream(stream, cancel)
	if !stream.Receive() {
		return nil, getStreamError(stream.Err())
	}
	messages := stream.Msg().GetReleases()
	count := min(network.Round(len(messages)), maxSuppliedReleases, o.entry.Assignment.LastRound+1-o.target.Round)
	var reader convert.Reader
	releases := convert.Map(messages[:count], reader.ReadRelease)
	if reader.Err != nil || count == 0 {
		return nil, errors.Join(ErrInvalidAnswer, reader.Err)
	}
	for index, release := range releases {
		if release.Round != o.target.Round+network.Round(index) {
			return nil, ErrInvalidAnswer
		}
	}
	return releases, proof.VerifyReleases(o.exchange.client.GetChain(), o.entry, releases)
}

// supplyReleases reports no error: the watches show whether a gateway has taken the releases.
func (o *opening) supplyReleases(ctx context.Context, releases []network.Release) {
	ctx, cancel := context.WithTimeout(ctx, supplyTimeout)
	defer cancel()
	message := &tuvalov1.SupplyReleasesRequest{Releases: convert.Map(releases, convert.EncodeRelease)}
	var calls sync.WaitGroup
	for _, gateway := range o.exchange.client.nodes.getMembers(network.RoleGateway) {
		calls.Go(func() {
			if request, err := newAuthorizedRequest(o.exchange, gateway, message); err == nil {
				_, _ = gateway.opening.SupplyReleases(ctx, request)
			}
		})
	}
	calls.Wait()
}

func (v *answerVerifier) hasRelease() bool {
	v.releaseMutex.Lock()
	defer v.releaseMutex.Unlock()
	return v.release != nil
}
