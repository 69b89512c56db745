package replication

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/relay"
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

// outcome is the first byte of the response to a forwarded request.
type outcome byte

const (
	outcomeDone outcome = iota
	// outcomeNotLeader means that the request had no effect and never will.
	outcomeNotLeader
	outcomeOverloaded
	outcomeUnknown
	// outcomeCommitted is outcomeDone with a committedEntry before the result.
	outcomeCommitted
)

type response struct {
	outcome outcome
	result  []byte
}

// request is a proposal, or a read if command is empty.
type request struct {
	command []byte
	// reference is set if the proposer has sent command to the followers.
	reference *relay.Reference
	response  chan response
	// index and term are the proposal's position, or the read's sequence number.
	index, term uint64
}

// isControl reports whether r is a command that no load may delay.
func (r *request) isControl() bool {
	return len(r.command) > 0 && len(r.command) <= transport.MaxControlCommandSize
}

// Propose replicates command from any node and returns the result of its Apply
// on the leader, after a majority has synced it. The local state may still lag.
// Concurrent proposals share fsyncs and have no defined order. The caller must
// not modify command afterwards.
func (g *Group) Propose(ctx context.Context, command []byte) (result []byte, err error) {
	if len(command) == 0 || len(command) > MaxCommandSize {
		return nil, fmt.Errorf("propose: command has %d bytes, expected 1 to %d", len(command), MaxCommandSize)
	}
	start := time.Now()
	if g.config.IsBackground == nil || !g.config.IsBackground(command) {
		g.recentProposalBytes.Add(uint64(len(command)))
	}
	result, err = g.callLeader(ctx, transport.KindPropose, g.proposals, command)
	g.metrics.observeProposal(start, err)
	if time.Since(start) > slowCommitLatency {
		g.slowCommitAt.Store(new(time.Now()))
	}
	return result, err
}

