package registrysync

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// CopyCall is the result of NewCopyCall.
type CopyCall = transport.CallFunc[*peerpb.ScheduleCopyResponse]

// SetLiftSource makes a registry node report whether its operator has lifted the keyper minimum. It may be called only during setup.
func (f *Follower) SetLiftSource(isLifted func() bool) { f.isMinimumLifted = isLifted }

// IsMinimumLifted reports whether this registry node's operator has decided to trust its disk without the keypers.
func (f *Follower) IsMinimumLifted() bool { return f.isMinimumLifted() }

// NewCopyCall returns a call that succeeds once its peer holds everything up to head, a result of GetHead, and proposal,
// which may be nil. A keyper or gateway has then synced them. A registry node has them in memory, and syncs the proposal
// until it is current, because no keyper has that one. The peer may be this node.
func (f *Follower) NewCopyCall(head *peerpb.ScheduleHead, proposal *schedule.Proposal) CopyCall {
	request := &peerpb.ScheduleCopyRequest{
		Head: f.addHashes(&peerpb.ScheduleHead{RosterVersion: head.GetRosterVersion(), EntryCount: head.GetEntryCount()}),
	}
	if proposal != nil {
		request.Proposal = proposal.Encode()
	}
	call := transport.NewCall[peerpb.ScheduleCopyResponse](f.config.Mesh, transport.KindScheduleCopy, request)
	return func(ctx context.Context, peer network.Identity) (*peerpb.ScheduleCopyResponse, error) {
		if peer == f.config.Self {
			return f.answerCopy(ctx, peer, request)
		}
		return call(ctx, peer)
	}
}

func (f *Follower) serveCopy(ctx context.Context, from network.Identity, encoded []byte) ([]byte, error) {
	request := &peerpb.ScheduleCopyRequest{}
	if err := protolimit.Unmarshal(encoded, request); err != nil {
		return nil, err
	}
	if isAhead(request.GetHead(), f.GetHead()) {
		f.heads.addClaim(from, request.GetHead())
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := f.answerCopy(ctx, from, request)
	if err != nil {
		return nil, err
	}
	return proto.Marshal(response)
}

func (f *Follower) answerCopy(ctx context.Context, from network.Identity, request *peerpb.ScheduleCopyRequest) (*peerpb.ScheduleCopyResponse, error) {
	response := &peerpb.ScheduleCopyResponse{
		IsCurrent: f.heads.isCurrent.Load(), IsMinimumLifted: f.isMinimumLifted(), ConfirmedRound: uint64(f.GetConfirmedMark().LastRound),
	}
	return response, f.storeCopy(ctx, from, request)
}

func (f *Follower) storeCopy(ctx context.Context, from network.Identity, request *peerpb.ScheduleCopyRequest) error {
	head, isRegistry := request.GetHead(), f.config.Role == network.RoleRegistry
	if head.GetEntryCount() > 0 && len(head.GetAssignmentDigest()) == 0 {
		return fmt.Errorf("head has no digest of assignment %d", head.GetEntryCount()-1)
	}
	var err error
	isDecided := f.waitForProgress(ctx, func() bool {
		_, hasEntry := f.findLastAssignment(head.GetEntryCount(), true)
		isHeld := (hasEntry || head.GetEntryCount() == 0) && !isAhead(head, f.GetHead()) && (isRegistry || f.store.synced.Load().Covers(head))
		if f.contradictsHead(head, true) {
			err = errConflict
		}
		return isHeld && !f.hasRelayedEntryBelow(head.GetEntryCount()) || err != nil
	})
	if !isDecided {
		return fmt.Errorf("store roster version %d and %d assignments: %w", head.GetRosterVersion(), head.GetEntryCount(), ctx.Err())
	}
	if err == nil && from != f.config.Self {
		var conflict *network.Assignment
		if conflict, _, err = f.findCoveredConflict(ctx, []network.Identity{from}, head.GetEntryCount(), false); conflict != nil {
			err = fmt.Errorf("assignment %d: %w", conflict.Index, errConflict)
		}
	}
	if err != nil || request.GetProposal() == nil {
		return err
	}
	if _, err := f.proposals.merge(request.GetProposal()); err != nil || f.heads.isCurrent.Load() {
		return err
	}
	return f.proposals.sync(ctx)
}
