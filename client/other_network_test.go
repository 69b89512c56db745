package client_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
)

// The answer that the roster has not changed has no signature, and a refusal has none either.
func TestNodeOfAnotherNetworkAnswersNoCall(t *testing.T) {
	t.Parallel()
	stopped := devnettest.Open(t, devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, Markets: []string{"power"}})
	other := devnettest.Start(t, devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 1})
	dialOther := func(ctx context.Context, protocol, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, protocol, other.GetGateways("")[0].Config.PublicListen)
	}
	connection := check(client.New(stopped.Genesis, client.Options{Dial: dialOther}))
	defer connection.Close()
	exchange := check(connection.NewExchange(stopped.ExchangeKey))
	for name, call := range map[string]func(context.Context) error{
		"look up a market": func(ctx context.Context) error {
			market, err := client.Connect(ctx, stopped.Genesis, client.Options{Dial: dialOther, Market: "power"})
			if err == nil {
				market.Close()
			}
			return err
		},
		"list auctions":  func(ctx context.Context) error { _, err := connection.ListAuctions(ctx, false); return err },
		"list consumers": func(ctx context.Context) error { _, err := exchange.ListConsumers(ctx); return err },
	} {
		t.Run(name, func(t *testing.T) {
			// A call repeats until its timeout, which on a slow machine can precede the first answer.
			for timeout := 100 * time.Millisecond; ; timeout *= 2 {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				err := call(ctx)
				cancel()
				require.ErrorIs(t, err, context.DeadlineExceeded)
				if errors.Is(err, client.ErrInvalidAnswer) || timeout > wait.Timeout/2 {
					require.ErrorContains(t, err, "the node belongs to network "+other.Genesis.ComputeID().String())
					return
				}
			}
		})
	}
}
