package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tuvalo-exchange/tuvalo/internal/backoff"
)

const (
	// hedgeDelay is how long a node may be silent before another one is asked too.
	hedgeDelay = 150 * time.Millisecond
	// maxHedgeWait bounds how long a wrong local clock can postpone a hedge.
	maxHedgeWait = 2 * time.Second
	// maxActiveAttempts applies until an answer is due. maxOverdueAttempts is above the
	// 26 nodes that may be silent while rounds are released: 5 gateways and 21 keypers.
	maxActiveAttempts  = 8
	maxOverdueAttempts = 32
	// refusalLifetime is above retryPolicy.Max, so a node that goes on refusing renews its refusal in time.
	refusalLifetime = time.Second
	attemptTimeout  = 10 * time.Second
)

// callPlan says which nodes one call asks, and when.
type callPlan struct {
	// listNodes is called before every attempt, so a call follows roster changes.
	listNodes func() []*endpoint
	// width is the number of nodes that are asked at once from the start; 0 means 1.
	width int
	// dueAt is the time before which a long poll is expected to be silent.
	dueAt time.Time
	// baseDelay, unless it is 0, replaces hedgeDelay. extraDelay is added to either.
	baseDelay, extraDelay time.Duration
	// allowHedge, if set, makes further nodes join a silent one singly, and is asked before each.
	allowHedge func() bool
	// isUpload doubles a node's attemptTimeout each time that it expires, because a repeated request starts from its first byte.
	isUpload bool
	// endsIfUnavailable makes the first "unavailable" that a node sends the call's error.
	endsIfUnavailable bool
	// refusalCount is the number of distinct nodes whose equal refusals end the
	// call; 0 means a majority. The call also ends once every node has refused.
	refusalCount int
}

// isRefusal reports whether a node rejected the request itself, so that asking
// the same node again is pointless. Connect gives the same codes to a response that
// it cannot decode, which is a fault of that one node.
func isRefusal(err error) bool {
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodeOutOfRange, connect.CodeFailedPrecondition,
		connect.CodeUnauthenticated, connect.CodePermissionDenied, connect.CodeUnimplemented:
		return connect.IsWireError(err) && !errors.Is(err, ErrInvalidAnswer)
	}
	return false
}

// getNextWidth returns how many nodes to ask at once, after activeCount have been silent for the hedge delay.
func (p *callPlan) getNextWidth(activeCount int) int {
	switch {
	case activeCount == 0:
		return 1
	case p.allowHedge == nil && time.Now().After(p.dueAt):
		// One further node per hedge delay would take 4 s to pass the nodes that may be silent.
		return min(2*activeCount, maxOverdueAttempts)
	case activeCount < maxActiveAttempts && (p.allowHedge == nil || p.allowHedge()):
		return activeCount + 1
	}
	return activeCount
}

// refusals holds each node's latest refusal in one call. Nothing authenticates a
// refusal, so that of a single proxy or faulty node must not decide the call.
type refusals map[*endpoint]timedError

type timedError struct {
	err        error
	receivedAt time.Time
}

// findDecision is countRefusals for nodes. A market serves while a majority of its voters runs,
// so if requiredCount is 0, a majority of the voters among nodes decides too.
func (r refusals) findDecision(requiredCount int, nodes []*endpoint) error {
	if decision := r.countRefusals(requiredCount, len(nodes)); decision != nil || requiredCount > 0 {
		return decision
	}
	voterRefusals, voterCount := refusals{}, 0
	for _, node := range nodes {
		if node.member.NonVoting {
			continue
		}
		voterCount++
		if refusal, hasRefused := r[node]; hasRefused {
			voterRefusals[node] = refusal
		}
	}
	return voterRefusals.countRefusals(0, voterCount)
}

// countRefusals returns the most frequent refusal once requiredCount nodes (0 means a majority) have
// given its code, or all nodeCount nodes have refused. Otherwise it returns nil. Only recent refusals
// count: in a long call, the passing faults of one node after another would add up to a majority.
func (r refusals) countRefusals(requiredCount, nodeCount int) (decision error) {
	counts, highestCount, totalCount := map[connect.Code]int{}, 0, 0
	for _, refusal := range r {
		if time.Since(refusal.receivedAt) > refusalLifetime {
			continue
		}
		totalCount++
		code := connect.CodeOf(refusal.err)
		if counts[code]++; counts[code] > highestCount {
			decision, highestCount = refusal.err, counts[code]
		}
	}
	if highestCount < cmp.Or(requiredCount, nodeCount/2+1) && totalCount < nodeCount {
		return nil
	}
	return decision
}

// markFailed demotes the nodes that refused what another one answered. A schedule that lags is no fault.
func (r refusals) markFailed() {
	for node, refusal := range r {
		if connect.CodeOf(refusal.err) != connect.CodeOutOfRange {
			node.markFailed()
		}
	}
}

var retryPolicy = backoff.Policy{Min: 10 * time.Millisecond, Max: 250 * time.Millisecond}

// retryCounter counts one loop's failures for retryPolicy.
type retryCounter struct{ failureCount int }

