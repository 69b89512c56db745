package opener

import (
	"context"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
)

func TestARequestWaitsForItsKeyThroughManyOtherRounds(t *testing.T) {
	f := startOpener(t)
	synctest.Test(t, func(t *testing.T) {
		ctx, pool := context.WithValue(t.Context(), callerKey{}, f.Genesis.Exchange), keypool.New(1)
		go pool.Run(ctx)
		s, keyless := newService(f.Genesis, pool, prometheus.NewRegistry()), proto.CloneOf(f.request)
		keyless.Round.RoundKey = nil
		result := make(chan error, 1)
		go func() {
			_, err := s.DeriveBidKeys(ctx, connect.NewRequest(keyless))
			result <- err
		}()
		synctest.Wait()
		for offset := range uint64(2 * maxRoundCount) {
			other := proto.CloneOf(keyless.Round)
			other.Round += 1 + offset
			_, err := s.addRound(getCaller(ctx), other)
			require.NoError(t, err)
		}
		require.Len(t, s.rounds[getCaller(ctx)], maxRoundCount)
		_, err := s.SetRoundKey(ctx, connect.NewRequest(&tuvalov1.SetRoundKeyRequest{Round: f.request.Round}))
		require.NoError(t, err)
		synctest.Wait()
		require.Len(t, result, 1, "the request still waits")
		require.NoError(t, <-result)
	})
}
