package releasedriver

import (
	"context"
	"errors"
	"math"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (s *roundService) GetFirstUnreleasedRound(_ context.Context, request *connect.Request[tuvalov1.GetFirstUnreleasedRoundRequest],
) (*connect.Response[tuvalov1.GetFirstUnreleasedRoundResponse], error) {
	r, timeMillis := s.releaser, request.Msg.GetTimeMs()
	if r.config.Role != network.RoleKeyper {
		return nil, connect.NewError(connect.CodeUnimplemented, errors.New("only keypers record when they served a release"))
	}
	highest := min(r.GetReleasedThrough(), r.config.Chain.Genesis.GetDueRound(time.UnixMilli(int64(min(timeMillis, math.MaxInt64)))))
	served := findLastMatchingRound(highest, func(round network.Round) bool {
		records, err := r.store.rounds.ReadRange(round, 1) // An unreadable round only lowers the result.
		return err == nil && len(records) == 1 && records[0].HeldAtMillis != 0 && records[0].HeldAtMillis <= timeMillis
	})
	return connect.NewResponse(&tuvalov1.GetFirstUnreleasedRoundResponse{Round: uint64(served + 1)}), nil
}

// findLastMatchingRound returns a matching round up to highest, or 0. That is the last one if all rounds before a matching one match.
// It searches from highest, because a node may lack the times of its early rounds.
func findLastMatchingRound(highest network.Round, isMatch func(network.Round) bool) network.Round {
	low, high := highest, highest+1
	for step := network.Round(1); low > 0 && !isMatch(low); step *= 2 {
		low, high = low-min(low, step), low
	}
	for high-low > 1 {
		if middle := low + (high-low)/2; isMatch(middle) {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}
