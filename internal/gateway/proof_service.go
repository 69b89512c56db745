package gateway

import (
	"cmp"
	"context"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/archive"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const maxResponseProofs = 256

type proofSource interface {
	WaitProofs(ctx context.Context, first network.Round, count int) ([]proof.Proof, error)
}

// newProofSource starts the archive of attestations, or reads the default market's.
func (g *gateway) newProofSource() proofSource {
	if !g.runtime.Chain.IsDefaultMarket() {
		return &archive.Remote{Releases: g.releaser, Schedule: g.follower, Client: node.NewPublicClient(g.runtime.Env.Dial)}
	}
	local := archive.New(archive.Config{
		Log: g.log, Releases: g.releaser, Schedule: g.follower,
		IsLeader: g.group.IsLeader, IsConnected: g.runtime.Mesh.IsConnected, Logger: g.runtime.Log,
	})
	g.releaser.HandleAttestations(local.AddAttestations)
	g.releaser.HandleArchiveChecks(local.CheckArchived)
	g.runtime.Go("attestation commits", local.RunCommitter)
	g.runtime.Go("attestation pulls", local.RunPuller)
	promauto.With(g.runtime.Metrics).NewGaugeFunc(
		prometheus.GaugeOpts{Name: "tuvalo_gateway_queued_attestations", Help: "Attestations that wait for verification."},
		func() float64 { return float64(local.GetQueueLength()) })
	return local
}

type proofService struct{ *gateway }

func (s proofService) GetProofs(ctx context.Context, request *connect.Request[tuvalov1.GetProofsRequest]) (*connect.Response[tuvalov1.GetProofsResponse], error) {
	first, err := s.checkRound(request.Msg.GetFirstRound())
	if err != nil {
		return nil, err
	}
	ctx, cancel := s.cancelOnFullDisk(ctx)
	defer cancel()
	releasedCount := uint64(max(s.releaser.GetReleasedThrough(), first)-first) + 1
	count := int(min(uint64(request.Msg.GetCount()), releasedCount, maxResponseProofs))
	proofs, release, err := s.responses.waitProofs(ctx, s.proofs, first, count)
	defer release()
	if err != nil {
		return nil, convertError(cmp.Or(context.Cause(ctx), err))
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
