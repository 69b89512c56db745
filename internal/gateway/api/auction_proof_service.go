package api

import (
	"context"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/consistency"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/releasedriver"
	"github.com/tuvalo-exchange/tuvalo/internal/node/releaseseries"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// auctionProofService needs no credential.
type auctionProofService struct {
	locks    *releaseseries.Locks
	releaser *releasedriver.Releaser
	proofs   consistency.ProofSource
}

// RegisterAuctionProofs serves proofs, whose rounds are the numbers of locks, on the public listener of runtime.
func RegisterAuctionProofs(runtime *node.Runtime, locks *releaseseries.Locks, releaser *releasedriver.Releaser, proofs consistency.ProofSource) {
	runtime.Public.Handle(tuvalov1connect.NewAuctionProofServiceHandler(&auctionProofService{locks, releaser, proofs}, node.HandlerOptions))
}

func (s *auctionProofService) GetAuctionProof(
	ctx context.Context, request *connect.Request[tuvalov1.GetAuctionProofRequest],
) (*connect.Response[tuvalov1.GetAuctionProofResponse], error) {
	number := network.Round(request.Msg.GetLockNumber())
	if number == 0 || number > auction.MaxAuctionCount {
		return nil, newArgumentError("lock_number is %d, expected 1 to %d", number, auction.MaxAuctionCount)
	}
	entry, err := s.locks.FetchEntry(ctx, number)
	if err != nil {
		return nil, convertError(err)
	}
	proofs := make([]proof.Proof, 1)
	if request.Msg.GetOnlyRelease() {
		proofs[0].Release, err = s.releaser.WaitRelease(ctx, number)
	} else {
		proofs, err = s.proofs.WaitProofs(ctx, number, 1)
	}
	if err != nil {
		return nil, convertError(err)
	}
	return connect.NewResponse(&tuvalov1.GetAuctionProofResponse{
		Proof: convert.EncodeProof(proofs[0]), Sharing: convert.EncodeEpoch(entry.Epoch.EndorsedEpoch),
	}), nil
}
