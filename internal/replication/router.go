package replication

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/core"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/recovery"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/relay"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// After a proposal has taken slowCommitLatency, its node relays small commands too for slowCommitDuration. Small
	// commands are most of the bytes under a full window, and the leader's links would carry those of all proposers.
	slowCommitLatency  = 75 * time.Millisecond
	slowCommitDuration = 5 * time.Second

	// outcomeCommitted is core.OutcomeDone with an entry ID before the result. An outcome is the first byte of the response to a forwarded request.
	outcomeCommitted = core.OutcomeUnknown + 1
)

// router takes requests to the leader, on this node or another, and bounds those that wait here. It is safe for concurrent use.
type router struct {
	self             network.Identity
	mesh             Mesh
	access           *membership.AccessList
	publisher        *statusPublisher
	inbox            *inbox
	committed        *committedEntry
	minRelayedSize   int
	isReplicaRunning func() bool
	stopped          <-chan struct{}

	// The replica receives from proposals and reads, and ends each request with answerRequest.
	proposals, reads            chan *core.Request
	proposalQueued              wakeup.Broadcast
	urgentProposalQueued        chan struct{}
	requestCount, proposalBytes atomic.Int64
	// recentProposalBytes counts what this node has proposed since the last tick.
	recentProposalBytes atomic.Uint64
	// slowCommitAt is when a proposal of this node last took longer than slowCommitLatency.
	slowCommitAt  atomic.Pointer[time.Time]
	sentOrder     orderSender
	receivedOrder orderReceiver
}

