package releasedriver

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release/rangesync"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// A peer may read this much per second, about 4,000 rounds. The budget is per
	// peer, so that no peer can exhaust another's.
	syncBytesPerSecond = 1 << 20
	// A request is charged syncBytesPerRound for each round and for itself.
	syncBytesPerRound = 256
	// diskPollInterval is the pause of range sync while the writer is behind.
	diskPollInterval = 20 * time.Millisecond
)

var errSyncBudget = errors.New("range sync budget is exhausted")

type syncServer struct {
	// budgets maps a network.Identity to its *rate.Limiter.
	budgets sync.Map
}

func (r *Releaser) registerSync() {
	r.config.Mesh.HandleCall(
		transport.KindFetchReleases,
		func(_ context.Context, from network.Identity, payload []byte) ([]byte, error) {
			first, count, err := r.admitRangeRequest(from, payload, rangesync.MaxRequestRounds)
			if err != nil {
				return nil, err
			}
			releases, err := r.readReleases(first, count)
			if err != nil {
				return nil, err
			}
			response, err := proto.Marshal(&peerpb.ReleaseBatch{Releases: convert.Map(releases, convert.EncodeRelease)})
			r.metrics.syncBytes.WithLabelValues("sent").Add(float64(len(response)))
			return response, err
		},
	)
}

// admitRangeRequest parses a RoundRangeRequest and charges it to the peer's budget.
func (r *Releaser) admitRangeRequest(
	from network.Identity,
	payload []byte,
	maxCount uint32,
) (first network.Round, count int, err error) {
	if first, count, err = r.parseRangeRequest(payload, maxCount); err == nil {
		err = r.chargeBudget(from, count)
	}
	return first, count, err
}

func (r *Releaser) parseRangeRequest(payload []byte, maxCount uint32) (first network.Round, count int, err error) {
	var request peerpb.RoundRangeRequest
	if err := protolimit.Unmarshal(payload, &request); err != nil {
		return 0, 0, err
	}
	first, count = network.Round(request.FirstRound), int(request.Count)
	if err := r.config.Chain.Genesis.CheckRound(first); err != nil {
		return 0, 0, err
	}
	if request.Count == 0 || request.Count > maxCount {
		return 0, 0, fmt.Errorf("count is %d, expected 1 to %d", request.Count, maxCount)
	}
	return first, count, nil
}

// chargeBudget charges a request that costs as much as reading count rounds.
func (r *Releaser) chargeBudget(from network.Identity, count int) error {
	budget, _ := r.syncServer.budgets.LoadOrStore(from, rate.NewLimiter(syncBytesPerSecond, syncBytesPerSecond))
	if !budget.(*rate.Limiter).AllowN(time.Now(), (count+1)*syncBytesPerRound) {
		r.metrics.syncRequests.WithLabelValues("refused").Inc()
		return errSyncBudget
	}
	r.metrics.syncRequests.WithLabelValues("served").Inc()
	return nil
}

// callRange sends a RoundRangeRequest and decodes the answer into response.
func (r *Releaser) callRange(
	ctx context.Context,
	peer network.Identity,
	kind transport.Kind,
	first network.Round,
	count int,
	response proto.Message,
) error {
	request, err := proto.Marshal(&peerpb.RoundRangeRequest{FirstRound: uint64(first), Count: uint32(count)})
	if err != nil {
		return err
	}
	payload, err := r.config.Mesh.Call(ctx, peer, kind, request)
	if err != nil {
		return err
	}
	r.metrics.syncBytes.WithLabelValues("received").Add(float64(len(payload)))
	// Decoding expands its input, so an oversized response is refused before that.
	if limit := count * syncBytesPerRound; len(payload) > limit {
		return fmt.Errorf("response has %d bytes, limit %d", len(payload), limit)
	}
	return protolimit.Unmarshal(payload, response)
}

func (r *Releaser) fetchRange(ctx context.Context, request rangesync.Request) {
	for r.store.countUnsaved() > syncPauseRecords {
		if !wakeup.Sleep(ctx, diskPollInterval) {
			return
		}
	}
	releases, err := r.fetchReleases(ctx, request)
	if err != nil {
		r.config.Log.Debug("range request failed", "peer", request.Peer, "first_round", request.First, "error", err)
	}
	r.update(func(now time.Time) { r.machine.HandleFetch(now, request, releases) })
}

func (r *Releaser) fetchReleases(ctx context.Context, request rangesync.Request) ([]network.Release, error) {
	ctx, cancel := context.WithTimeout(ctx, rangesync.RequestTimeout)
	defer cancel()
	// The machine can verify a release only with its schedule entry at hand.
	for round := request.First; round <= request.Last; {
		entry, err := r.follower.FetchEntry(ctx, round)
		if err != nil {
			return nil, err
		}
		round = entry.Assignment.LastRound + 1
	}
	r.metrics.syncRequests.WithLabelValues("sent").Inc()
	var response peerpb.ReleaseBatch
	if err := r.callRange(
		ctx,
		request.Peer,
		transport.KindFetchReleases,
		request.First,
		int(request.Count()),
		&response,
	); err != nil {
		return nil, err
	}
	var reader convert.Reader
	releases := convert.Map(response.Releases, reader.ReadRelease)
	if reader.Err != nil {
		return nil, reader.Err
	}
	return releases, nil
}
