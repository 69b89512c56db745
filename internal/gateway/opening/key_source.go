package opening

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Auctions is the part of auctions.Catalog that opening uses.
type Auctions interface {
	FindByKey(network.Round) *auction.Auction
	WaitLocked(context.Context, auction.Number) (*auction.Auction, error)
}

// keySource is the release that opens one bid set.
type keySource struct {
	Releases
	round       network.Round
	fetchTarget func() (bid.Target, error)
}

// waitKeySource waits only for the set of an auction, which has no release before its lock.
func (s *Service) waitKeySource(ctx context.Context, key network.Round) (keySource, error) {
	if !setkey.IsAuction(key) {
		return keySource{s.Releases, key, func() (bid.Target, error) {
			entry, err := s.FetchEntry(ctx, key)
			if err != nil {
				return bid.Target{}, err
			}
			return bid.NewTarget(s.NetworkID, entry.Epoch, key), nil
		}}, nil
	}
	locked, err := s.Auctions.WaitLocked(ctx, setkey.GetNumber(key))
	if err != nil {
		return keySource{}, err
	}
	return keySource{s.LockReleases, network.Round(locked.Lock.Number), func() (bid.Target, error) {
		return bid.NewAuctionTarget(s.NetworkID, uint64(locked.Number), locked.Identity, locked.PublicKey, setkey.GetRound(key)), nil
	}}, nil
}

// getOpeningRound returns the round at whose trigger the set that has key is expected to open.
func (s *Service) getOpeningRound(key network.Round) network.Round {
	if setkey.IsAuction(key) {
		if found := s.Auctions.FindByKey(key); found != nil {
			return found.GetOpeningRound()
		}
	}
	return setkey.GetRound(key)
}