// WaitReadIndex returns once the local state includes every command that was
// acknowledged before the call.
func (g *Group) WaitReadIndex(ctx context.Context) error {
	result, err := g.callLeader(ctx, transport.KindReadIndex, g.reads, nil)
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
		g.mutex.Lock()
		appliedIndex, changed := g.status.AppliedIndex, g.changed
		g.mutex.Unlock()
		if appliedIndex >= index {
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

type authorizationKey struct{}

// WithAuthorization returns a context with which Propose forwards authorization, of less than 64 KiB, with its command.
// The network can delay a command for any time, so the leader passes authorization to the check of HandleAuthorizations.
func WithAuthorization(ctx context.Context, authorization []byte) context.Context {
	return context.WithValue(ctx, authorizationKey{}, authorization)
}

// HandleAuthorizations makes this replica propose a command with an authorization only if check accepts that.
// After a refusal the sender tries again, and so learns the cause from its own proposal check. Call it during setup.
func (g *Group) HandleAuthorizations(check func(ctx context.Context, authorization []byte) error) {
	propose := g.newRequestHandler(transport.KindProposeAuthorized, g.proposals)
	g.config.Mesh.HandleCall(transport.KindProposeAuthorized, func(ctx context.Context, from network.Identity, payload []byte) ([]byte, error) {
		if len(payload) < 2 || len(payload) < 2+int(binary.BigEndian.Uint16(payload)) {
			return nil, fmt.Errorf("forwarded request of %d bytes has a truncated authorization", len(payload))
		}
		end := 2 + int(binary.BigEndian.Uint16(payload))
		authorization, command := payload[2:end], payload[end:]
		if isAuthorized := g.IsLeader() && check(ctx, authorization) == nil; !isAuthorized {
			return []byte{byte(outcomeNotLeader)}, nil
		}
		return propose(ctx, from, command)
	})
}

// callLeader repeats a request for as long as it is known to have had no effect.
func (g *Group) callLeader(ctx context.Context, kind transport.Kind, queue chan<- *request, command []byte) ([]byte, error) {
	deadline, hasRelayed := time.Now().Add(noLeaderTimeout), false
	check, hasCheck := ctx.Value(proposalCheckKey{}).(func(context.Context) error)
	authorization, _ := ctx.Value(authorizationKey{}).([]byte)
	for ctx.Err() == nil {
		g.mutex.Lock()
		target, changed := g.route, g.changed
		g.mutex.Unlock()
		// The check comes second, so that it has seen everything that preceded this leader.
		if hasCheck && len(command) > 0 {
			if err := check(ctx); err != nil {
				return nil, err
			}
		}
		reply := response{outcome: outcomeNotLeader}
		switch {
		case target.ctx == nil:
		case target.leader == g.config.Self:
			reply = g.submitRequest(ctx, queue, &request{command: command})
		case !g.config.Mesh.IsConnected(target.leader): // A command that is relayed now could expire before its append.
		case len(authorization) > 0 && len(command) > 0:
			payload := slices.Concat(binary.BigEndian.AppendUint16(nil, uint16(len(authorization))), authorization, command)
			reply = g.forwardRequest(ctx, target, transport.KindProposeAuthorized, payload)
		default:
			forwardedKind := g.selectForwardedKind(kind, command)
			if !hasRelayed && g.isRelayed(forwardedKind, command) {
				g.relayCommand(target.leader, command)
				hasRelayed = true
			}
			reply = g.forwardRequest(ctx, target, forwardedKind, command)
		}
		switch {
		case reply.outcome == outcomeDone:
			return reply.result, nil
		case reply.outcome == outcomeOverloaded:
			return nil, ErrOverloaded
		case reply.outcome == outcomeUnknown && len(command) > 0:
			return nil, wrapContextError(ctx, ErrUnknownOutcome)
		case time.Now().After(deadline):
			return nil, ErrNoLeader
		}
		select {
		case <-changed:
		case <-time.After(retryInterval):
		case <-ctx.Done():
		case <-g.stopped:
			return nil, fmt.Errorf("%w: %w", ErrNoLeader, ErrUnavailable)
		}
	}
	return nil, wrapContextError(ctx, ErrNoLeader)
}

func wrapContextError(ctx context.Context, err error) error {
	if ctx.Err() == nil {
		return err
	}
	return fmt.Errorf("%w: %w", err, ctx.Err())
}

func (g *Group) forwardRequest(ctx context.Context, target route, kind transport.Kind, command []byte) response {
	if target.ctx.Err() != nil {
		return response{outcome: outcomeNotLeader}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(target.ctx, cancel)()
	reply, err := g.config.Mesh.Call(ctx, target.leader, kind, command)
	switch {
	case errors.Is(err, transport.ErrNotConnected):
		return response{outcome: outcomeNotLeader}
	case errors.Is(err, transport.ErrOverloaded):
		return response{outcome: outcomeOverloaded}
	case err == nil && len(reply) > 0 && outcome(reply[0]) == outcomeCommitted:
		if result, err := g.witnessed.committed.raiseToEncoded(reply[1:]); err == nil {
			return response{outcomeDone, result}
		}
		return response{outcome: outcomeUnknown}
	case err != nil || len(reply) == 0 || outcome(reply[0]) > outcomeUnknown:
		return response{outcome: outcomeUnknown}
	}
	return response{outcome(reply[0]), reply[1:]}
}

func (g *Group) registerRequestHandler(kind transport.Kind, queue chan *request) {
	g.config.Mesh.HandleCall(kind, g.newRequestHandler(kind, queue))
}

func (g *Group) newRequestHandler(kind transport.Kind, queue chan *request) func(context.Context, network.Identity, []byte) ([]byte, error) {
	return func(ctx context.Context, from network.Identity, command []byte) ([]byte, error) {
		if g.checkSender(from) != nil {
			// A new member retries until the leader has learnt of it.
			return []byte{byte(outcomeNotLeader)}, nil
		}
		if len(command) > MaxCommandSize || (queue == g.proposals) != (len(command) > 0) {
			return nil, fmt.Errorf("forwarded request has an invalid size of %d bytes", len(command))
		}
		pending := &request{command: command}
		if kind != transport.KindProposeAuthorized && g.isRelayed(kind, command) {
			pending.reference = new(relay.NewReference(from, command))
		}
		reply := g.submitRequest(ctx, queue, pending)
		if reply.outcome == outcomeDone && len(command) > 0 {
			return slices.Concat([]byte{byte(outcomeCommitted)}, g.witnessed.committed.encode(), reply.result), nil
		}
		return slices.Concat([]byte{byte(reply.outcome)}, reply.result), nil
	}
}

func (g *Group) submitRequest(ctx context.Context, queue chan<- *request, pending *request) response {
	if g.getReplica() == nil {
		return response{outcome: outcomeNotLeader}
	}
	pending.response = make(chan response, 1)
	count, size := g.requestCount.Add(1), g.proposalBytes.Add(int64(len(pending.command)))
	if count > maxRequestCount || !pending.isControl() && (count > maxRequestCount-reservedControlCount || size > maxProposalBytes) {
		g.answerRequest(pending, outcomeOverloaded, nil)
		return <-pending.response
	}
	queue <- pending // Never blocks: the capacity is maxRequestCount.
	select {
	case reply := <-pending.response:
		return reply
	case <-ctx.Done():
	case <-g.stopped:
	}
	return response{outcome: outcomeUnknown}
}

func (g *Group) answerRequest(pending *request, outcome outcome, result []byte) {
	g.requestCount.Add(-1)
	g.proposalBytes.Add(-int64(len(pending.command)))
	pending.response <- response{outcome, result}
}

// drainQueue returns first and the requests that are queued behind it.
func drainQueue(first *request, queue <-chan *request) []*request {
	batch := []*request{first}
	for range len(queue) {
		batch = append(batch, <-queue)
	}
	return batch
}
