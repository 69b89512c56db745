package gateway

import (
	"context"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
)

const maxResponseProofs = 256

type proofService struct{ *gateway }

func (s proofService) GetProofs(ctx context.Context, request *connect.Request[tuvalov1.GetProofsRequest]) (*connect.Response[tuvalov1.GetProofsResponse], error) {
	first, err := s.checkRound(request.Msg.GetFirstRound())
	if err != nil {
		return nil, err
	}
	proofs, err := s.archive.WaitProofs(ctx, first, int(min(max(request.Msg.GetCount(), 1), maxResponseProofs)))
	if err != nil {
		return nil, convertError(err)
	}
	anchors, err := s.anchors.ListAnchors(ctx, first, len(proofs))
	if err != nil {
		return nil, convertError(err)
	}
	for i := range proofs {
		proofs[i].Anchor = anchors[i]
		if !request.Msg.GetIncludeLaterAttestations() {
			proofs[i].LaterAttestations = nil
		}
	}
	return connect.NewResponse(&tuvalov1.GetProofsResponse{Proofs: convert.Map(proofs, convert.EncodeProof)}), nil
}
