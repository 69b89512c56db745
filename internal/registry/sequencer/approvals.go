package sequencer

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// approvalInterval separates the leader's attempts to collect approvals.
const approvalInterval = 500 * time.Millisecond

// runApprovals collects the approvals of erasures and takeovers beside the leader's loop, so that a paused keyper delays no record.
func (s *sequencer) runApprovals(ctx context.Context) error {
	for wakeup.Sleep(ctx, approvalInterval) {
		if !s.Group.GetStatus().IsLeader || s.Auctions.GetIndex() == 0 {
			continue
		}
		if err := errors.Join(s.collectErasure(ctx), s.collectTakeover(ctx)); err != nil {
			s.Log.Debug("the keypers have not approved an auction record", "error", err)
		}
	}
	return nil
}

// collectErasure tries one sharing at random, so that one whose releases are missing holds up no other.
func (s *sequencer) collectErasure(ctx context.Context) error {
	var erasable []*network.VerifiedEpoch
	var committee *network.Roster
	s.Auctions.View(func(state *auction.State) {
		erasable = state.ListErasable()
		committee, _ = state.GetHandover()
	})
	if len(erasable) == 0 || !s.RecordsErasures() {
		return nil
	}
	sharing := erasable[rand.N(len(erasable))]
	erasure := &auction.Erasure{Epoch: sharing.Record.Epoch}
	err := s.collectApprovals(ctx, transport.KindErasureApproval, uint64(erasure.Epoch),
		auction.ComputeErasureDigest(s.Chain.ID, sharing), voteList{committee.Version, &erasure.Approvals})
	if err == nil {
		s.erasure.Store(erasure)
	}
	return err
}

func (s *sequencer) collectTakeover(ctx context.Context) error {
	if adopted, _ := s.Auctions.GetTakeover(); adopted != nil || !s.Auctions.NeedsTakeover() {
		return nil
	}
	if err := s.CheckPeersUpgraded(); err != nil {
		return err
	}
	latest := s.Follower.GetChain().GetLatestRoster()
	takeover := &auction.Takeover{RosterVersion: latest.Version}
	err := s.collectApprovals(ctx, transport.KindTakeoverApproval, latest.Version,
		auction.ComputeTakeoverDigest(s.Chain.ID, latest), voteList{latest.Version, &takeover.Approvals})
	if err != nil {
		return err
	}
	s.Log.Warn("the keypers take over the auction log, and give up the keys of earlier committees", "roster_version", latest.Version)
	return s.Auctions.AdoptTakeover(takeover)
}

func (s *sequencer) collectApprovals(ctx context.Context, kind transport.Kind, subject uint64, digest network.Hash, list voteList) error {
	request := signatureRequest{kind, binary.BigEndian.AppendUint64(nil, subject), network.RoleKeyper, digest}
	return request.collect(ctx, s.Caller, s.Follower.GetChain(), list)
}

// addErasure adds the collected erasure to a draft that is still empty. One that the log refuses is collected again.
func (s *sequencer) addErasure(state *auction.State, next *auction.Draft) {
	if erasure := s.erasure.Load(); erasure != nil && !state.IsErased(erasure.Epoch) && !errors.Is(next.AddErasure(erasure), auction.ErrRecordFull) {
		s.erasure.Store(nil)
	}
}