func (r *retryCounter) drawNextDelay() time.Duration {
	r.failureCount++
	return retryPolicy.DrawDelay(r.failureCount-1, rand.Int64N)
}

// callNodes returns the first result that attempt produces without an error. It
// moves to the next node at once after a failure, and asks further nodes
// whenever all have been silent for the hedge delay. Attempts must be
// idempotent and verify their own answers. None outlives the call.
func callNodes[T any](ctx context.Context, c *Client, plan callPlan, attempt func(context.Context, *endpoint) (T, error)) (T, error) {
	type outcome struct {
		node  *endpoint
		value T
		err   error
	}
	var (
		zero      T
		attempts  sync.WaitGroup
		outcomes  = make(chan outcome, maxOverdueAttempts)
		startedAt = map[*endpoint]time.Time{}     // Active attempts only.
		tried     = map[*endpoint]bool{}          // In the current pass over the nodes.
		timeouts  = map[*endpoint]time.Duration{} // Of uploads that have timed out.
		refused   = refusals{}
		retry     retryCounter
		lastError error
		// lastAnswer is the last "unavailable" that a node has sent. Unlike a failed connection to another node, it names a cause.
		lastAnswer timedError
	)
	ctx, cancel := c.bindContext(ctx)
	defer attempts.Wait()
	defer cancel()

	startNext := func() bool {
		for _, node := range plan.listNodes() {
			if _, active := startedAt[node]; active || tried[node] {
				continue
			}
			startedAt[node], tried[node] = time.Now(), true
			timeout := cmp.Or(timeouts[node], attemptTimeout)
			attempts.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, timeout+min(max(time.Until(plan.dueAt), 0), time.Minute))
				defer cancel()
				value, err := attempt(ctx, node)
				outcomes <- outcome{node, value, err}
			})
			return true
		}
		return false
	}
	baseDelay := cmp.Or(plan.baseDelay, hedgeDelay)
	getHedgeDelay := func() time.Duration {
		return baseDelay + plan.extraDelay + min(max(time.Until(plan.dueAt), 0), maxHedgeWait)
	}
	for range max(plan.width, 1) {
		startNext()
	}
	timer := time.NewTimer(getHedgeDelay())
	defer timer.Stop()

	for {
		select {
		case <-ctx.Done():
			if time.Since(lastAnswer.receivedAt) < attemptTimeout && !connect.IsWireError(lastError) && !errors.Is(lastError, ErrInvalidAnswer) {
				lastError = lastAnswer.err
			}
			return zero, explainTimeout(ctx, lastError)
		case <-timer.C:
			width := plan.getNextWidth(len(startedAt))
			if len(startedAt) < width && time.Now().After(plan.dueAt) {
				for node := range startedAt {
					node.discardIdleConnections()
				}
			}
			if len(startedAt) < width && !startNext() {
				clear(tried)
			}
			for len(startedAt) < width && startNext() {
			}
			timer.Reset(getHedgeDelay())
		case result := <-outcomes:
			started := startedAt[result.node]
			delete(startedAt, result.node)
			if result.err == nil {
				for node, otherStarted := range startedAt {
					if started.Sub(otherStarted) >= baseDelay && started.After(plan.dueAt) {
						node.markFailed() // Overtaken by a hedge.
					}
				}
				delete(refused, result.node)
				refused.markFailed()
				return result.value, nil
			}
			if isExpired(ctx) {
				continue // The caller's deadline is no fault of the node.
			}
			if timeout := cmp.Or(timeouts[result.node], attemptTimeout); plan.isUpload && time.Since(started) > timeout/2 {
				timeouts[result.node] = 2 * timeout
			}
			lastError = fmt.Errorf("%s: %w", result.node.member.Name, result.err)
			if connect.IsWireError(result.err) && connect.CodeOf(result.err) == connect.CodeUnavailable {
				if lastAnswer = (timedError{lastError, time.Now()}); plan.endsIfUnavailable {
					result.node.markFailed()
					return zero, lastError
				}
			}
			if result.node == c.pinned && connect.CodeOf(result.err) == connect.CodeUnimplemented {
				return zero, lastError // Options.ReleaseURL names a server without releases, and there is no other to ask.
			}
			if !isRefusal(result.err) {
				result.node.markFailed()
			} else {
				refused[result.node] = timedError{lastError, time.Now()}
				if decision := refused.findDecision(plan.refusalCount, plan.listNodes()); decision != nil {
					return zero, decision
				}
			}
			if startNext() {
				timer.Reset(getHedgeDelay())
			} else {
				timer.Reset(retry.drawNextDelay())
			}
		}
	}
}

// limitToHalfOfDeadline shortens an optional wait so that it leaves time for the steps that follow it.
func limitToHalfOfDeadline(ctx context.Context, wait time.Duration) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return min(wait, time.Until(deadline)/2)
	}
	return wait
}

// isExpired reports whether ctx has ended or is about to. A server, which gets
// the deadline rounded down, can report it before the local timer fires.
func isExpired(ctx context.Context) bool {
	deadline, hasDeadline := ctx.Deadline()
	return ctx.Err() != nil || (hasDeadline && time.Until(deadline) < 2*time.Millisecond)
}
