package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/scheduler"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// A part of the sealed bids has about maxFetchBytes. While the round is open, it is requested from minFetchBytes on.
	minFetchBytes = 64 << 10
	maxFetchBytes = 256 << 10
	// maxFetchBids is the gateways' limit for one request.
	maxFetchBids = 1024
	// maxFetchRequests of a round are in flight to one gateway, which bounds the buffers on both sides.
	maxFetchRequests = 4
	// fetchMinGain is above the jitter of replication, since a gateway is asked for bids that another has reported.
	fetchMinGain = 10 * time.Millisecond
	// openRoundSlack spreads the requests before the close over all gateways of the nearest region.
	// Without it the fastest one would serve most bids, and its link would limit the intake.
	openRoundSlack = 40 * time.Millisecond
	// initialFetchSpeed is in bytes per second.
	initialFetchSpeed = 40e6
)

// bidRange is consecutive sealed bids of a round.
type bidRange struct {
	data   []byte
	sizes  []uint32
	hashes []network.Hash
	// times has no element or one for each bid. Its signature is verified only for an export.
	times proof.SignedTimes
	// coordinates is empty, or has an unverified y coordinate for each bid's point.
	coordinates []byte
}

// fetcher fills an opening's table with the sealed bids that the gateways report.
type fetcher struct {
	opening *opening
	// denyingWorkers have refused an index since the opening has its bid set.
	denyingWorkers []int
	job            job
	// gateways are the workers of job.
	gateways []*endpoint
	// bidCount and byteCount are the largest size that a gateway has reported.
	bidCount, byteCount uint64
	// requestedCount is the first index that is in no part.
	requestedCount uint64
	// early holds, by their first index, the ranges that arrived before their predecessors.
	early map[int]bidRange
	// ranges are those in the table, which a suspended round keeps.
	ranges []bidRange
}

func newFetcher(o *opening) *fetcher {
	config := scheduler.Config{MaxRequestCount: maxFetchRequests, RotatingCount: len(o.gateways)}
	gateways := o.gateways
	if o.isBacklog {
		// The first gateways would otherwise send every round that has only a few parts.
		first := o.target.Round % network.Round(len(gateways))
		gateways = slices.Concat(gateways[first:], gateways[:first])
	}
	for _, gateway := range gateways {
		profile := o.exchange.workers.getRemoteRecord(gateway).fetchProfiles.getProfile(o.isLive)
		profile.SetMinDelay(o.exchange.client.distances.getDistance(gateway))
		config.Profiles = append(config.Profiles, profile)
	}
	f := &fetcher{opening: o, gateways: gateways, early: map[int]bidRange{}}
	f.job = job{opening: o, scheduler: scheduler.New(config), urgentMinGain: fetchMinGain, handleError: f.handleError}
	f.job.scheduler.Start(time.Now())
	f.job.scheduler.SetSlack(openRoundSlack)
	return f
}

func (f *fetcher) growRound(bidCount, byteCount uint64) {
	if bidCount > f.bidCount {
		f.bidCount, f.byteCount = bidCount, max(byteCount, bidCount)
		f.opening.throttle.byteCount.Store(f.byteCount)
	}
}

// addParts requests reported bids, up to about allowedBytes of the round.
func (f *fetcher) addParts(ctx context.Context, allowedBytes uint64) {
	isEnding := f.opening.bidSet != nil || f.opening.isDue()
	if isEnding {
		f.job.scheduler.SetSlack(0)
	}
	for f.requestedCount < f.bidCount {
		bidSize, firstIndex := f.byteCount/f.bidCount, f.requestedCount
		count := min(f.bidCount-firstIndex, maxFetchBytes/bidSize, maxFetchBids)
		if firstIndex*bidSize >= allowedBytes || (count*bidSize < minFetchBytes && !isEnding) {
			return
		}
		f.requestedCount += count
		needsCoordinates := f.opening.prepared == nil && f.opening.table.needsCoordinates()
		f.job.addPart(ctx, int(count*bidSize), func(ctx context.Context, worker int, _ uint32) (func(), error) {
			gateway := f.gateways[worker]
			fetched, err := callWithDuplicates(ctx, f.opening, gateway, fetchDuplicates, func(ctx context.Context) (bidRange, error) {
				return f.fetchRange(ctx, gateway, firstIndex, int(count), needsCoordinates)
			})
			return func() { f.addRange(int(firstIndex), fetched) }, err
		})
	}
}

