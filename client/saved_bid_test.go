package client_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestStoredBidHasAnUnknownOutcomeIfItsResubmissionReachesNoGateway(t *testing.T) {
	t.Parallel()
	ctx, m := devnettest.NewContext(t), startMockNetwork(t, nil, 0)
	sealed := m.sealBid(t)
	check(m.client.Submit(ctx, sealed))
	restarted := check(client.New(m.Genesis, client.Options{Dial: func(ctx context.Context, protocol, address string) (net.Conn, error) {
		if slices.ContainsFunc(m.Genesis.Roster.Gateways, func(gateway network.Member) bool { return strings.HasSuffix(gateway.URL, address) }) {
			return nil, &net.OpError{Op: "dial", Err: errors.New("the gateway is down")}
		}
		return new(net.Dialer).DialContext(ctx, protocol, address)
	}}))
	defer restarted.Close()
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err := restarted.Submit(ctx, check(bid.Parse(sealed.Bytes())))
	require.Error(t, err)
	knownbug.ExpectFailure(t, "Submit reports a parsed bid as not sent, although an earlier call has stored it", func(t require.TestingT) {
		require.NotErrorIs(t, err, client.ErrNotSent)
	})
}
