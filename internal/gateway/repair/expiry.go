package repair

import (
	"context"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (s *Repairer) serveExpiry([]byte) ([]byte, error) {
	forkID, expiredThrough := s.store.GetAppliedExpiry()
	return proto.Marshal(&peerpb.BidExpiry{ExpiredThrough: uint64(expiredThrough), ForkId: forkID})
}

// runExpiryPolls lets a gateway with a full disk delete what the others have expired.
// It can store neither the log nor a snapshot, so it would not learn of that otherwise.
func (s *Repairer) runExpiryPolls(ctx context.Context) error {
	fetchExpiry := transport.NewCall[peerpb.BidExpiry](s.config.Mesh, transport.KindFetchExpiry, &emptypb.Empty{})
	for wakeup.Sleep(ctx, retryInterval) {
		if !s.store.IsDiskFull() {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, inventoryTimeout)
		for result := range transport.CallAll(ctx, s.group.ListReplicas()[1:], fetchExpiry) {
			// A failed call yields round 0.
			s.store.LearnExpiry(result.Value.GetForkId(), network.Round(result.Value.GetExpiredThrough()))
		}
		cancel()
	}
	return nil
}