func (f *fetcher) fetchRange(ctx context.Context, gateway *endpoint, firstIndex uint64, count int, needsCoordinates bool) (bidRange, error) {
	target := &f.opening.target
	message := &tuvalov1.GetSealedBidsRequest{Auction: f.opening.scope.getAuctionName(), Round: uint64(target.Round), FirstIndex: firstIndex, Count: uint32(count)}
	message.WithYCoordinates = needsCoordinates
	request, err := newAuthorizedRequest(f.opening.exchange, gateway, message)
	if err != nil {
		return bidRange{}, err
	}
	response, err := gateway.opening.GetSealedBids(ctx, request)
	if err != nil {
		return bidRange{}, err
	}
	fetched, err := parseRange(target, response.Msg.GetSealedBids(), response.Msg.GetSizes())
	if err == nil && len(fetched.sizes) != count {
		err = fmt.Errorf("answer has %d sealed bids, expected %d", len(fetched.sizes), count)
	}
	if coordinates := response.Msg.GetYCoordinates(); len(coordinates) == count*keypool.CoordinateSize {
		fetched.coordinates = coordinates
	}
	if times := response.Msg.GetReceiptTimes(); err == nil && times != nil {
		if fetched.times, err = decodeAnswer((*convert.Reader).ReadSignedTimes, times); err == nil && len(times.GetReceivedAt()) != count {
			err = fmt.Errorf("answer has %d receipt times, expected %d", len(times.GetReceivedAt()), count)
		}
	}
	return fetched, markInvalid(err)
}

// parseRange splits concatenated sealed bids of target. The result retains data.
func parseRange(target *bid.Target, data []byte, sizes []uint32) (parsed bidRange, err error) {
	if len(sizes) > maxFetchBids {
		return parsed, fmt.Errorf("answer has %d sealed bids, limit %d", len(sizes), maxFetchBids)
	}
	parsed = bidRange{data: data, sizes: sizes, hashes: make([]network.Hash, len(sizes))}
	for index, size := range sizes {
		if uint64(size) > uint64(len(data)) {
			return parsed, fmt.Errorf("sealed bid %d has the size %d, but %d bytes remain", index, size, len(data))
		}
		sealed, err := bid.Parse(data[:size:size])
		if err != nil {
			return parsed, err
		}
		if err := target.CheckBid(sealed); err != nil {
			return parsed, err
		}
		parsed.hashes[index], data = sealed.ComputeHash(), data[size:]
	}
	if len(data) > 0 {
		return parsed, fmt.Errorf("%d bytes follow the last sealed bid", len(data))
	}
	return parsed, nil
}

func (f *fetcher) addRange(firstIndex int, fetched bidRange) {
	table := f.opening.table
	f.early[firstIndex] = fetched
	for next, found := f.early[len(table.bids)]; found; next, found = f.early[len(table.bids)] {
		delete(f.early, len(table.bids))
		table.appendRange(next)
		if !f.opening.throttle.isTurnNear() {
			next.coordinates = nil
			f.ranges = append(f.ranges, next)
		}
	}
}

func (f *fetcher) handleError(worker int, err error) error {
	// An index may be refused because another gateway's count is wrong, so that is no verdict on the round or the caller.
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodeOutOfRange:
		if isRefusal(err) {
			if err = markInvalid(err); f.isBidSetDenied(worker) {
				f.gateways[worker].markFailed()
				return restartError{fmt.Errorf("%s: %w", f.gateways[worker].member.Name, err)}
			}
		}
	}
	return f.opening.handleGatewayError(f.gateways[worker], err)
}

// isBidSetDenied records that worker has denied an index, and reports whether a signer of the opening's bid set or a majority has.
// The watches end with that set, so only another opening sees that a discard or a recovery has replaced it.
func (f *fetcher) isBidSetDenied(worker int) bool {
	if f.opening.bidSet == nil {
		return false
	}
	if !slices.Contains(f.denyingWorkers, worker) {
		f.denyingWorkers = append(f.denyingWorkers, worker)
	}
	_, hasSigned := f.opening.signers.Load(f.gateways[worker])
	return hasSigned || 2*len(f.denyingWorkers) > len(f.gateways)
}
