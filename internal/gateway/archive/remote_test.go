package archive

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// slowArchive is a default market's gateway behind a link that takes delayPerProof for each proof. It is its own transport.
type slowArchive struct {
	tuvalov1connect.UnimplementedProofServiceHandler
	delayPerProof time.Duration
	callCount     atomic.Int64
}

func (a *slowArchive) GetProofs(ctx context.Context, request *connect.Request[tuvalov1.GetProofsRequest],
) (*connect.Response[tuvalov1.GetProofsResponse], error) {
	a.callCount.Add(1)
	proofs := make([]proof.Proof, request.Msg.GetCount())
	if !wakeup.Sleep(ctx, time.Duration(len(proofs))*a.delayPerProof) {
		return nil, ctx.Err()
	}
	return connect.NewResponse(&tuvalov1.GetProofsResponse{Proofs: convert.Map(proofs, convert.EncodeProof)}), nil
}

func (a *slowArchive) RoundTrip(request *http.Request) (*http.Response, error) {
	_, handler := tuvalov1connect.NewProofServiceHandler(a)
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, request)
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	return recorder.Result(), nil
}

func runWithRemote(t *testing.T, test func(t *testing.T, remote *Remote)) {
	f := &fixture{Cluster: bidlogtest.NewCluster(t)}
	synctest.Test(t, func(t *testing.T) { test(t, &Remote{Releases: f, Rosters: f, Fetch: FetchRoundProofs}) })
}

func TestRemoteReturnsFewerProofsThanALinkCarriesInTime(t *testing.T) {
	runWithRemote(t, func(t *testing.T, remote *Remote) {
		for _, delayPerProof := range []time.Duration{remoteTimeout / 100, remoteTimeout * 2 / 3} {
			remote.Client = &http.Client{Transport: &slowArchive{delayPerProof: delayPerProof}}
			proofs, err := remote.WaitProofs(t.Context(), 1, 256)
			require.NoError(t, err)
			require.NotEmpty(t, proofs)
		}
	})
}

func TestRemoteSharesACallThatOutlivesItsFirstCaller(t *testing.T) {
	runWithRemote(t, func(t *testing.T, remote *Remote) {
		source := &slowArchive{delayPerProof: time.Second}
		remote.Client = &http.Client{Transport: source}
		var calls sync.WaitGroup
		firstContext, cancelFirst := context.WithCancel(t.Context())
		calls.Go(func() { _, _ = remote.WaitProofs(firstContext, 1, 1) })
		synctest.Wait()
		for range 100 {
			calls.Go(func() {
				_, err := remote.WaitProofs(t.Context(), 1, 1)
				assert.NoError(t, err)
			})
		}
		synctest.Wait()
		cancelFirst()
		calls.Wait()
		require.EqualValues(t, 2, source.callCount.Load())
	})
}

func TestRemoteBoundsItsDialsToUnreachableGateways(t *testing.T) {
	runWithRemote(t, func(t *testing.T, remote *Remote) {
		var dialCount atomic.Int64
		remote.Client = node.NewPublicClient(network.Hash{}, func(ctx context.Context, _ string) (net.Conn, error) {
			dialCount.Add(1)
			defer dialCount.Add(-1)
			const kernelTimeout = 127 * time.Second
			wakeup.Sleep(ctx, kernelTimeout)
			return nil, context.DeadlineExceeded
		})
		var calls sync.WaitGroup
		for round := range network.Round(500) {
			calls.Go(func() { _, _ = remote.WaitProofs(t.Context(), 1+round, 1) })
		}
		calls.Wait()
		assert.LessOrEqual(t, dialCount.Load(), int64(100))
		time.Sleep(time.Minute)
		assert.Zero(t, dialCount.Load())
		time.Sleep(time.Hour) // No goroutine may outlast the test.
	})
}
