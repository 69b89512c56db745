package operationstest_test

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func startWithFewDescriptors(t *testing.T) *devnet.Cluster {
	executable, err := os.Executable()
	require.NoError(t, err)
	return devnettest.Start(t, devnet.Options{
		RegistryCount: 1, GatewayCount: 1, Command: []string{"sh", "-c", `ulimit -n 256 && exec "$0" "$@"`, executable},
	})
}

// A revoked credential may repeat its own revocation, which must not exempt its connections from the limit.
func TestRevokedCredentialCannotExhaustDescriptors(t *testing.T) {
	cluster, ctx := startWithFewDescriptors(t), devnettest.NewContext(t)
	gateway := cluster.GetNodes(network.RoleGateway)[0]
	_, exchange := devnettest.Connect(t, cluster)
	revoked, err := client.IssueCredential(cluster.Genesis, cluster.ExchangeKey, "leaked", time.Hour, client.ScopeReadBids)
	require.NoError(t, err)
	grant, err := revoked.ReadGrant()
	require.NoError(t, err)
	require.NoError(t, exchange.RevokeCredential(ctx, grant.ID))
	token, err := credential.IssueToken(revoked.Key, cluster.Genesis.ComputeID(), time.Hour)
	require.NoError(t, err)

	body := fmt.Sprintf(`{"id":%q}`, base64.StdEncoding.EncodeToString(grant.ID[:]))
	url := "http://" + gateway.Config.PublicListen + tuvalov1connect.CredentialServiceRevokeCredentialProcedure
	for range 300 {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
		require.NoError(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + revoked.AttachGrant(token)}, "Content-Type": {"application/json"}}
		transport := &http.Transport{ResponseHeaderTimeout: 30 * time.Second}
		defer transport.CloseIdleConnections()
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
	}
	require.NotContains(t, gateway.ReadLogTail(1000), "too many open files")
}

func TestIdleConnectionsNeitherStopAGatewayNorLockOutClients(t *testing.T) {
	cluster := startWithFewDescriptors(t)
	gateway := cluster.GetNodes(network.RoleGateway)[0]
	for _, address := range []string{gateway.Config.PublicListen, gateway.Config.AdminListen, gateway.Config.PeerListen} {
		for range 300 {
			conn, err := net.Dial("tcp", address)
			require.NoError(t, err)
			defer conn.Close()
		}
	}

	ctx := devnettest.NewContext(t)
	connection, exchange := devnettest.Connect(t, cluster)
	receipt, err := devnettest.SubmitBid(ctx, connection, cluster.TraderKey, []byte("1250"))
	require.NoError(t, err)
	opened, err := exchange.OpenRound(ctx, receipt.Round)
	require.NoError(t, err)
	require.Len(t, opened.Bids, 1)
	metrics := devnettest.RequireMetricsPage(t, gateway)
	require.Regexp(t, `tuvalo_http_evictions_total\{listener="public",resource="connections"\} [1-9]`, metrics)
	log := gateway.ReadLogTail(1000)
	require.Contains(t, log, "a listener is at its limit")
	require.NotContains(t, log, "too many open files")
}

func TestClientReachesRemovedKeypersWhileTheGatewaysAreDown(t *testing.T) {
	d := newDeployment(t)
	founders := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 1, network.RoleGateway: 1})
	oldKeypers, neverStarted := founders[network.RoleKeyper], d.createNode(network.RoleKeyper, "acme", "")
	d.changeRoster(formatReplacement(oldKeypers, []*operatedNode{neverStarted}), listKeyDirectories(oldKeypers...)...)
	founders[network.RoleGateway][0].Stop()
	genesis, err := network.LoadGenesis(d.join("network.json"))
	require.NoError(t, err)
	connection, err := client.New(genesis, d.getClientOptions())
	require.NoError(t, err)
	defer connection.Close()
	chain, err := connection.UpdateChain(d.ctx)
	require.NoError(t, err)
	require.EqualValues(t, 1, chain.GetLatestRoster().Version)

	latest, err := connection.GetLatestRelease(d.ctx)
	require.NoError(t, err)
	release, err := connection.GetRelease(d.ctx, latest.Round)
	require.NoError(t, err)
	require.Equal(t, latest, release)
}

func (d *deployment) getClientOptions() client.Options {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(d.certificate)
	return client.Options{TLS: &tls.Config{RootCAs: roots}}
}

func TestWaitingCallsOfOneCredentialNeitherStopAGatewayNorLockOutAnother(t *testing.T) {
	cluster, ctx := startWithFewDescriptors(t), devnettest.NewContext(t)
	gateway := cluster.GetNodes(network.RoleGateway)[0]
	connection, exchange := devnettest.Connect(t, cluster)
	reader, err := client.IssueCredential(cluster.Genesis, cluster.ExchangeKey, "leaky", time.Hour, client.ScopeReadBids)
	require.NoError(t, err)
	token, err := credential.IssueToken(reader.Key, cluster.Genesis.ComputeID(), time.Hour)
	require.NoError(t, err)
	_, err = connection.GetLatestRelease(ctx)
	require.NoError(t, err)
	devnettest.WaitForReadiness(t, gateway, "ok")

	// The gateway asks for the body only of a call that it has accepted, and that call then waits for a far round.
	const body = `{"round":1000000}`
	refusalCount := 0
	for range 300 {
		conn, err := net.Dial("tcp", gateway.Config.PublicListen)
		require.NoError(t, err)
		defer conn.Close()
		require.NoError(t, conn.SetDeadline(time.Now().Add(30*time.Second)))
		fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nContent-Type: application/json\r\n"+
			"Expect: 100-continue\r\nContent-Length: %d\r\n\r\n", tuvalov1connect.ExchangeServiceGetBidKeysProcedure, reader.AttachGrant(token), len(body))
		status, err := bufio.NewReader(conn).ReadString('\n')
		require.NoError(t, err)
		if strings.Contains(status, " 429 ") {
			refusalCount++
		} else {
			require.Contains(t, status, " 100 ")
		}
		fmt.Fprint(conn, body)
	}
	require.Positive(t, refusalCount)

	receipt, err := devnettest.SubmitBid(ctx, connection, cluster.TraderKey, []byte("1250"))
	require.NoError(t, err)
	_, err = exchange.OpenRound(ctx, receipt.Round)
	require.NoError(t, err)
	require.NotContains(t, gateway.ReadLogTail(1000), "too many open files")
}
