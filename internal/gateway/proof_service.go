package gateway

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/anchoring"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/archive"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb/peerpbconnect"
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
		if !request.Msg.GetIncludeAnchorStatus() {
			proofs[i].AnchorStatus, proofs[i].Denials = "", nil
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
	decisions, err := s.listDecisions(ctx, first, len(proofs))
	if err != nil {
		return nil, err
	}
	proofs, marked := proofs[:len(decisions)], s.log.GetIncompleteRounds()
	for i, decision := range decisions {
		target := &proofs[i]
		target.AnchorStatus, target.Denials = decision.GetStatus(), decision.Denials
		if target.Anchor, target.IncompleteRoot, target.LostAnchor = decision.Anchor, nil, nil; !marked.Contains(target.Release.Round) {
			continue
		}
		root, err := s.waitSignedRoot(ctx, target.Release.Round)
		if err != nil {
			return nil, err
		}
		if target.IncompleteRoot = &root; decision.Anchor != nil && !decision.Anchor.HasRoot(root) {
			target.Anchor, target.LostAnchor, target.AnchorStatus = nil, decision.Anchor, proof.Undecided
		}
	}
	return proofs, nil
}

// listDecisions returns what is known about the anchors of 1 to count rounds. A proof can precede the close in this replica's log.
func (s proofService) listDecisions(ctx context.Context, first network.Round, count int) ([]anchor.Decision, error) {
	if s.group.GetStatus().IsFenced {
		return nil, errors.New("this gateway is not known to be of the current generation")
	}
	if err := s.log.WaitClosed(ctx, first); err != nil {
		return nil, err
	}
	closedCount := uint64(max(s.log.GetProgress().ClosedThrough, first)-first) + 1
	return s.anchors.WaitDecisions(ctx, first, int(min(uint64(count), closedCount)))
}

func (s proofService) SubmitAnchor(ctx context.Context, request *connect.Request[tuvalov1.SubmitAnchorRequest]) (*connect.Response[tuvalov1.SubmitAnchorResponse], error) {
	var reader convert.Reader
	submitted := reader.ReadAnchor(request.Msg.GetAnchor())
	if submitted == nil || reader.Err != nil {
		return nil, newArgumentError("%w", cmp.Or(reader.Err, errors.New("anchor is missing")))
	}
	round, err := s.checkRound(uint64(submitted.Round))
	if err != nil {
		return nil, err
	}
	return callReplicated(ctx, func(ctx context.Context) (*tuvalov1.SubmitAnchorResponse, error) {
		entry, err := s.follower.FetchEntry(ctx, round)
		if err != nil {
			return nil, err
		}
		if err := submitted.Verify(s.follower.GetChain(), entry); err != nil {
			return nil, newArgumentError("%w", err)
		}
		if err = s.anchors.ImportAnchor(ctx, submitted); errors.Is(err, anchoring.ErrOtherBids) {
			return nil, newArgumentError("round %d: %w", round, err)
		}
		return &tuvalov1.SubmitAnchorResponse{}, err
	})
}
