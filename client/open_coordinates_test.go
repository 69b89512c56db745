package client_test

import (
	"context"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
)

func TestWrongYCoordinatesChangeNoOutcome(t *testing.T) {
	t.Parallel()
	for name, editCoordinates := range map[string]func([]byte) []byte{
		"omitted":   func([]byte) []byte { return nil },
		"truncated": func(all []byte) []byte { return all[1:] },
		"rotated":   func(all []byte) []byte { return append(all[fp.Bytes:], all[:fp.Bytes]...) },
		"negated": func(all []byte) []byte {
			y := new(fp.Element).SetBytes(all[:fp.Bytes])
			return append(y.Neg(y).Marshal(), all[fp.Bytes:]...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := startMockNetwork(t, func(_ context.Context, _ *mockNetwork, message proto.Message) bool {
				answer, isAnswer := message.(*tuvalov1.GetSealedBidsResponse)
				if !isAnswer || len(answer.GetYCoordinates()) == 0 {
					return false
				}
				answer.YCoordinates = editCoordinates(answer.GetYCoordinates())
				return true
			}, 0)
			m.replaceBids(t, m.getTarget(), sharedBidCount, 1, []byte{1})
			m.connectWithOnlyGateways(t)
			require.Equal(t, m.getMockBids(), check(m.exchange.OpenRound(devnettest.NewContext(t), 2)).Bids)
			require.Positive(t, m.appliedCount.Load())
			require.Zero(t, m.sumStatistics().WrongValueCount)
		})
	}
}
