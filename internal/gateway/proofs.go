package gateway

import (
	"context"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/archive"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/consistency"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/releasedriver"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb/peerpbconnect"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// newProofSource starts the archive of attestations, or reads the default market's.
func (g *gateway) newProofSource() consistency.ProofSource {
	if !g.runtime.Chain.IsDefaultMarket() {
		return g.newRemoteProofs(g.releaser, archive.FetchRoundProofs)
	}
	local := g.startArchive(g.runtime.GetHost(), g.releaser, g.log, 0)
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
	g.runtime.OnStatus(g.fillProofStatus)
	g.roundArchive = local
	return g.barrier.WrapProofSource(local, 0)
}

// fillProofStatus covers a roster that an earlier version of the registry has committed too early.
func (g *gateway) fillProofStatus(status *tuvalov1.NodeStatus) {
	version, format := g.follower.GetChain().GetLatestRoster().ProofVersion, g.group.GetActiveFormat()
	if version == network.BatchedProofVersion && format > 0 && format < bidlog.BatchFormat {
		status.Warnings = append(status.Warnings, fmt.Sprintf("no proof of version %d is archived while the gateways have format %d; "+
			`start and upgrade each of them, or run "tuvalo admin declare-lost" for one that is gone`, version, format))
	}
}

// newLockProofSource is newProofSource for the locks of auctions, and must follow it.
func (g *gateway) newLockProofSource() consistency.ProofSource {
	if !g.runtime.Chain.IsDefaultMarket() {
		return g.newRemoteProofs(g.lockReleaser, archive.FetchLockProof)
	}
	local := g.startArchive(g.locks.WrapHost(g.runtime.GetHost()), g.lockReleaser, g.log.GetLockAttestations(), bidlog.LockKeyOffset)
	g.runtime.Public.Handle(peerpbconnect.NewHandoverServiceHandler(archive.NewHandoverService(archive.HandoverConfig{
		Rounds: g.roundArchive, Locks: local, Auctions: g.auctions.Copy, ListKeptRosters: g.follower.ListKeptRosters, Now: g.runtime.Env.Now,
	}), node.HandlerOptions))
	return g.barrier.WrapProofSource(local, bidlog.LockKeyOffset)
}

func (g *gateway) newRemoteProofs(releaser *releasedriver.Releaser, fetch archive.FetchFunc) *archive.Remote {
	series := releaser.GetSeries()
	return &archive.Remote{
		Releases: releaser, Rosters: g.follower, Client: node.NewPublicClient(g.runtime.Chain.ID, g.runtime.Env.Dial),
		Fetch: fetch, Schedule: series, BatchSize: series.BatchSize,
	}
}

// startArchive collects the attestations of releaser's series in log, which adds keyOffset to their rounds.
func (g *gateway) startArchive(host node.Host, releaser *releasedriver.Releaser, log archive.Log, keyOffset network.Round) *archive.Archive {
	series := releaser.GetSeries()
	local := archive.New(archive.Config{
		Log: log, Releases: releaser, Schedule: series, Rosters: g.follower, AttestationID: series.AttestationID, BatchSize: series.BatchSize,
		GetLost: releaser.GetLost, IsLeader: g.group.IsLeader, IsConnected: host.Mesh.IsConnected, Logger: host.Log,
	})
	releaser.HandleAttestations(local.AddAttestations)
	releaser.HandleArchiveChecks(func(ctx context.Context, round network.Round) error {
		if err := local.CheckArchived(ctx, round); err != nil {
			return err
		}
		return g.barrier.WaitAttested(ctx, keyOffset+round)
	})
	host.Go("attestation commits", local.RunCommitter)
	host.Go("attestation pulls", local.RunPuller)
	return local
}
