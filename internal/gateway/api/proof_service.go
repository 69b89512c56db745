package api

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/anchoring"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/consistency"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	maxResponseProofs = 256
	// diskCheckInterval bounds the time for which a call waits at a gateway whose disk is full.
	diskCheckInterval = 250 * time.Millisecond
)

// proofService serves proofs with their anchors. It needs no credential.
type proofService struct {
	rounds             roundChecker
	barrier            *consistency.Barrier
	signer             *signer
	proofs             consistency.ProofSource
	log                *bidlog.Log
	anchors            *anchoring.Service
	follower           *registrysync.Follower
	responses          responseLimits
	getReleasedThrough func() network.Round
	isDiskFull         func() bool
}

func (s *proofService) GetProofs(ctx context.Context, request *connect.Request[tuvalov1.GetProofsRequest]) (*connect.Response[tuvalov1.GetProofsResponse], error) {
	first, err := s.rounds.checkRound(request.Msg.GetFirstRound())
	if err != nil {
		return nil, err
	}
	ctx, cancel := s.cancelOnFullDisk(ctx)
	defer cancel()
	releasedCount := uint64(max(s.getReleasedThrough(), first)-first) + 1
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
func (s *proofService) addBidSets(ctx context.Context, proofs []proof.Proof) ([]proof.Proof, error) {
	first := proofs[0].Release.Round
	decisions, err := s.listDecisions(ctx, first, len(proofs))
	if err != nil {
		return nil, err
	}
	proofs, marked := proofs[:len(decisions)], s.barrier.GetIncompleteRounds()
	for i, decision := range decisions {
		target := &proofs[i]
		target.AnchorStatus, target.Denials = decision.GetStatus(), decision.Denials
		if target.Anchor, target.IncompleteRoot, target.LostAnchor = decision.Anchor, nil, nil; !marked.Contains(target.Release.Round) {
			continue
		}
		root, err := s.signer.waitSignedRoot(ctx, target.Release.Round)
		if err == nil {
			err = s.barrier.WaitWitnessed(ctx, root.Round)
		}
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
func (s *proofService) listDecisions(ctx context.Context, first network.Round, count int) ([]anchor.Decision, error) {
	if err := s.barrier.CheckNotFenced(); err != nil {
		return nil, err
	}
	if err := s.log.WaitClosed(ctx, first); err != nil {
		return nil, err
	}
	closedCount := uint64(max(s.log.GetProgress().ClosedThrough, first)-first) + 1
	return s.anchors.WaitDecisions(ctx, first, int(min(uint64(count), closedCount)))
}

func (s *proofService) SubmitAnchor(ctx context.Context, request *connect.Request[tuvalov1.SubmitAnchorRequest]) (*connect.Response[tuvalov1.SubmitAnchorResponse], error) {
	var reader convert.Reader
	submitted := reader.ReadAnchor(request.Msg.GetAnchor())
	if submitted == nil || reader.Err != nil {
		return nil, newArgumentError("%w", cmp.Or(reader.Err, errors.New("anchor is missing")))
	}
	round := submitted.Round
	set, err := s.rounds.checkSet(ctx, request.Msg.GetAuction(), uint64(round))
	if err != nil {
		return nil, err
	}
	return callReplicated(ctx, func(ctx context.Context) (*tuvalov1.SubmitAnchorResponse, error) {
		entry, err := s.follower.FetchEntry(ctx, round)
		if err != nil {
			return nil, err
		}
		chain := s.follower.GetChain()
		if set.auction != nil {
			chain = chain.SelectAuction(set.auction.Identity)
		}
		if err := submitted.Verify(chain, entry); err != nil {
			return nil, newArgumentError("%w", err)
		}
		submitted.Round = set.key
		if err = s.anchors.ImportAnchor(ctx, submitted); errors.Is(err, anchoring.ErrOtherBids) {
			return nil, newArgumentError("round %d: %w", round, err)
		}
		return &tuvalov1.SubmitAnchorResponse{}, err
	})
}

// cancelOnFullDisk ends a call that waits for the log while this gateway cannot store it, so that the
// caller tries another one. A call for what the gateway already has is over before the first check.
func (s *proofService) cancelOnFullDisk(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	var checks sync.WaitGroup
	checks.Go(func() {
		for wakeup.Sleep(ctx, diskCheckInterval) {
			if s.isDiskFull() {
				cancel(replication.ErrDiskFull)
			}
		}
	})
	return ctx, func() {
		cancel(nil)
		checks.Wait()
	}
}
