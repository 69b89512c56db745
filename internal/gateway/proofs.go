package gateway

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/archive"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/consistency"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb/peerpbconnect"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// newProofSource starts the archive of attestations, or reads the default market's.
func (g *gateway) newProofSource() consistency.ProofSource {
	if !g.runtime.Chain.IsDefaultMarket() {
		return &archive.Remote{Releases: g.releaser, Schedule: g.follower, Client: node.NewPublicClient(g.runtime.Env.Dial)}
	}
	local := archive.New(archive.Config{
		Log: g.log, Releases: g.releaser, Schedule: g.follower,
		IsLeader: g.group.IsLeader, IsConnected: g.runtime.Mesh.IsConnected, Logger: g.runtime.Log,
	})
	g.releaser.HandleAttestations(local.AddAttestations)
	g.releaser.HandleArchiveChecks(func(ctx context.Context, round network.Round) error {
		if err := local.CheckArchived(ctx, round); err != nil {
			return err
		}
		return g.barrier.WaitAttested(ctx, round)
	})
	g.runtime.Go("attestation commits", local.RunCommitter)
	g.runtime.Go("attestation pulls", local.RunPuller)
	promauto.With(g.runtime.Metrics).NewGaugeFunc(
		prometheus.GaugeOpts{Name: "tuvalo_gateway_queued_attestations", Help: "Attestations that wait for verification."},
		func() float64 { return float64(local.GetQueueLength()) })
	isProofOverdue := node.StartSampler(g.runtime, "overdue proofs", false, func() bool { return local.IsProofOverdue(g.runtime.Env.Now()) })
	promauto.With(g.runtime.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tuvalo_gateway_proof_overdue", Help: "1 if the newest released round that has been due for 8 s has no proof.",
	}, func() float64 {
		if isProofOverdue() {
			return 1
		}
		return 0
	})
	g.runtime.Public.Handle(peerpbconnect.NewHandoverServiceHandler(archive.NewHandoverService(local, g.runtime.Env.Now), node.HandlerOptions))
	return g.barrier.WrapProofSource(local)
}
