package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// maxRoundBids is far above the gateways' limit, and bounds what a wrong count can make the client plan for.
const maxRoundBids = 1 << 22

// One of fullWatchInterval rounds of a backlog is watched at every gateway.
const fullWatchInterval = 64

// roundEvidence is a gateway's verified root, and what is verified about the round's anchor.
type roundEvidence struct {
	root proof.BidRoot
	anchor.Decision
}

// addEvidence replaces the opening's evidence, unless that shows more.
func (o *opening) addEvidence(evidence *roundEvidence) {
	if o.evidence == nil || !o.evidence.IsFinal() || o.evidence.Anchor == nil && evidence.Anchor != nil {
		o.evidence = evidence
	}
}

// startWatches watches every gateway that the round needs by now.
func (o *opening) startWatches(ctx context.Context) {
	only, isFirstCall := o.chooseOnlyGateway(), len(o.unwatched) == len(o.gateways)
	needsAll := o.needsAllGateways() || (isFirstCall && !slices.Contains(o.gateways, only))
	o.unwatched = slices.DeleteFunc(o.unwatched, func(gateway *endpoint) bool {
		isNeeded := needsAll || (isFirstCall && gateway == only)
		if isNeeded {
			o.tasks.Go(func() { o.watchGateway(ctx, gateway) })
		}
		return isNeeded
	})
}

// chooseOnlyGateway returns the gateway to watch unless the round needs all, or nil.
func (o *opening) chooseOnlyGateway() *endpoint {
	if o.isBacklog {
		return o.exchange.replayGateway.Load()
	}
	turn := int(o.target.Round % network.Round(len(o.gateways)))
	for offset := range o.gateways {
		if gateway := o.gateways[(turn+offset)%len(o.gateways)]; gateway.isHealthy() {
			return gateway
		}
	}
	return o.gateways[turn]
}

// needsAllGateways is false for a round that is far ahead of its turn, and for a small round of a backlog. The watches of the latter would cost
// a large part of its time, and if one gateway shows its anchor, no other can add anything. A few rounds still find out which gateways serve values.
func (o *opening) needsAllGateways() bool {
	isUnanchored := o.evidence != nil && o.evidence.Anchor == nil
	if isUnanchored || (o.throttle.allowance.Load().maySuspend && o.bidSet == nil) {
		return true
	}
	if !o.isBacklog {
		return o.throttle.isTurnNear()
	}
	isOverdue := o.throttle.isOldest() && o.release == nil
	return isOverdue || o.lastError.err != nil || o.fetcher.bidCount > maxSharingKeys || o.target.Round%fullWatchInterval == 0
}

