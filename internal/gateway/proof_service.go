package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/archive"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb/peerpbconnect"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	maxResponseProofs = 256
	// maxAnchorCommitDelay is how long after its round's trigger time an anchor may still enter the log.
	maxAnchorCommitDelay = 5 * time.Second
)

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
	g.releaser.HandleArchiveChecks(func(ctx context.Context, round network.Round) error {
		if err := local.CheckArchived(ctx, round); err != nil {
			return err
		}
		return g.announcer.waitAttested(ctx, round)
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
	return announcedProofs{local, g.announcer}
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
	if !request.Msg.GetOmitBidSets() {
		if proofs, err = s.addBidSets(ctx, proofs); err != nil {
			return nil, convertError(cmp.Or(context.Cause(ctx), err))
		}
	}
	for i := range proofs {
		if !request.Msg.GetIncludeLaterAttestations() {
			proofs[i].LaterAttestations = nil
		}
	}
	response := &tuvalov1.GetProofsResponse{Proofs: convert.Map(proofs, convert.EncodeProof)}
	if !request.Msg.GetOmitSchedule() {
		response.Schedule = s.follower.FetchScheduleRecords(ctx, request, first, first+network.Round(len(proofs))-1)
	}
	return connect.NewResponse(response), nil
}

// addBidSets returns a non-empty prefix of proofs with the anchors and the marks of this market's rounds.
func (s proofService) addBidSets(ctx context.Context, proofs []proof.Proof) ([]proof.Proof, error) {
	first := proofs[0].Release.Round
	anchors, err := s.listCurrentAnchors(ctx, first, len(proofs))
	if err != nil {
		return nil, err
	}
	proofs, marked := proofs[:len(anchors)], s.log.GetIncompleteRounds()
	for i, anchor := range anchors {
		target := &proofs[i]
		if target.Anchor, target.IncompleteRoot, target.LostAnchor = anchor, nil, nil; !marked.Contains(target.Release.Round) {
			continue
		}
		root, err := s.waitSignedRoot(ctx, target.Release.Round)
		if err != nil {
			return nil, err
		}
		if target.IncompleteRoot = &root; anchor != nil && !anchor.HasRoot(root) {
			target.Anchor, target.LostAnchor = nil, anchor
		}
	}
	return proofs, nil
}

// listCurrentAnchors returns the anchors of 1 to count rounds. A proof can precede this replica's
// log, and a replica that is behind must not report an anchor that it has missed as absent.
func (s proofService) listCurrentAnchors(ctx context.Context, first network.Round, count int) ([]*proof.Anchor, error) {
	if s.group.GetStatus().IsFenced {
		return nil, errors.New("this gateway is not known to be of the current generation")
	}
	if err := s.log.WaitClosed(ctx, first); err != nil {
		return nil, err
	}
	progress, genesis := s.log.GetProgress(), s.runtime.Chain.Genesis
	count = int(min(uint64(count), uint64(max(progress.ClosedThrough, first)-first)+1))
	anchors, err := s.anchors.ListAnchors(ctx, first, count)
	settled := genesis.GetDueRound(genesis.GetTriggerTime(progress.ClosedThrough).Add(-progress.Cutoff.Margin - maxAnchorCommitDelay))
	if err != nil || progress.Cutoff.Margin == 0 || !slices.Contains(anchors[min(int(max(settled, first)-first), count):], nil) {
		return anchors, err
	}
	currentContext, cancel := context.WithTimeout(ctx, replicationTimeout)
	defer cancel()
	if err := s.log.WaitCurrent(currentContext); err != nil {
		return nil, err
	}
	return s.anchors.ListAnchors(ctx, first, count)
}
