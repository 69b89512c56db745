package auctionlog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// callTimeout is how long a paused node can delay one attempt.
	callTimeout = 2 * time.Second
	retryDelay  = 100 * time.Millisecond
	// maxActiveCommands leaves room for other calls: a connection has at most 32, and a command holds one until its record is final.
	maxActiveCommands = 24
)

// refusalCauses are the errors that cross the network with their identity.
var refusalCauses = []error{
	auction.ErrMalformed, auction.ErrUnauthorized, auction.ErrUnknown, auction.ErrConflict, auction.ErrTooLate, auction.ErrAgainstTerms, auction.ErrLimit,
}

type refusal struct {
	cause error
	text  string
}

func (r refusal) Error() string { return r.text }
func (r refusal) Unwrap() error { return r.cause }

// EncodeRefusal returns the answer to a command that the registry has refused with err.
func EncodeRefusal(err error) *peerpb.AuctionCommandResult {
	index := max(0, slices.IndexFunc(refusalCauses, func(cause error) bool { return errors.Is(err, cause) }))
	return &peerpb.AuctionCommandResult{RefusalCause: refusalCauses[index].Error(), Refusal: err.Error()}
}

func (l *Log) listRegistries() (roster *network.Roster, identities []network.Identity) {
	roster = l.follower.GetChain().GetLatestRoster()
	return roster, convert.Map(roster.Registries, func(member network.Member) network.Identity { return member.Identity })
}

// Submit returns the excerpts of the command's auction once a final record holds the command, also if one did before.
// A refusal wraps one of package auction's causes. After any other error the command may still be recorded.
func (l *Log) Submit(ctx context.Context, command auction.SignedCommand) ([]*auction.Certificate, error) {
	result, err := l.callLeader(ctx, command.Encode())
	if err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(refusalCauses, func(cause error) bool { return cause.Error() == result.GetRefusalCause() }); index >= 0 {
		return nil, refusal{refusalCauses[index], result.GetRefusal()}
	}
	if err := l.WaitIndex(ctx, result.GetRecordIndex()); err != nil {
		return nil, err
	}
	if l.FindCommand(&command.Command) == 0 {
		return nil, fmt.Errorf("the registry has acknowledged a command that auction record %d does not hold", result.GetRecordIndex())
	}
	l.raiseHeldIndex(result.GetRecordIndex())
	excerpts, err := l.ReadHistory(command.MarketID, command.Name)
	if err != nil {
		return nil, err
	}
	// The history may continue beyond the command.
	return excerpts, l.WaitHeld(ctx, excerpts[len(excerpts)-1].Index)
}

// FindCommand returns the index of the record that holds command, or 0. It ignores LastRound, which each repetition signs anew.
func (c *Copy) FindCommand(command *auction.Command) uint64 {
	var found *auction.Auction
	c.View(func(state *auction.State) { found = state.FindAuction(command.MarketID, command.Name) })
	if found == nil || command.Version == 0 || command.Version > found.Version {
		return 0
	}
	record := c.ReadRecord(found.RecordIndexes[command.Version-1])
	for _, operation := range record.Operations {
		if change, isChange := operation.(*auction.Change); isChange {
			recorded := change.Command
			if recorded.LastRound = command.LastRound; recorded == *command {
				return record.Index
			}
		}
	}
	return 0
}

// callLeader asks all registry nodes, because only the leader answers and a command is idempotent.
func (l *Log) callLeader(ctx context.Context, command []byte) (*peerpb.AuctionCommandResult, error) {
	if err := l.commandSlots.Acquire(ctx, 1); err != nil {
		return nil, fmt.Errorf("%d earlier auction commands of this node are not final yet: %w", maxActiveCommands, err)
	}
	defer l.commandSlots.Release(1)
	var cause error
	for ctx.Err() == nil {
		_, registries := l.listRegistries()
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		for result := range transport.CallAll(callContext, registries, func(ctx context.Context, peer network.Identity) ([]byte, error) {
			return l.host.Mesh.Call(ctx, peer, transport.KindAuctionCommand, command)
		}) {
			var answer peerpb.AuctionCommandResult
			if err := errors.Join(result.Err, proto.Unmarshal(result.Value, &answer)); err != nil {
				cause = err
			} else if answer.GetRecordIndex() > 0 || answer.GetRefusalCause() != "" {
				l.fetcher.recordHead(result.Peer, answer.GetRecordIndex())
				cancel()
				return &answer, nil
			}
		}
		cancel()
		wakeup.Sleep(ctx, retryDelay)
	}
	return nil, fmt.Errorf("no final auction record holds the command yet, but a later one may: %w (last failure: %v)", ctx.Err(), cause) //nolint:errorlint // Only ctx decides the error's class.
}

// WaitKey returns the long-term key for new auctions. If the log has none, it asks the registry to make the first.
func (l *Log) WaitKey(ctx context.Context) (*network.VerifiedEpoch, error) {
	if err := l.WaitCurrent(ctx); err != nil {
		return nil, err
	}
	var cause error
	for l.GetIndex() == 0 {
		if ctx.Err() != nil {
			return nil, fmt.Errorf("the keypers have not made a long-term key for auctions yet: %w", errors.Join(ctx.Err(), cause))
		}
		_, registries := l.listRegistries()
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		for result := range transport.CallHedged(callContext, registries, retryDelay, func(ctx context.Context, peer network.Identity) ([]byte, error) {
			return l.host.Mesh.Call(ctx, peer, transport.KindAuctionKeyRequest, nil)
		}) {
			if cause = result.Err; cause == nil {
				break
			}
		}
		_ = l.WaitIndex(callContext, 1) // After a timeout the request is repeated.
		cancel()
	}
	var keys []auction.Key
	if err := l.waitUntil(ctx, func() bool { keys = l.state.ListLiveKeys(); return len(keys) > 0 }); err != nil {
		return nil, fmt.Errorf("the keypers have not made a long-term key since their takeover of the auction log: %w", err)
	}
	return keys[len(keys)-1].Sharing, nil
}