// hasSignedBidSet reports whether gateway has signed the opening's bid set. In a backlog it asks, because that gateway may not be watched.
func (o *opening) hasSignedBidSet(ctx context.Context, gateway *endpoint) bool {
	if _, hasSigned := o.signers.Load(gateway); hasSigned || !o.isBacklog {
		return hasSigned
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	stream, err := o.startWatch(ctx, gateway, gateway)
	if err != nil {
		return false
	}
	defer closeStream(stream, cancel)
	for stream.Receive() {
		if message := stream.Msg().GetBidSet(); message != nil {
			set, err := o.verifyBidSet(ctx, gateway, message)
			return err == nil && set.BidSet == o.bidSet.BidSet
		}
	}
	return false
}

// watchGateway passes what gateway reports of the round to the opening, until it has the summary.
func (o *opening) watchGateway(ctx context.Context, gateway *endpoint) {
	for retry := (retryCounter{}); ; {
		// The round key must not queue behind sealed bids, so it comes on another connection.
		connection := o.exchange.client.watchNodes.getEndpoint(gateway.member)
		_, err := callWithDuplicates(ctx, o, connection, watchDuplicates, func(ctx context.Context) (any, error) {
			// An event may have been dropped if ctx has ended.
			return nil, cmp.Or(o.readWatch(ctx, gateway, connection), ctx.Err())
		})
		if err == nil || isExpired(ctx) {
			return
		}
		o.sendEvent(ctx, func() error { return o.handleGatewayError(gateway, err) })
		failedAt := time.Now()
		// Hundreds of rounds may be watched, and only the nearest ones have to find a returning gateway soon.
		if !wakeup.Sleep(ctx, retry.drawNextDelay()) || !wakeup.Wait(ctx, o.throttle.turnIsNear, overdueInterval) {
			return
		}
		if !o.throttle.isOldest() && !isRefusal(err) {
			o.exchange.workers.getRemoteRecord(gateway).watchRetries.waitForTurn(ctx, failedAt)
		}
	}
}

func (o *opening) startWatch(ctx context.Context, gateway, connection *endpoint) (*connect.ServerStreamForClient[tuvalov1.WatchOpeningResponse], error) {
	request, err := newAuthorizedRequest(o.exchange, gateway, &tuvalov1.WatchOpeningRequest{Auction: o.scope.getAuctionName(), Round: uint64(o.target.Round)})
	if err != nil {
		return nil, err
	}
	return connection.opening.WatchOpening(ctx, request)
}

func (o *opening) readWatch(ctx context.Context, gateway, connection *endpoint) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := o.startWatch(ctx, gateway, connection)
	if err != nil {
		return err
	}
	defer closeStream(stream, cancel)
	var set *proof.SignedBidSet
	for stream.Receive() {
		message := stream.Msg()
		if err := o.scope.checkAnsweredAuction(message.GetAuctionIdentity()); err != nil {
			return err
		}
		if message.GetBidCount() > maxRoundBids || message.GetByteCount() > message.GetBidCount()*uint64(bid.MaxSealedSize) {
			return markInvalid(fmt.Errorf("no round has %d bids of %d bytes", message.GetBidCount(), message.GetByteCount()))
		}
		record := o.exchange.workers.getRemoteRecord(gateway)
		record.servesValues.Store(message.GetServesPairingValues())
		record.watchRetries.recordSuccess()
		if message.GetBidSet() != nil {
			if set, err = o.verifyBidSet(ctx, gateway, message.GetBidSet()); err != nil {
				return err
			}
		}
		currentSet := set
		o.sendEvent(ctx, func() error { return o.handleSize(gateway, message.GetBidCount(), message.GetByteCount(), currentSet) })
		if message.GetSummary() != nil {
			return o.receiveSummary(ctx, gateway, message.GetSummary(), set)
		}
		if len(message.GetRoundKey()) > 0 {
			if err := o.receiveRoundKey(ctx, message.GetRoundKey()); err != nil {
				return markInvalid(err)
			}
		}
		if message.GetRoot() != nil {
			if err := o.receiveEvidence(ctx, gateway, message.GetRoot(), message.GetAnchor(), nil, set); err != nil {
				return err
			}
		}
	}
	return getStreamError(stream.Err())
}

func (o *opening) verifyBidSet(ctx context.Context, gateway *endpoint, message *tuvalov1.SignedBidSet) (*proof.SignedBidSet, error) {
	set, err := decodeAnswer((*convert.Reader).ReadSignedBidSet, message)
	if err != nil {
		return nil, err
	}
	if set.Round != o.target.Round || set.BidCount > maxRoundBids {
		return nil, markInvalid(fmt.Errorf("bid set has %d bids of round %d, expected round %d", set.BidCount, set.Round, o.target.Round))
	}
	return &set, o.scope.verifyBidAnswer(ctx, gateway, set.Gateway, set.Verify)
}

