package releasedriver

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// lockService is the part of AuctionProofService that a keyper serves, so that a client can pass a release to cut-off gateways.
type lockService struct{ releaser *Releaser }

func (r *Releaser) registerLockService() {
	r.config.Public.Handle(tuvalov1connect.NewAuctionProofServiceHandler(lockService{r}, node.HandlerOptions))
}

func (s lockService) GetAuctionProof(
	ctx context.Context, request *connect.Request[tuvalov1.GetAuctionProofRequest],
) (*connect.Response[tuvalov1.GetAuctionProofResponse], error) {
	if !request.Msg.GetOnlyRelease() {
		return nil, connect.NewError(connect.CodeUnimplemented, errors.New("a keyper has no proofs; set only_release, or ask a gateway"))
	}
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	release, err := s.releaser.WaitRelease(ctx, network.Round(request.Msg.GetLockNumber()))
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	return connect.NewResponse(&tuvalov1.GetAuctionProofResponse{Proof: &tuvalov1.Proof{Release: convert.EncodeRelease(release)}}), nil
}