// callLeader repeats a request for as long as it is known to have had no effect.
func (r *router) callLeader(ctx context.Context, kind transport.Kind, command []byte) ([]byte, error) {
	deadline, hasRelayed := time.Now().Add(core.NoLeaderTimeout), false
	check, hasCheck := ctx.Value(proposalCheckKey{}).(func(context.Context) error)
	authorization, _ := ctx.Value(authorizationKey{}).([]byte)
	onOrdered, _ := ctx.Value(orderKey{}).(func())
	if len(command) == 0 {
		onOrdered = nil
	}
	for ctx.Err() == nil {
		_, target, changed := r.publisher.getStatus()
		// The check comes second, so that it has seen everything that preceded this leader.
		if hasCheck && len(command) > 0 {
			if err := check(ctx); err != nil {
				return nil, err
			}
		}
		reply := core.Response{Outcome: core.OutcomeNotLeader}
		switch {
		case target.ctx == nil:
		case target.leader == r.self:
			reply = r.submitRequest(ctx, &core.Request{Command: command}, onOrdered)
		case !r.mesh.IsConnected(target.leader): // A command that is relayed now could expire before its append.
		case len(authorization) > 0 && len(command) > 0:
			payload := slices.Concat(binary.BigEndian.AppendUint16(nil, uint16(len(authorization))), authorization, command)
			reply = r.forwardRequest(ctx, target, transport.KindProposeAuthorized, payload)
		default:
			forwardedKind := r.selectForwardedKind(kind, command)
			if !hasRelayed && r.isRelayed(forwardedKind, command) {
				r.inbox.relayCommand(r.publisher.report.Load().Members, target.leader, command)
				hasRelayed = true
			}
			if onOrdered == nil {
				reply = r.forwardRequest(ctx, target, forwardedKind, command)
				break
			}
			header, finish := r.sentOrder.startProposal(target.leader)
			header.isRelayed = forwardedKind == transport.KindProposeRelayed
			onOrdered()
			reply = r.forwardRequest(ctx, target, transport.KindProposeOrdered, header.prependTo(command))
			finish()
		}
		switch {
		case reply.Outcome == core.OutcomeDone:
			return reply.Result, nil
		case reply.Outcome == core.OutcomeOverloaded:
			return nil, ErrOverloaded
		case reply.Outcome == core.OutcomeUnknown && len(command) > 0:
			return nil, wrapContextError(ctx, ErrUnknownOutcome)
		case time.Now().After(deadline):
			return nil, ErrNoLeader
		}
		select {
		case <-changed:
		case <-time.After(retryInterval):
		case <-ctx.Done():
		case <-r.stopped:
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

func (r *router) forwardRequest(ctx context.Context, target route, kind transport.Kind, command []byte) core.Response {
	if target.ctx.Err() != nil {
		return core.Response{Outcome: core.OutcomeNotLeader}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(target.ctx, cancel)()
	reply, err := r.mesh.Call(ctx, target.leader, kind, command)
	switch {
	case errors.Is(err, transport.ErrNotConnected):
		return core.Response{Outcome: core.OutcomeNotLeader}
	case errors.Is(err, transport.ErrOverloaded):
		return core.Response{Outcome: core.OutcomeOverloaded}
	case err == nil && len(reply) > 0 && core.Outcome(reply[0]) == outcomeCommitted:
		if entry, isValid := recovery.ParseEntryID(reply[1:]); isValid {
			r.committed.raise(entry.Generation, entry.Committed)
			return core.Response{Outcome: core.OutcomeDone, Result: reply[1+recovery.EntryIDSize:]}
		}
		return core.Response{Outcome: core.OutcomeUnknown}
	case err != nil || len(reply) == 0 || core.Outcome(reply[0]) > core.OutcomeUnknown:
		return core.Response{Outcome: core.OutcomeUnknown}
	}
	return core.Response{Outcome: core.Outcome(reply[0]), Result: reply[1:]}
}

func (r *router) newRequestHandler(kind transport.Kind) func(context.Context, network.Identity, []byte) ([]byte, error) {
	return func(ctx context.Context, from network.Identity, command []byte) ([]byte, error) {
		return r.serveRequest(ctx, from, kind, command, nil)
	}
}

func (r *router) serveOrderedProposal(ctx context.Context, from network.Identity, payload []byte) ([]byte, error) {
	header, command, err := parseOrderHeader(payload)
	if err != nil {
		return nil, err
	}
	kind := transport.KindPropose
	if header.isRelayed {
		kind = transport.KindProposeRelayed
	}
	r.receivedOrder.waitForPredecessor(ctx, from, header)
	releaseSuccessor := sync.OnceFunc(func() { r.receivedOrder.recordQueued(from, header.number) })
	defer releaseSuccessor() // A refused proposal is never queued.
	return r.serveRequest(ctx, from, kind, command, releaseSuccessor)
}

// serveRequest passes onQueued to submitRequest.
func (r *router) serveRequest(ctx context.Context, from network.Identity, kind transport.Kind, command []byte, onQueued func()) ([]byte, error) {
	if !r.access.MayParticipate(from) {
		// A new member retries until the leader has learnt of it.
		return []byte{byte(core.OutcomeNotLeader)}, nil
	}
	if len(command) > MaxCommandSize || (kind == transport.KindReadIndex) != (len(command) == 0) {
		return nil, fmt.Errorf("forwarded request has an invalid size of %d bytes", len(command))
	}
	pending := &core.Request{Command: command}
	if kind != transport.KindProposeAuthorized && r.isRelayed(kind, command) {
		pending.Reference = new(relay.NewReference(from, command))
	}
	reply := r.submitRequest(ctx, pending, onQueued)
	if reply.Outcome == core.OutcomeDone && len(command) > 0 {
		entry := r.committed.get()
		return slices.Concat([]byte{byte(outcomeCommitted)}, recovery.AppendEntryID(nil, entry.Generation, entry.Committed), reply.Result), nil
	}
	return slices.Concat([]byte{byte(reply.Outcome)}, reply.Result), nil
}

// submitRequest calls onQueued, which may be nil, once pending is ahead of every later request.
func (r *router) submitRequest(ctx context.Context, pending *core.Request, onQueued func()) core.Response {
	if !r.isReplicaRunning() {
		return core.Response{Outcome: core.OutcomeNotLeader}
	}
	pending.Response = make(chan core.Response, 1)
	count, size := r.requestCount.Add(1), r.proposalBytes.Add(int64(len(pending.Command)))
	if count > maxRequestCount || !pending.IsControl() && (count > maxRequestCount-reservedControlCount || size > maxProposalBytes) {
		r.answerRequest(pending, core.Response{Outcome: core.OutcomeOverloaded})
		return <-pending.Response
	}
	// Neither send blocks: the capacity is maxRequestCount.
	if len(pending.Command) == 0 {
		r.reads <- pending
	} else {
		r.proposals <- pending
		if r.proposalQueued.Notify(); ctx.Value(urgencyKey{}) != nil {
			wakeup.Signal(r.urgentProposalQueued)
		}
	}
	if onQueued != nil {
		onQueued()
	}
	select {
	case reply := <-pending.Response:
		return reply
	case <-ctx.Done():
	case <-r.stopped:
	}
	return core.Response{Outcome: core.OutcomeUnknown}
}

// selectForwardedKind replaces kind if command is relayed only because commits are slow.
func (r *router) selectForwardedKind(kind transport.Kind, command []byte) transport.Kind {
	slowCommitAt := r.slowCommitAt.Load()
	if len(command) > transport.MaxControlCommandSize && slowCommitAt != nil && time.Since(*slowCommitAt) < slowCommitDuration {
		return transport.KindProposeRelayed
	}
	return kind
}

// isRelayed reports whether a command that is forwarded as kind also goes straight to the followers.
func (r *router) isRelayed(kind transport.Kind, command []byte) bool {
	return kind == transport.KindProposeRelayed || len(command) >= r.minRelayedSize
}

func (r *router) answerRequest(pending *core.Request, response core.Response) {
	r.requestCount.Add(-1)
	r.proposalBytes.Add(-int64(len(pending.Command)))
	pending.Response <- response
}

// route leads to the latest known leader. Forwarded requests wait on its context,
// because a leader that has gone silent never answers them.
type route struct {
	leader network.Identity
	// ctx is nil until a leader is known.
	ctx    context.Context
	cancel context.CancelFunc
}

// setLeader ends the requests to any other leader.
func (t *route) setLeader(change core.LeaderChange) {
	if t.ctx != nil && t.ctx.Err() == nil && t.leader == change.Leader {
		return
	}
	if change.IsHandover && t.cancel != nil {
		// The former leader still answers, so its requests need not end with an unknown outcome.
		time.AfterFunc(core.HandoverTimeout, t.cancel)
	} else {
		t.close()
	}
	t.leader = change.Leader
	t.ctx, t.cancel = context.WithCancel(context.Background())
}

func (t *route) close() {
	if t.cancel != nil {
		t.cancel()
	}
}
