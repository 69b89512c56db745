package backfill

import (
	"context"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (s *Service) serveExpiry([]byte) ([]byte, error) {
	return proto.Marshal(wrapperspb.UInt64(uint64(s.store.GetExpiredThrough())))
}

// runExpiryPolls lets a gateway with a full disk delete what the others have expired.
// It can store neither the log nor a snapshot, so it would not learn of that otherwise.
func (s *Service) runExpiryPolls(ctx context.Context) error {
	fetchExpiry := transport.NewCall[wrapperspb.UInt64Value](s.config.Mesh, transport.KindFetchExpiry, &emptypb.Empty{})
	for wakeup.Sleep(ctx, retryInterval) {
		if !s.store.IsDiskFull() {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, inventoryTimeout)
		for result := range transport.CallAll(ctx, s.group.ListReplicas()[1:], fetchExpiry) {
			s.store.LearnExpiry(network.Round(result.Value.GetValue())) // A failed call yields round 0.
		}
		cancel()
	}
	return nil
}
