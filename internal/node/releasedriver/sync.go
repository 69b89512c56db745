package releasedriver

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release/rangesync"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// diskPollInterval is the pause of range sync while the writer is behind.
	diskPollInterval = 20 * time.Millisecond
)

func (r *Releaser) registerSync() {
	r.config.Mesh.HandleCall(r.series.Kinds.FetchReleases, r.serveReleases)
	r.config.Mesh.HandleCall(r.series.Kinds.RelayReleases, r.serveReleases)
}

func (r *Releaser) serveReleases(_ context.Context, from network.Identity, payload []byte) ([]byte, error) {
	first, count, err := r.calls.admitRangeRequest(from, payload, rangesync.MaxRequestRounds)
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
		entry, err := r.series.FetchEntry(ctx, round)
		if err != nil {
			return nil, err
		}
		round = entry.Assignment.LastRound + 1
	}
	r.metrics.syncRequests.WithLabelValues("sent").Inc()
	var response peerpb.ReleaseBatch
	if err := r.calls.callRange(
		ctx,
		request.Peer,
		r.series.Kinds.FetchReleases,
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
