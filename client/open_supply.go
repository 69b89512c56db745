package client

import (
	"cmp"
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
// An auction does the same, with the numbers of locks in the place of rounds.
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
	last := o.target.Round
	if o.scope.auction != nil {
		last = network.Round(o.scope.auction.LockNumber)
	}
	// A round of a replay or a backlog gets the time of a few round trips.
	first, delay := last, max(o.estimateTimeUntilDue()+supplyDelay, 2*hedgeDelay)
	for ; wakeup.Sleep(ctx, delay) && !o.verifier.hasRelease(); delay = hedgeDelay {
		for hasAdvanced := o.throttle.isOldest(); hasAdvanced; {
			releases := o.fetchKeyperReleases(ctx, first)
			if len(releases) == 0 || o.verifier.hasRelease() {
				break
			}
			// The gateways serve releases in order, so they may need earlier ones too.
			next := min(cmp.Or(o.supplyReleases(ctx, releases), last), last)
			first, hasAdvanced = next, next > first
		}
	}
}

// fetchKeyperReleases returns releases from first on, or none after supplyTimeout.
func (o *opening) fetchKeyperReleases(ctx context.Context, first network.Round) []network.Release {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, supplyTimeout)
	defer cancel()
	c := o.exchange.client
	round, readReleases := first, c.readFirstReleases
	if o.scope.auction != nil {
		round, readReleases = o.keyRound, o.readLockRelease
	}
	entry, err := c.fetchScheduleEntry(ctx, round)
	if err != nil {
		return nil
	}
	// The committee of an old round may be gone, and that of a new round may have no successor with its releases.
	keypers := slices.Concat(entry.Epoch.Roster.Keypers, c.GetChain().GetLatestRoster().Keypers)
	results := make(chan []network.Release, supplyKeyperCount)
	for _, index := range rand.Perm(len(keypers))[:min(len(keypers), supplyKeyperCount)] {
		calls.Go(func() {
			if releases, err := readReleases(ctx, c.nodes.getEndpoint(keypers[index]), entry, first); err == nil {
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

func (c *Client) readFirstReleases(ctx context.Context, keyper *endpoint, entry *network.ScheduleEntry, first network.Round) ([]network.Release, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := keyper.rounds.WatchRounds(ctx, connect.NewRequest(&tuvalov1.WatchRoundsRequest{FirstRound: uint64(first)}))
	if err != nil {
		return nil, err
	}
	defer closeStream(stream, cancel)
	if !stream.Receive() {
		return nil, getStreamError(stream.Err())
	}
	messages := stream.Msg().GetReleases()
	count := min(network.Round(len(messages)), maxSuppliedReleases, entry.Assignment.LastRound+1-first)
	var reader convert.Reader
	releases := convert.Map(messages[:count], reader.ReadRelease)
	if reader.Err != nil || count == 0 {
		return nil, errors.Join(ErrInvalidAnswer, reader.Err)
	}
	for index, release := range releases {
		if release.Round != first+network.Round(index) {
			return nil, ErrInvalidAnswer
		}
	}
	return releases, proof.VerifyReleases(c.GetChain(), entry, releases)
}

// readLockRelease verifies only the release of the opening's own auction. The gateways verify that of an earlier lock.
func (o *opening) readLockRelease(ctx context.Context, keyper *endpoint, _ *network.ScheduleEntry, lock network.Round) ([]network.Release, error) {
	response, err := keyper.auctionProofs.GetAuctionProof(ctx, connect.NewRequest(&tuvalov1.GetAuctionProofRequest{LockNumber: uint64(lock), OnlyRelease: true}))
	if err != nil {
		return nil, err
	}
	release, err := decodeAnswer((*convert.Reader).ReadRelease, response.Msg.GetProof().GetRelease())
	if err == nil && uint64(lock) == o.scope.auction.LockNumber {
		err = o.scope.auction.VerifyRelease(o.exchange.client.GetChain().ID, &release)
	}
	return []network.Release{release}, err
}

// supplyReleases returns the first round that the most advanced gateway still lacks, or 0. It reports
// no error, because the watches show whether a gateway has taken the releases.
func (o *opening) supplyReleases(ctx context.Context, releases []network.Release) network.Round {
	ctx, cancel := context.WithTimeout(ctx, supplyTimeout)
	defer cancel()
	message := &tuvalov1.SupplyReleasesRequest{Releases: convert.Map(releases, convert.EncodeRelease), AuctionLocks: o.scope.auction != nil}
	var calls sync.WaitGroup
	gateways := o.exchange.client.nodes.getMembers(network.RoleGateway)
	missingRounds := make([]network.Round, len(gateways))
	for index, gateway := range gateways {
		calls.Go(func() {
			if request, err := newAuthorizedRequest(o.exchange, gateway, message); err == nil {
				if response, err := gateway.opening.SupplyReleases(ctx, request); err == nil {
					missingRounds[index] = network.Round(response.Msg.GetFirstMissingRound())
				}
			}
		})
	}
	calls.Wait()
	return slices.Max(append(missingRounds, 0))
}

func (v *answerVerifier) hasRelease() bool {
	v.releaseMutex.Lock()
	defer v.releaseMutex.Unlock()
	return v.release != nil
}
