package gateway

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/node/releaserelay"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
)

func (s openingService) SupplyReleases(ctx context.Context, request *connect.Request[tuvalov1.SupplyReleasesRequest],
) (*connect.Response[tuvalov1.SupplyReleasesResponse], error) {
	var reader convert.Reader
	releases := convert.Map(request.Msg.GetReleases(), reader.ReadRelease)
	if reader.Err != nil {
		return nil, newArgumentError("%w", reader.Err)
	}
	return callReplicated(ctx, func(ctx context.Context) (*tuvalov1.SupplyReleasesResponse, error) {
		err := s.releaser.SupplyReleases(ctx, releases)
		if errors.Is(err, releaserelay.ErrInvalid) {
			err = newArgumentError("%w", err)
		}
		return &tuvalov1.SupplyReleasesResponse{FirstMissingRound: uint64(s.releaser.GetFirstUnfinished())}, err
	})
}
