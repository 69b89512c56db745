package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
)

// Promise 3 allows every gateway and 21 of 64 keypers to be paused.
func TestCallPassesAllToleratedSilentNodesWithinASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const silentCount = 5 + 21
		nodes, isSilent := make([]*endpoint, 5+64), map[*endpoint]bool{}
		for index := range nodes {
			nodes[index] = &endpoint{}
			isSilent[nodes[index]] = index < silentCount
		}
		plan, start := callPlan{listNodes: func() []*endpoint { return nodes }}, time.Now()
		_, err := callNodes(t.Context(), &Client{lifetime: t.Context()}, plan, func(ctx context.Context, node *endpoint) (any, error) {
			if isSilent[node] {
				<-ctx.Done()
			}
			return nil, ctx.Err()
		})
		require.NoError(t, err)
		require.Less(t, time.Since(start), time.Second, "in virtual time")
	})
}

func TestRefusalsAtDifferentTimesDoNotEndALongPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes, start := []*endpoint{{}, {}, {}}, time.Now()
		restartTimes := map[*endpoint]time.Duration{nodes[0]: 0, nodes[1]: 7 * time.Second, nodes[2]: 14 * time.Second}
		plan := callPlan{listNodes: func() []*endpoint { return nodes }, dueAt: start.Add(30 * time.Second)}
		_, err := callNodes(t.Context(), &Client{lifetime: t.Context()}, plan, func(ctx context.Context, node *endpoint) (any, error) {
			// Each node refuses for 4 s after its restart.
			answerAt := start.Add(restartTimes[node])
			var answer error = connect.NewWireError(connect.CodeUnauthenticated, errors.New("token is expired"))
			if time.Since(answerAt) > 4*time.Second {
				answerAt, answer = plan.dueAt, nil
			}
			select {
			case <-time.After(time.Until(answerAt)):
			case <-ctx.Done():
			}
			return nil, answer
		})
		require.NoError(t, err)
	})
}

func TestRequestThatOutlastsTheAttemptTimeoutSucceedsInTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := []*endpoint{{}, {}, {}}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		plan := callPlan{listNodes: func() []*endpoint { return nodes }, isUpload: true}
		_, err := callNodes(ctx, &Client{lifetime: ctx}, plan, func(ctx context.Context, _ *endpoint) (any, error) {
			select {
			case <-time.After(3 * attemptTimeout):
			case <-ctx.Done():
			}
			return nil, ctx.Err()
		})
		require.NoError(t, err)
	})
}
