package witness

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// Fewer keypers than a threshold cannot show a restarted registry node that its record is current, but a market that has a leader can.
// Each of its voters was admitted under a complete record, so a read index covers every entry that the generation has confirmed.
// If the leader gets that index after the node's start, the node lacks no such entry, and it takes part in later confirmations itself.
// A later generation would fail the leader's confirmation, as it does a receipt's.
//
// Only a gateway's start relies on this. A claim needs the other facts of the record too, and still waits for the keypers.

// maxStartTokenCount bounds the tokens that wait for one confirmation. The next report repeats a dropped one.
const maxStartTokenCount = 64

// getStartToken returns 0 once this node's record of market is current. It requires the mutex.
func (s *Server) getStartToken(market string) uint64 {
	if s.hasReadKeypers.Load() || s.vouchedMarkets[market] {
		return 0
	}
	return s.startToken
}

func (c *Client) requestVouching(startToken uint64) {
	if startToken != 0 && c.group.IsLeader() {
		select {
		case c.startTokens <- startToken:
		default:
		}
	}
}

func (c *Client) runVouching(ctx context.Context) error {
	for {
		var tokens []uint64
		select {
		case <-ctx.Done():
			return nil
		case token := <-c.startTokens:
			tokens = append(tokens, token)
		}
		for range len(c.startTokens) {
			tokens = append(tokens, <-c.startTokens)
		}
		if err := c.vouchForRecord(ctx, tokens); err != nil {
			c.runtime.Log.Debug("record not vouched for at the restarted registry nodes", "error", err)
		}
	}
}

func (c *Client) vouchForRecord(ctx context.Context, startTokens []uint64) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := c.group.WaitReadIndex(ctx); err != nil {
		return err
	}
	applied, err := c.confirmCheckpoint(ctx)
	if err != nil {
		return err
	}
	request := &peerpb.GenerationRequest{
		Record: c.getRecord(), ReplicaNumber: applied.Generation.Number, ReplicaGroupId: applied.Generation.GroupID, VouchedStartTokens: startTokens,
	}
	// Leaving after a majority would cancel the calls to the others.
	for range c.callRegistry(ctx, c.follower.GetChain().GetLatestRoster(), transport.KindGeneration, request) { //nolint:revive // Only the calls matter.
	}
	return nil
}
