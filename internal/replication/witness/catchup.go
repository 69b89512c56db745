package witness

import (
	"context"
	"encoding/hex"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A registry node counts toward the majority of a starting gateway, or of a claim, only once it has caught up:
//
//   - If it has no records, because it is new or wiped, it has merged those of enough peers that had theirs. It can tell that from
//     its disk, so a node that has merely restarted needs no peer, and any running majority can answer.
//     An unreadable file counts as lost only once a complete peer of every majority has been merged.
//   - It has the keypers' records (keyper_read.go), because its disk may be restored from a backup.
//     For a starting gateway, its market's leader can supply that record instead (vouching.go).

const (
	// pullInterval bounds how long a connected node lacks a write that a majority has without it.
	pullInterval      = time.Minute
	catchUpRetryDelay = 50 * time.Millisecond
)

func listIdentities(members []network.Member) []network.Identity {
	return convert.Map(members, func(member network.Member) network.Identity { return member.Identity })
}

func (s *Server) isCaughtUp() bool { return s.hasMergedPeers() && s.hasReadKeypers.Load() }

func (s *Server) waitUntilCaughtUp(ctx context.Context) error {
	for !s.isCaughtUp() && ctx.Err() == nil {
		wakeup.Sleep(ctx, catchUpRetryDelay)
	}
	return ctx.Err()
}

// servePull returns the table for an empty request, and the revocations of a market for its ID.
func (s *Server) servePull(_ context.Context, _ network.Identity, market []byte) ([]byte, error) {
	if s.table.GetReadError() != nil {
		return nil, errors.New("the node cannot read " + fileName)
	} else if len(market) == 0 {
		// The flag is read first, because it vouches for the records.
		hasReadKeypers, table := s.hasReadKeypers.Load(), s.table.Get()
		return proto.Marshal(&peerpb.GenerationTable{
			Records: table.GetRecords(), HasMergedPeers: table.GetHasMergedPeers(),
			HasMergedKeyperCopy: hasReadKeypers, Reservations: s.listCompleteReservations(),
		})
	}
	_, encoded, err := s.revocations.addRevocations(hex.EncodeToString(market), nil)
	return encoded, err
}

// pullFrom merges the records and revocations of peer, and returns its table.
func (s *Server) pullFrom(ctx context.Context, peer network.Identity) (*peerpb.GenerationTable, error) {
	tableContext, cancel := context.WithTimeout(ctx, pullInterval)
	defer cancel()
	data, err := s.runtime.Mesh.Call(tableContext, peer, transport.KindPullGenerations, nil)
	if err != nil {
		return nil, err
	}
	table := &peerpb.GenerationTable{}
	if err := proto.Unmarshal(data, table); err != nil {
		return nil, err
	}
	s.mergeTable(&peerpb.GenerationTable{Records: table.GetRecords()}) // The peer has checked them, by its own clock.
	for market := range table.GetRecords() {
		if err := s.pullRevocations(ctx, peer, market); err != nil {
			return nil, err
		}
	}
	if table.GetHasMergedKeyperCopy() {
		s.vouchingPeers.Store(peer, true)
	}
	return table, nil
}

func (s *Server) pullRevocations(ctx context.Context, peer network.Identity, market string) error {
	id, err := hex.DecodeString(market)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, getCallTimeout(maxRevocationsSize))
	defer cancel()
	var pulled peerpb.Revocations
	data, err := s.runtime.Mesh.Call(ctx, peer, transport.KindPullGenerations, id)
	if err := errors.Join(err, proto.Unmarshal(data, &pulled)); err != nil {
		return err
	}
	if _, _, err = s.revocations.addRevocations(market, &pulled); datadir.IsUnreadable(err) {
		return nil // They are kept for the replacement of the file.
	}
	return err
}

// runPulls pulls after each new connection, which keeps the records alive
// while the gateways are down and the registry nodes are replaced one by one.
func (s *Server) runPulls(ctx context.Context, connections <-chan struct{}) error {
	// Until then, a report that this node's last process has answered may still reach a peer and be confirmed.
	handoverAt := time.Now().Add(callTimeout)
	for interval := time.Duration(0); wakeup.Wait(ctx, connections, interval); {
		takesReservations := time.Now().After(handoverAt)
		if err := s.table.Reread(); err != nil {
			return err
		}
		wakeup.Signal(s.writeDue)
		unreadable := s.revocations.rereadFiles()
		if s.pullFromAll(ctx, takesReservations) {
			s.revocations.replaceFiles(unreadable)
		}
		if interval = pullInterval; !s.hasMergedPeers() || !s.hasReadKeypers.Load() || len(s.revocations.listUnreadable()) > 0 {
			interval = reportInterval
		}
		if !takesReservations {
			interval = min(interval, max(0, time.Until(handoverAt)))
		}
	}
	return nil
}

// pullFromAll reports whether it has pulled a complete peer of every majority, which makes this node's own files dispensable.
func (s *Server) pullFromAll(ctx context.Context, takesReservations bool) (hasEveryMajority bool) {
	roster, isReplicaCaughtUp := s.follower.GetChain().GetLatestRoster(), s.group.GetStatus().CaughtUp
	pull := func(ctx context.Context, peer network.Identity) (*peerpb.GenerationTable, error) {
		if peer == s.runtime.Self {
			return &peerpb.GenerationTable{}, nil
		}
		return s.pullFrom(ctx, peer)
	}
	// The nodes that are not pulled must be too few to have formed a majority with the lost disks, of which this node's is one.
	remainingCount, completeCount, hasPulledAllConnected := len(roster.Registries), 0, true
	reservations := map[string][]registryAnswer{}
	for result := range transport.CallAll(ctx, listIdentities(roster.Registries), pull) {
		if result.Err == nil {
			remainingCount--
		} else if !errors.Is(result.Err, transport.ErrNotConnected) {
			hasPulledAllConnected = false
		}
		if result.Value.GetHasMergedPeers() {
			completeCount++
		}
		for market, reserved := range result.Value.GetReservations() {
			if reservations[market] = append(reservations[market], registryAnswer{reserved, result.Peer}); takesReservations {
				s.adoptReservations(market, reservations[market], roster.GetRegistryMajority())
			}
		}
		hasEveryMajority = len(roster.Registries)-completeCount < roster.GetRegistryMajority()
		if remainingCount == 0 || hasEveryMajority {
			s.recordMergedPeers(hasEveryMajority)
		}
	}
	// The Raft group goes on with fewer nodes than that after an operator has declared the others lost.
	if isReplicaCaughtUp && hasPulledAllConnected {
		s.recordMergedPeers(false)
	}
	return hasEveryMajority
}

func (s *Server) hasMergedPeers() bool { return s.table.Get().GetHasMergedPeers() }

func (s *Server) recordMergedPeers(hasEveryMajority bool) {
	if hasEveryMajority {
		s.table.DiscardUnreadable()
	}
	if s.table.GetReadError() == nil {
		s.mergeTable(&peerpb.GenerationTable{HasMergedPeers: true})
	}
}
