package witness

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// A registry node's disk may be restored together with those of the gateways. So after its start it reads each market's record
// from the keypers, however long that takes, before it counts toward the majority of a starting gateway.

func (s *Server) runKeyperRead(ctx context.Context) error {
	unsigned := newUnsignedReader(s.runtime, s.follower)
	for !s.isVouchedFor() {
		err := s.mergeKeyperRecords(ctx, unsigned)
		if err == nil || s.keypers.IsLifted() {
			break
		}
		s.keyperReadFailure.Store(err.Error())
		if !wakeup.Sleep(ctx, catchUpRetryDelay) {
			return nil
		}
	}
	s.hasReadKeypers.Store(true)
	return nil
}

// mergeKeyperRecords returns nil once this node has every record that the keypers have confirmed.
func (s *Server) mergeKeyperRecords(ctx context.Context, unsigned *unsignedReader) error {
	chain := s.follower.GetChain()
	committee, err := s.keypers.GetServingCommittee()
	if err != nil {
		return err
	}
	var reads errgroup.Group
	reads.SetLimit(maxConfirmationCount)
	reads.Go(func() error {
		records, err := unsigned.fetchRecords(ctx, committee)
		s.mergeTable(&peerpb.GenerationTable{Records: records})
		return err
	})
	for _, market := range chain.GetLatestRoster().ListMarkets() {
		reads.Go(func() error {
			id := market.ComputeID(chain.ID)
			fetched, err := newRecordRegister(s.keypers, id).Fetch(ctx)
			if fetched != nil {
				s.mergeRecord(id.String(), fetched)
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil || s.follower.GetChain().GetLatestRoster().Version == chain.GetLatestRoster().Version {
		return err
	}
	return errors.New("a newer roster may have further markets")
}

// isVouchedFor reports whether this node has the records of a peer in every majority, and those peers had
// read the keypers. So the registry nodes can restart in turn during an outage of the keypers.
func (s *Server) isVouchedFor() bool {
	roster, otherCount := s.follower.GetChain().GetLatestRoster(), 0
	for _, member := range roster.Registries {
		if _, vouches := s.vouchingPeers.Load(member.Identity); !vouches {
			otherCount++
		}
	}
	return otherCount < roster.GetRegistryMajority()
}
