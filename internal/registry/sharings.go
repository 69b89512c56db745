package registry

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// releaseSurveyInterval is the time between two surveys of the keypers' released locks, and their timeout.
const releaseSurveyInterval = 2 * time.Second

// listSharings returns the endorsed long-term epochs that have a board, ascending.
func (s *server) listSharings() []network.EndorsedEpoch {
	return readState(s.machine, (*schedule.State).ListSharings)
}

// requestLongTermKey has the keypers make the first long-term key, once the registry's format allows auctions.
func (s *server) requestLongTermKey(ctx context.Context) error {
	if format := s.group.GetActiveFormat(); format < auctionsFormat {
		return fmt.Errorf("auctions need every registry node upgraded: the format is %d, expected %d", format, auctionsFormat)
	}
	return s.submit(ctx, &peerpb.RegistryCommand{Kind: &peerpb.RegistryCommand_RequestSharing{RequestSharing: true}}, nil)
}

// readSharings counts a lock as released once a threshold of the keypers has synced its release.
func (s *server) readSharings() (sharings *auction.Sharings) {
	s.auctions.View(func(state *auction.State) { sharings = state.GetSharings(auction.LockNumber(s.releasedLock.Load())) })
	return sharings
}

// planSharing returns what Planner.PlanSharing does, once the node has replayed its auction log.
func (s *server) planSharing(planner *schedule.Planner, observation schedule.Observation) (commands []*peerpb.RegistryCommand, isIdle bool) {
	if !s.isLogReplayed.Load() || s.group.GetActiveFormat() < auctionsFormat {
		return nil, true
	}
	sharings := s.readSharings()
	if s.recordsErasures() {
		// A board outlasts its locks until the log has their erasure. Without both, a lost release would stop all later ones.
		s.auctions.View(func(state *auction.State) { sharings = state.GetSharings(0) })
	}
	planner.HasUpgradedKeypers = s.checkPeersUpgraded(network.RoleKeyper) == nil
	return readState(s.machine, func(state *schedule.State) []*peerpb.RegistryCommand {
		var command *peerpb.RegistryCommand
		if command, isIdle = planner.PlanSharing(state, sharings, observation); command == nil {
			return nil
		}
		return []*peerpb.RegistryCommand{command}
	}), isIdle
}

// runReleaseSurvey advances releasedLock.
func (s *server) runReleaseSurvey(ctx context.Context) error {
	if s.auctions.WaitReplayed(ctx) != nil {
		return nil
	}
	s.isLogReplayed.Store(true)
	for wakeup.Sleep(ctx, releaseSurveyInterval) {
		sharings := s.readSharings()
		if slices.ContainsFunc(sharings.Needed, func(sharing auction.NeededSharing) bool { return sharing.LastLock != 0 }) {
			s.releasedLock.Store(max(s.releasedLock.Load(), s.fetchReleasedLock(ctx, sharings.Successor)))
		}
	}
	return nil
}

// fetchReleasedLock returns the highest lock through which a threshold of committee has synced every release, or 0.
func (s *server) fetchReleasedLock(ctx context.Context, committee *network.Roster) uint64 {
	ctx, cancel := context.WithTimeout(ctx, releaseSurveyInterval)
	defer cancel()
	keypers := convert.Map(committee.Keypers, func(member network.Member) network.Identity { return member.Identity })
	var locks []uint64
	for result := range transport.CallAll(ctx, keypers, func(ctx context.Context, peer network.Identity) ([]byte, error) {
		return s.runtime.Mesh.Call(ctx, peer, transport.KindReleasedLock, nil)
	}) {
		if result.Err == nil && len(result.Value) == 8 {
			locks = append(locks, binary.BigEndian.Uint64(result.Value))
		}
	}
	if len(locks) < committee.Threshold {
		return 0
	}
	slices.Sort(locks)
	return locks[len(locks)-committee.Threshold]
}

// checkLogHead refuses a resharing's dealing that names no record of the auction log. No successor could endorse its board.
func (s *server) checkLogHead(session *dkg.Session, command *peerpb.RegistryCommand) error {
	if !session.IsResharing() {
		return nil
	}
	data, _ := schedule.GetPostedEntry(command)
	entry, err := session.Parse(data)
	if err != nil {
		return err
	}
	head, isDealing := entry.GetLogHead()
	if !isDealing {
		return nil
	}
	if record := s.auctions.ReadRecord(head.Index); record == nil || record.ComputeHash(s.runtime.Chain.ID) != head.Hash {
		return fmt.Errorf("epoch %d: the dealing names auction record %d with hash %s, which this node does not have",
			session.GetEpoch(), head.Index, head.Hash)
	}
	return nil
}
