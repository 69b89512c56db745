package replication

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/core"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Errors that callers distinguish with errors.Is. Only after ErrUnknownOutcome
// may the command have been applied, or be applied later.
var (
	ErrNoLeader       = errors.New("replication group has no leader")
	ErrOverloaded     = errors.New("replication queue is full")
	ErrUnknownOutcome = errors.New("outcome of the replicated command is unknown")
	ErrDiskFull       = errors.New("this node's disk is full, so it cannot follow the log")
)

// Propose replicates command from any node and returns the result of its Apply
// on the leader, after a majority has synced it. The local state may still lag.
// Concurrent proposals share fsyncs and have no defined order, except by WithOrder. The caller must
// not modify command afterwards.
func (g *Group) Propose(ctx context.Context, command []byte) (result []byte, err error) {
	if len(command) == 0 || len(command) > MaxCommandSize {
		return nil, fmt.Errorf("propose: command has %d bytes, expected 1 to %d", len(command), MaxCommandSize)
	}
	start := time.Now()
	if g.config.IsBackground == nil || !g.config.IsBackground(command) {
		g.router.recentProposalBytes.Add(uint64(len(command)))
	}
	result, err = g.router.callLeader(ctx, transport.KindPropose, command)
	g.metrics.observeProposal(start, err)
	if time.Since(start) > slowCommitLatency {
		g.router.slowCommitAt.Store(new(time.Now()))
	}
	return result, err
}

// WaitReadIndex returns once the local state includes every command that was
// acknowledged before the call.
func (g *Group) WaitReadIndex(ctx context.Context) error {
	result, err := g.router.callLeader(ctx, transport.KindReadIndex, nil)
	if err != nil {
		return err
	}
	if len(result) != 8 {
		return fmt.Errorf("read index has %d bytes, expected 8", len(result))
	}
	return g.waitApplied(ctx, binary.BigEndian.Uint64(result))
}

func (g *Group) waitApplied(ctx context.Context, index uint64) error {
	for {
		status, _, changed := g.publisher.getStatus()
		if status.AppliedIndex >= index {
			return nil
		}
		if g.config.Directory.IsBlocked() {
			return ErrDiskFull
		}
		select {
		case <-changed:
		case <-time.After(tickInterval):
		case <-g.stopped:
			return ErrUnavailable
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

type proposalCheckKey struct{}

// WithProposalCheck returns a context with which Propose calls check before each attempt, because a command can
// wait seconds for a leader. If check fails, Propose returns its error, and the command has had no effect.
func WithProposalCheck(ctx context.Context, check func(context.Context) error) context.Context {
	return context.WithValue(ctx, proposalCheckKey{}, check)
}

type urgencyKey struct{}

// WithUrgency returns a context with which a leader's own proposal ends its append interval. Each such proposal can cost a commit.
func WithUrgency(ctx context.Context) context.Context {
	return context.WithValue(ctx, urgencyKey{}, true)
}

type authorizationKey struct{}

// WithAuthorization returns a context with which Propose forwards authorization, of less than 64 KiB, with its command.
// The network can delay a command for any time, so the leader passes authorization to the check of HandleAuthorizations.
func WithAuthorization(ctx context.Context, authorization []byte) context.Context {
	return context.WithValue(ctx, authorizationKey{}, authorization)
}

// HandleAuthorizations makes this replica propose a command with an authorization only if check accepts that.
// After a refusal the sender tries again, and so learns the cause from its own proposal check. Call it during setup.
func (g *Group) HandleAuthorizations(check func(ctx context.Context, authorization []byte) error) {
	propose := g.router.newRequestHandler(transport.KindProposeAuthorized)
	g.config.Mesh.HandleCall(transport.KindProposeAuthorized, func(ctx context.Context, from network.Identity, payload []byte) ([]byte, error) {
		if len(payload) < 2 || len(payload) < 2+int(binary.BigEndian.Uint16(payload)) {
			return nil, fmt.Errorf("forwarded request of %d bytes has a truncated authorization", len(payload))
		}
		end := 2 + int(binary.BigEndian.Uint16(payload))
		authorization, command := payload[2:end], payload[end:]
		if isAuthorized := g.IsLeader() && check(ctx, authorization) == nil; !isAuthorized {
			return []byte{byte(core.OutcomeNotLeader)}, nil
		}
		return propose(ctx, from, command)
	})
}
