package auctionlog

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// decisionTimeout is how long WaitDecided waits for a record that is under way, or for a leader.
const decisionTimeout = time.Second

var errUnfinishedUnknown = errors.New("a registry node may have probed an auction record, and no leader knows its state")

// EncodeAuctionName returns an element of peerpb.AuctionUnfinished.Auctions.
func EncodeAuctionName(marketID network.Hash, name string) []byte {
	return append(marketID[:], name...)
}

// WaitDecided reports whether View shows the outcome of every command about the auction that was probed before the call.
// A command needs a probe by its last round. If that has passed, a result of true and a View without it mean that it never takes effect.
func (l *Log) WaitDecided(ctx context.Context, marketID network.Hash, name string) bool {
	encodedName := EncodeAuctionName(marketID, name)
	return l.waitSelectedDecided(ctx, func(other []byte) bool { return bytes.Equal(other, encodedName) })
}

// WaitMarketDecided is WaitDecided for all auctions of the market. It must follow WaitCurrent, because an empty log has no key for a command.
func (l *Log) WaitMarketDecided(ctx context.Context, marketID network.Hash) bool {
	return l.GetIndex() == 0 || l.waitSelectedDecided(ctx, func(other []byte) bool { return bytes.HasPrefix(other, marketID[:]) })
}

// waitSelectedDecided passes results of EncodeAuctionName to isSelected.
func (l *Log) waitSelectedDecided(ctx context.Context, isSelected func([]byte) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, decisionTimeout)
	defer cancel()
	for decidingIndex := uint64(math.MaxUint64); l.GetIndex() < decidingIndex; {
		if answer, err := l.unfinishedReads.fetch(ctx, l.fetchUnfinished); err == nil {
			if !slices.ContainsFunc(answer.GetAuctions(), isSelected) {
				return l.WaitIndex(ctx, answer.GetHeadIndex()) == nil
			}
			decidingIndex = min(decidingIndex, answer.GetHeadIndex()+1)
		}
		if !wakeup.Sleep(ctx, retryDelay) {
			return false
		}
	}
	return true
}

// fetchUnfinished returns the head, and the auctions that the next record may change.
//
// A probe has the signatures of a registry majority. So there is no such record if a majority has no probe. Otherwise
// only a leader knows it, and a majority must confirm that there was no later term, whose leader could have another.
func (l *Log) fetchUnfinished(ctx context.Context) (*peerpb.AuctionUnfinished, error) {
	ctx, cancel := context.WithTimeout(ctx, decisionTimeout)
	defer cancel()
	roster, registries := l.listRegistries()
	var answers []*peerpb.AuctionUnfinished
	for result := range transport.CallAll(ctx, registries, transport.NewCall[peerpb.AuctionUnfinished](l.host.Mesh, transport.KindAuctionUnfinished, &peerpb.AuctionHead{})) {
		if errors.Is(result.Err, transport.ErrUnsupportedKind) {
			return &peerpb.AuctionUnfinished{}, nil // An older node may lead. It cannot tell, and must not fail every read of an upgrade.
		} else if result.Err != nil || result.Value.GetRosterVersion() > roster.Version {
			continue
		}
		l.fetcher.recordHead(result.Peer, result.Value.GetHeadIndex())
		answers = append(answers, result.Value)
		if combined := combineUnfinished(answers, roster.GetRegistryMajority()); combined != nil {
			return combined, nil
		}
	}
	return nil, errUnfinishedUnknown
}

// combineUnfinished returns nil if answers do not suffice.
func combineUnfinished(answers []*peerpb.AuctionUnfinished, majority int) *peerpb.AuctionUnfinished {
	var headIndex uint64
	unprobedCount := 0
	for _, answer := range answers {
		if answer.GetHasNoProbe() {
			unprobedCount, headIndex = unprobedCount+1, max(headIndex, answer.GetHeadIndex())
		}
		laterCount := 0
		for _, other := range answers {
			if other.GetTerm() > answer.GetTerm() {
				laterCount++
			}
		}
		if answer.GetIsLeader() && len(answers)-laterCount >= majority {
			return answer
		}
	}
	if unprobedCount >= majority {
		return &peerpb.AuctionUnfinished{HeadIndex: headIndex}
	}
	return nil
}
