package api

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/opening"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/releasedriver"
	"github.com/tuvalo-exchange/tuvalo/internal/node/releaserelay"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxRequestSealedBids bounds a response of GetSealedBids to 17 MB.
const maxRequestSealedBids = 1024

// openingService serves the sealed bids and keys with which the exchange opens a round. It is served only behind requireToken.
type openingService struct {
	rounds       roundChecker
	opener       *opening.Service
	releaser     *releasedriver.Releaser
	lockReleaser *releasedriver.Releaser
	signer       *signer
	responses    responseLimits
}

func (s *openingService) WatchOpening(ctx context.Context, request *connect.Request[tuvalov1.WatchOpeningRequest],
	stream *connect.ServerStream[tuvalov1.WatchOpeningResponse],
) error {
	var sent opening.Status
	sendStatus := func(set bidSetName, status opening.Status) (err error) {
		if status.GetSummary() == nil && s.isReplayed(request.Msg) {
			status.RoundKey = sent.RoundKey // The summary follows at once, and a key ahead of it would cost the client a second check.
		}
		response := &tuvalov1.WatchOpeningResponse{
			BidCount: status.BidCount, ByteCount: status.ByteCount, ServesPairingValues: true, AuctionIdentity: set.getIdentity(),
		}
		if status.RoundKey != sent.RoundKey {
			response.RoundKey = status.RoundKey[:]
		}
		if status.BidSet != sent.BidSet {
			if response.BidSet, err = s.signer.encodeSignedBidSet(*status.BidSet); err != nil {
				return err
			}
		}
		if summary := status.GetSummary(); summary != nil {
			if response.Summary, err = s.signer.signSummary(ctx, *summary); err != nil {
				return err
			}
		} else if status.BidSet != nil && status.RoundKey != nil {
			root, decision, err := s.signer.encodeEvidence(ctx, *status.BidSet)
			if err != nil {
				return err
			}
			if decision.Anchor != nil {
				response.Root, response.Anchor = root, convert.EncodeAnchor(decision.Anchor)
			}
		}
		sent = status
		return sendWithTimeout(ctx, stream, response)
	}
	return s.rounds.serveSet(ctx, request.Msg, func(set bidSetName) error {
		return s.opener.WatchRound(ctx, set.key, func(status opening.Status) error { return sendStatus(set, status) })
	})
}

// isReplayed reports whether request is for a round that is released and no longer live.
func (s *openingService) isReplayed(request *tuvalov1.WatchOpeningRequest) bool {
	round := network.Round(request.GetRound())
	return request.GetAuction() == "" && !s.opener.IsLive(round) && round <= s.releaser.GetReleasedThrough()
}

func (s *openingService) GetSealedBids(ctx context.Context, request *connect.Request[tuvalov1.GetSealedBidsRequest],
) (*connect.Response[tuvalov1.GetSealedBidsResponse], error) {
	set, err := s.rounds.checkSet(ctx, request.Msg.GetAuction(), request.Msg.GetRound())
	if err != nil {
		return nil, err
	}
	round, count := set.key, request.Msg.GetCount()
	if count < 1 || count > maxRequestSealedBids {
		return nil, newArgumentError("count is %d, expected 1 to %d", count, maxRequestSealedBids)
	}
	node.ExpectLargeResponses(ctx)
	// A call that waits for its bids holds no memory, so it is charged only afterwards.
	if err := s.opener.WaitSealedBids(ctx, round, request.Msg.GetFirstIndex(), int(count)); err != nil {
		return nil, convertError(err)
	}
	quota, owner, maxSize := s.responses.sealedBytes, s.responses.getOwner(ctx, round), int64(count)*int64(bid.MaxSealedSize+keypool.CoordinateSize)
	if err := quota.Acquire(ctx, owner, maxSize); err != nil {
		return nil, convertError(fmt.Errorf("wait until this credential's earlier responses have been read: %w", err))
	}
	bodies, err := s.opener.ReadSealedBids(ctx, round, request.Msg.GetFirstIndex(), int(count))
	sealedBids := slices.Concat(bidlog.ListSealedBids(bodies)...)
	var coordinates []byte
	if request.Msg.GetWithYCoordinates() {
		coordinates = bidlog.ConcatYCoordinates(bodies)
	}
	size := int64(len(sealedBids) + len(coordinates))
	quota.Release(owner, maxSize-size)
	getCaller(ctx).releaseResponse = func() { quota.Release(owner, size) }
	if err != nil {
		return nil, convertError(err)
	}
	sizes := convert.Map(bodies, func(body bidlog.Body) uint32 { return uint32(len(body.Sealed)) })
	times, err := s.signer.signTimes(set.key, bodies)
	if err != nil {
		return nil, convertError(err)
	}
	return connect.NewResponse(&tuvalov1.GetSealedBidsResponse{
		SealedBids: sealedBids, Sizes: sizes, YCoordinates: coordinates, ReceiptTimes: times, AuctionIdentity: set.getIdentity(),
	}), nil
}

func (s *openingService) GetPairingValues(ctx context.Context, request *connect.Request[tuvalov1.GetPairingValuesRequest],
) (*connect.Response[tuvalov1.GetPairingValuesResponse], error) {
	if err := checkIndexes(request.Msg.GetIndexes()); err != nil {
		return nil, err
	}
	node.ExpectLargeResponses(ctx)
	var values []byte
	var set bidSetName
	err := s.rounds.serveSet(ctx, request.Msg, func(checked bidSetName) (err error) {
		set = checked
		values, err = s.opener.ComputeValues(ctx, set.key, request.Msg.GetIndexes(), request.Msg.GetSequence())
		return err
	})
	if err != nil {
		return nil, err
	}
	release, err := s.responses.chargeMessage(ctx, set.key, len(values))
	if err != nil {
		return nil, err
	}
	getCaller(ctx).releaseResponse = release
	return connect.NewResponse(&tuvalov1.GetPairingValuesResponse{Values: values, AuctionIdentity: set.getIdentity()}), nil
}

func checkIndexes(indexes []uint64) error {
	if len(indexes) > keypool.MaxRequestKeys {
		return newArgumentError("request has %d indexes, expected at most %d", len(indexes), keypool.MaxRequestKeys)
	}
	for i := 1; i < len(indexes); i++ {
		if indexes[i] <= indexes[i-1] {
			return newArgumentError("index %d follows %d, expected strictly ascending indexes", indexes[i], indexes[i-1])
		}
	}
	return nil
}

func (s *openingService) SupplyReleases(ctx context.Context, request *connect.Request[tuvalov1.SupplyReleasesRequest],
) (*connect.Response[tuvalov1.SupplyReleasesResponse], error) {
	var reader convert.Reader
	releases := convert.Map(request.Msg.GetReleases(), reader.ReadRelease)
	if reader.Err != nil {
		return nil, newArgumentError("%w", reader.Err)
	}
	releaser := s.releaser
	if request.Msg.GetAuctionLocks() {
		releaser = s.lockReleaser
	}
	return callReplicated(ctx, func(ctx context.Context) (*tuvalov1.SupplyReleasesResponse, error) {
		err := releaser.SupplyReleases(ctx, releases)
		if errors.Is(err, releaserelay.ErrInvalid) {
			err = newArgumentError("%w", err)
		}
		return &tuvalov1.SupplyReleasesResponse{FirstMissingRound: uint64(releaser.GetFirstUnfinished())}, err
	})
}
