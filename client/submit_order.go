package client

import (
	"container/list"
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// Sequence makes one trader's bids enter each round in the order of their numbers, while all of them are under way at once.
// A refused bid does not affect its successors. Package session numbers the bids for you. It is safe for concurrent use.
type Sequence struct {
	client    *Client
	sessionID uint64
	pathIDs   [2]uint32
	// storedRound and storedAuction are the arguments of SetStoredRound.
	storedRound   network.Round
	storedAuction uint64

	mutex sync.Mutex
	// rounds holds each round's unreleased *Position values, by ascending number.
	rounds map[network.Round]*list.List
}

// NewSequence starts or continues the session with sessionID, which should be random.
func (c *Client) NewSequence(sessionID uint64) *Sequence {
	return &Sequence{client: c, sessionID: sessionID, rounds: map[network.Round]*list.List{}}
}

// SetPathIDs makes the gateways also record the session under the IDs that have these as their high 32 bits, so that
// FetchProgress finds it for a later session with one of them. They stand for the path of a journal. Call it before any other method.
func (s *Sequence) SetPathIDs(pathID, resolvedPathID uint32) {
	ownID := uint32(s.sessionID >> 32)
	if pathID != ownID {
		s.pathIDs[0] = pathID
	}
	if resolvedPathID != ownID && resolvedPathID != pathID {
		s.pathIDs[1] = resolvedPathID
	}
}

// SetStoredRound makes FetchProgress record the session under its own ID and its path IDs, as a stored bid for round does.
// A journal needs that if its bids were stored at another path, or before data format 6. Call it before FetchProgress.
// auctionNumber is 0 unless round is an auction's closing round.
func (s *Sequence) SetStoredRound(round network.Round, auctionNumber uint64) {
	s.storedRound, s.storedAuction = round, auctionNumber
}

// SequenceProgress is what the gateways have stored of a Sequence, in the rounds that have not expired.
type SequenceProgress struct {
	// LastNumber is the highest number of a stored bid, or 0.
	LastNumber uint64
	// HasRelatedSession is set if another session of the trader, which shares its ID's high 32 bits or a path ID with this one, has stored a bid.
	HasRelatedSession bool
}

// FetchProgress returns the zero value for a session ID below 2^48, and until all gateways of the market have data format 6.
func (s *Sequence) FetchProgress(ctx context.Context, trader ed25519.PrivateKey) (SequenceProgress, error) {
	if err := checkKey(trader); err != nil {
		return SequenceProgress{}, err
	}
	progress, err := s.lookUpSession(ctx, trader, s.sessionID)
	for _, pathID := range s.pathIDs {
		if pathID != 0 && err == nil {
			var alias SequenceProgress
			alias, err = s.lookUpSession(ctx, trader, uint64(pathID)<<32|uint64(uint32(s.sessionID)))
			progress.HasRelatedSession = progress.HasRelatedSession || alias.HasRelatedSession
		}
	}
	return progress, err
}

func (s *Sequence) lookUpSession(ctx context.Context, trader ed25519.PrivateKey, sessionID uint64) (SequenceProgress, error) {
	c, identity := s.client, network.GetIdentity(trader)
	signature := network.Sign(trader, bid.ComputeSessionDigest(c.GetChain().MarketID, identity, sessionID))
	request := &tuvalov1.LookupSessionRequest{
		Trader: identity[:], SessionId: sessionID, Signature: signature[:], StoredRound: uint64(s.storedRound), StoredAuction: s.storedAuction,
	}
	progress, err := callNodes(ctx, c, callPlan{listNodes: c.nodes.listGateways}, func(ctx context.Context, gateway *endpoint) (SequenceProgress, error) {
		response, err := gateway.sessions.LookupSession(ctx, connect.NewRequest(request))
		if connect.CodeOf(err) == connect.CodeUnimplemented {
			// A gateway without the service answers with a plain 404, which would count as an outage.
			return SequenceProgress{}, connect.NewWireError(connect.CodeUnimplemented, err)
		} else if err != nil {
			return SequenceProgress{}, err
		}
		return SequenceProgress{response.Msg.GetLastNumber(), response.Msg.GetHasRelatedSession()}, nil
	})
	if isRefusal(err) && connect.CodeOf(err) == connect.CodeUnimplemented && ctx.Err() == nil {
		return SequenceProgress{}, nil // While a majority lacks the call, the market lacks the format. A single gateway may be a removed one.
	} else if err != nil {
		return progress, fmt.Errorf("look up the session: %w", err)
	}
	return progress, nil
}

// Position is one bid's position in a Sequence. Later bids of its round wait until Submit or Release is called.
type Position struct {
	sequence *Sequence
	round    network.Round
	number   uint64
	// element is nil after Release. The sequence's mutex guards it.
	element *list.Element
	// queued is closed once the bid is in the client's queue, or released.
	queued     chan struct{}
	markQueued func()
}

// ReservePosition adds a bid for round, which need not be sealed yet. number must be positive.
// The bid is refused with ErrOvertaken if the round holds one whose number is not lower.
func (s *Sequence) ReservePosition(round network.Round, number uint64) *Position {
	p := &Position{sequence: s, round: round, number: number, queued: make(chan struct{})}
	p.markQueued = sync.OnceFunc(func() { close(p.queued) })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.rounds[round] == nil {
		s.rounds[round] = list.New()
	}
	predecessor := s.rounds[round].Back()
	for predecessor != nil && predecessor.Value.(*Position).number > number {
		predecessor = predecessor.Prev()
	}
	if predecessor == nil {
		p.element = s.rounds[round].PushFront(p)
	} else {
		p.element = s.rounds[round].InsertAfter(p, predecessor)
	}
	return p
}

// Submit is Client.Submit for the position's bid, followed by Release. Even after an unknown
// outcome, no copy of the bid that it has sent can enter the round behind a later bid.
func (p *Position) Submit(ctx context.Context, sealed *bid.Sealed) (*proof.Receipt, error) {
	defer p.Release()
	return p.sequence.client.submitAt(ctx, sealed, p)
}

// Release lets later bids go ahead. It may be repeated.
func (p *Position) Release() {
	s := p.sequence
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if p.element == nil {
		return
	}
	if s.rounds[p.round].Remove(p.element); s.rounds[p.round].Len() == 0 {
		delete(s.rounds, p.round)
	}
	p.element = nil
	p.markQueued()
}

// findPredecessor returns the unreleased position just before p, or nil.
func (p *Position) findPredecessor() *Position {
	p.sequence.mutex.Lock()
	defer p.sequence.mutex.Unlock()
	if p.element == nil || p.element.Prev() == nil {
		return nil
	}
	return p.element.Prev().Value.(*Position)
}

// waitForPredecessors returns once all earlier bids are queued, or ctx has ended. Otherwise bids that
// wait at a gateway could fill the upload window ahead of their predecessor.
func (p *Position) waitForPredecessors(ctx context.Context) {
	var awaited *Position
	for predecessor := p.findPredecessor(); predecessor != nil && predecessor != awaited; predecessor = p.findPredecessor() {
		select {
		case <-predecessor.queued:
			awaited = predecessor
		case <-ctx.Done():
			return
		case <-p.sequence.client.lifetime.Done():
			return
		}
	}
}

func hasOrderedBid(items []*submission) bool {
	return slices.ContainsFunc(items, func(item *submission) bool { return item.position != nil })
}

// encodePositions returns the field positions of a request for items, with their current predecessors.
func encodePositions(items []*submission) []*tuvalov1.BidPosition {
	if !hasOrderedBid(items) {
		return nil
	}
	positions := make([]*tuvalov1.BidPosition, len(items))
	for index, item := range items {
		positions[index] = &tuvalov1.BidPosition{}
		if p := item.position; p != nil {
			positions[index].SessionId, positions[index].Number = p.sequence.sessionID, p.number
			positions[index].PathId, positions[index].ResolvedPathId = p.sequence.pathIDs[0], p.sequence.pathIDs[1]
			if predecessor := p.findPredecessor(); predecessor != nil && predecessor.number < p.number {
				positions[index].Predecessor = predecessor.number
			}
		}
	}
	return positions
}

func isPredecessorMissing(verdict *tuvalov1.Verdict) bool {
	return verdict.GetRefusal().GetReason() == tuvalov1.RefusalReason_REFUSAL_REASON_PREDECESSOR_MISSING
}