// handleSize notes how many bids gateway holds, and its bid set if the round has closed there.
func (o *opening) handleSize(gateway *endpoint, bidCount, byteCount uint64, set *proof.SignedBidSet) error {
	delete(o.refused, gateway)
	if o.bidSet == nil && set != nil {
		if o.bidSet = set; o.isUrgent() {
			o.tasks.Go(o.verifier.keyCheck.prepare)
		}
	}
	if set != nil {
		if bidCount = max(bidCount, set.BidCount); set.BidSet != o.bidSet.BidSet {
			return newConflictError("gateways %s and %s signed different bid sets", o.bidSet.Gateway, set.Gateway)
		}
		o.signers.Store(gateway, nil)
	}
	o.fetcher.growRound(bidCount, byteCount)
	if o.bidSet != nil && o.fetcher.bidCount > o.bidSet.BidCount {
		return newConflictError("%d bids were reported, but gateway %s signed %d", o.fetcher.bidCount, o.bidSet.Gateway, o.bidSet.BidCount)
	}
	return nil
}

// receiveEvidence verifies that a gateway's root and anchor are those of its bid set.
func (o *opening) receiveEvidence(ctx context.Context, gateway *endpoint, rootMessage *tuvalov1.BidRoot,
	anchorMessage *tuvalov1.Anchor, denials []*tuvalov1.Vote, set *proof.SignedBidSet,
) error {
	var reader convert.Reader
	evidence := &roundEvidence{root: reader.ReadBidRoot(rootMessage)}
	if anchorMessage != nil {
		evidence.Anchor = reader.ReadAnchor(anchorMessage)
	} else {
		evidence.Denials = convert.Map(denials, reader.ReadVote)
	}
	root, client := &evidence.root, o.scope
	switch {
	case reader.Err != nil:
		return markInvalid(reader.Err)
	case root.MayBeIncomplete && !client.options.AcceptIncomplete && client.auction == nil:
		return markInvalid(ErrIncomplete)
	case set == nil || root.Round != set.Round || root.BidCount != set.BidCount || root.Root != set.Root:
		return markInvalid(errors.New("the signed root is not that of the gateway's bid set"))
	}
	if err := client.verifyBidAnswer(ctx, gateway, root.Gateway, root.Verify); err != nil {
		return err
	}
	if root.MayBeIncomplete {
		// The anchor may be that of bids which a recovery has lost.
		var err error
		if evidence.Decision, _, err = client.reconcileAnchor(ctx, o.entry, *root, evidence.Decision); err != nil {
			return err
		}
	}
	var err error
	if evidence.Anchor != nil {
		evidence.Anchor, err = o.verifier.verifyAnchor(client.getBidChain(), o.entry, set.BidSet, evidence.Anchor)
	} else {
		err = client.verifyDenials(o.entry, set.Round, evidence.Denials)
	}
	if err != nil {
		return err
	}
	o.sendEvent(ctx, func() error { o.addEvidence(evidence); return nil })
	return nil
}

func (o *opening) receiveSummary(ctx context.Context, gateway *endpoint, message *tuvalov1.RoundSummary, set *proof.SignedBidSet) error {
	if err := o.receiveEvidence(ctx, gateway, message.GetRoot(), message.GetAnchor(), message.GetDenials(), set); err != nil {
		return err
	}
	release, err := decodeAnswer((*convert.Reader).ReadRelease, message.GetRelease())
	if err == nil {
		err = o.verifyRelease(release)
	}
	if err != nil {
		return err
	}
	// The release covers its key.
	if err := o.setRoundKey(ctx, release.Key, func() error { return nil }); err != nil {
		return err
	}
	// receiveEvidence has asked the registry about a marked round.
	if message.GetAnchor() == nil && !message.GetRoot().GetMayBeIncomplete() {
		o.addRegistryDecision(ctx, set.BidSet)
	}
	// The watch that set the round key may have been cancelled before it reported that.
	o.sendEvent(ctx, func() error {
		if o.release == nil && len(o.unwatched) == 0 {
			o.exchange.replayGateway.Store(gateway)
		}
		o.release = &release
		return o.deriver.handleRoundKey()
	})
	return nil
}
