package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
)

func TestAReaderOfBidsGetsPairingValues(t *testing.T) {
	n := startNetwork(t, time.Hour)
	sealed, service := n.storeBid([]byte("price")), tuvalov1connect.NewOpeningServiceClient(http.DefaultClient, n.gateways[0].URL)
	readerToken, _ := n.issueCredential("reader", credential.ScopeReadBids)
	getValues := func(token string, indexes []uint64) (values []byte, err error) {
		wait.Until(t, func() error {
			request := newTokenRequest(token, &tuvalov1.GetPairingValuesRequest{Round: uint64(sealed.Round), Indexes: indexes})
			response, callError := service.GetPairingValues(n.ctx, request)
			if err = callError; err == nil {
				values = response.Msg.GetValues()
			} else if connect.CodeOf(err) == connect.CodeUnavailable {
				return err
			}
			return nil
		})
		return values, err
	}

	encoded, values := requireValue(getValues(readerToken, []uint64{0}))(t), make([]bls12381.GT, 1)
	require.Len(t, encoded, pairing.ValueSize)
	pairing.DecompressValues(values, encoded)
	target := bid.NewTarget(n.client.GetChain().ID, requireValue(n.client.GetScheduleEntry(n.ctx, sealed.Round))(t).Epoch, sealed.Round)
	require.Equal(t, []byte("price"), requireValue(sealed.Decrypt(target.DeriveKey(&values[0], sealed.Trader, sealed.Point)))(t))

	_, err := getValues("", []uint64{0})
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err))
	_, err = getValues(readerToken, []uint64{0, 0})
	require.ErrorContains(t, err, "strictly ascending")
	_, err = getValues(readerToken, make([]uint64, 4097))
	require.ErrorContains(t, err, "4097 indexes")
}
