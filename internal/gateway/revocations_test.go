package gateway_test

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// registryRevocationCount is the number of revocations that the registry keeps of one market.
const registryRevocationCount = 100_000

// revokeUnknownTraders can fill two cores, so its callers do not run in parallel with other tests.
func (n *fixture) revokeUnknownTraders(count int) {
	identities := make([]network.Identity, count)
	for index := range identities {
		binary.BigEndian.PutUint64(identities[index][:], uint64(index+1))
	}
	require.NoError(n.t, n.exchange.RevokeTraders(n.ctx, identities...))
}

// recoverFirstGateway wipes the other gateways, and rebuilds the group from the first one's disk.
func (n *fixture) recoverFirstGateway() {
	devnettest.StopNodes(n.gateways...)
	for _, member := range n.gateways[1:] {
		require.NoError(n.t, os.RemoveAll(member.Config.DataDirectory))
		member.Start()
	}
	n.gateways[0].Start()
	wait.UntilEvery(n.t, 100*time.Millisecond, func() error {
		return devnettest.RunCommandInProcess(n.ctx, "", io.Discard, "admin", "recover", "--admin", n.gateways[0].AdminURL)
	})
}

func TestRevocationThatTheRegistryHasEvictedSurvivesARecovery(t *testing.T) {
	n := startNetwork(t, time.Hour)
	trader := network.GetIdentity(generateKey(t))
	requireValue(n.sendEnrolment(newEnrolment(trader, nil)))(t)
	requireValue(n.sendEnrolment(newEnrolment(trader, nil)))(t) // This applies the first one at that gateway.
	n.gateways[0].Stop()
	require.NoError(t, n.exchange.RevokeTraders(n.ctx, trader))
	n.revokeUnknownTraders(registryRevocationCount)
	n.recoverFirstGateway()
	n.requireNotEnrolled(trader)

	// This survivor has every evicted revocation, so its enrolments stay.
	require.NoError(t, n.exchange.EnrollTraders(n.ctx, client.Trader{Identity: trader}))
	requireValue(n.sendEnrolment(newEnrolment(trader, nil)))(t)
	n.recoverFirstGateway()
	require.Contains(t, requireValue(n.exchange.ListTraders(n.ctx))(t), client.Trader{Identity: trader})
}

// throttledConn carries 800 KB/s in each direction, at which all revocations take 6 s.
type throttledConn struct{ net.Conn }

const throttledByteDuration = time.Second / 800_000

func (c throttledConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	time.Sleep(time.Duration(count) * throttledByteDuration)
	return count, err
}

func (c throttledConn) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * throttledByteDuration)
	return c.Conn.Write(data)
}

func throttleDials(from, to *devnettest.InProcessNode) {
	dial := from.Environment.Dial
	from.Environment.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := dial(ctx, address)
		if err != nil || address != to.PeerAddress {
			return conn, err
		}
		return throttledConn{conn}, nil
	}
}

func TestRecoveryFetchesAllRevocationsOverASlowLink(t *testing.T) {
	n := startNetwork(t, time.Hour)
	trader, registry := network.GetIdentity(n.TraderKey), n.GetNodes(network.RoleRegistry)[0]
	requireValue(n.sendEnrolment(newEnrolment(trader, nil)))(t)
	n.gateways[0].Stop()
	n.revokeUnknownTraders(registryRevocationCount - 1)
	require.NoError(t, n.exchange.RevokeTraders(n.ctx, trader))
	registry.Stop()
	throttleDials(registry, n.gateways[0])
	throttleDials(n.gateways[0], registry)
	registry.Start()
	n.recoverFirstGateway()
	n.requireNotEnrolled(trader)
}
