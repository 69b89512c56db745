package releasedriver

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// maxWait bounds a GetRound call, also one without a deadline.
	maxWait = time.Minute
	// deadlineMargin lets the error reach the client before its own deadline does.
	deadlineMargin = 20 * time.Millisecond
	// maxWatchBatch bounds the releases of one stream message, and so the memory of a stalled stream.
	maxWatchBatch = 128
	// sendTimeout ends a stream whose client has stopped reading.
	sendTimeout = 10 * time.Second
)

type roundService struct {
	releaser *Releaser
}

// controllerKey is the context key of a request's *http.ResponseController.
type controllerKey struct{}

func (r *Releaser) registerService() {
	path, handler := tuvalov1connect.NewRoundServiceHandler(&roundService{releaser: r}, node.HandlerOptions)
	r.config.Public.HandleFunc(path, func(writer http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(
			writer,
			request.WithContext(context.WithValue(request.Context(), controllerKey{}, http.NewResponseController(writer))),
		)
	})
}

// countRequest only feeds a metric. The listener bounds the open requests, fairly between clients.
func (s *roundService) countRequest() (finish func()) {
	s.releaser.metrics.waitingRequests.Inc()
	return s.releaser.metrics.waitingRequests.Dec
}

// waitReleases returns up to maxCount consecutive releases from first, where 0
// selects the latest. It never reports a round as unreleased: another node may
// have released it.
func (s *roundService) waitReleases(ctx context.Context, first network.Round, maxCount int) ([]network.Release, error) {
	// An empty schedule cannot tell which rounds exist. The first release implies one.
	for current := s.releaser.view.Load(); current.releasedThrough == 0; current = s.releaser.view.Load() {
		if scheduledFirst, _ := s.releaser.follower.GetScheduledRange(); first > 0 && scheduledFirst > 0 {
			break
		}
		select {
		case <-current.releasesChanged:
		case <-ctx.Done():
			return nil, connect.NewError(connect.CodeUnavailable, errors.New("this node holds no release yet"))
		}
	}
	if first == 0 {
		first = s.releaser.GetReleasedThrough()
	}
	if scheduledFirst, _ := s.releaser.follower.GetScheduledRange(); first < scheduledFirst {
		return nil, connect.NewError(
			connect.CodeNotFound,
			fmt.Errorf("round %d does not exist: the first round is %d", first, scheduledFirst),
		)
	}
	releases, err := s.releaser.waitReleases(ctx, first, maxCount)
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf(
			"this node does not hold round %d yet; its trigger time is %s",
			first,
			s.releaser.config.Chain.Genesis.GetTriggerTime(first).Format(time.RFC3339Nano),
		)
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	return releases, nil
}

func (s *roundService) GetRound(
	ctx context.Context,
	request *connect.Request[tuvalov1.GetRoundRequest],
) (*connect.Response[tuvalov1.GetRoundResponse], error) {
	round := network.Round(request.Msg.GetRound())
	if err := s.releaser.config.Chain.Genesis.CheckRound(round); err != nil && !request.Msg.GetLatest() {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	defer s.countRequest()()
	timeout := maxWait
	if deadline, exists := ctx.Deadline(); exists {
		timeout = min(timeout, time.Until(deadline)-deadlineMargin)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	releases, err := s.waitReleases(ctx, round, 1)
	if err != nil {
		return nil, err
	}
	response := &tuvalov1.GetRoundResponse{Release: convert.EncodeRelease(releases[0])}
	if !request.Msg.GetOmitSchedule() {
		response.Schedule = s.releaser.follower.FetchScheduleRecords(ctx, request, releases[0].Round, releases[0].Round)
	}
	return connect.NewResponse(response), nil
}

func (s *roundService) WatchRounds(
	ctx context.Context,
	request *connect.Request[tuvalov1.WatchRoundsRequest],
	stream *connect.ServerStream[tuvalov1.WatchRoundsResponse],
) error {
	next := network.Round(request.Msg.FirstRound)
	if err := s.releaser.config.Chain.Genesis.CheckRound(next); err != nil && next != 0 {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	defer s.countRequest()()
	controller := ctx.Value(controllerKey{}).(*http.ResponseController)
	for {
		releases, err := s.waitReleases(ctx, next, maxWatchBatch)
		if err != nil {
			return err
		}
		next = releases[len(releases)-1].Round + 1
		if err := controller.SetWriteDeadline(time.Now().Add(sendTimeout)); err != nil {
			return err
		}
		if err := stream.Send(&tuvalov1.WatchRoundsResponse{Releases: convert.Map(releases, convert.EncodeRelease)}); err != nil {
			return err
		}
		// HTTP/2 resets a stream at its write deadline even when nothing is being written.
		if err := controller.SetWriteDeadline(time.Time{}); err != nil {
			return err
		}
	}
}
