package operationstest_test

import (
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

var testsProxies = flag.Bool("proxies", false, "run the tests that need nginx and the built TypeScript SDK")

const defaultServerBlock = `server {
	listen 443 ssl;
	server_name gateway.example;
	ssl_certificate /etc/tuvalo/tls.crt;
	ssl_certificate_key /etc/tuvalo/tls.key;
	location / { proxy_pass http://127.0.0.1:7401; %s }
}`

// startNginx puts serverBlock in front of each of nodes, and returns the Unix socket on which nginx listens.
func startNginx(t *testing.T, serverBlock string, nodes []*operatedNode) (socket string) {
	directory := t.TempDir()
	socket = filepath.Join(directory, "s")
	config := "daemon off; master_process off; pid pid; events { worker_connections 4096; } http { access_log off;\n"
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		config += fmt.Sprintf("%s_temp_path %[1]s;\n", kind)
	}
	for _, node := range nodes {
		config += strings.NewReplacer("listen 443", "listen unix:"+socket, "gateway.example", node.Name+"."+testDomain,
			"/etc/tuvalo", node.directory, "127.0.0.1:7401", node.Config.PublicListen, "http://", "https://").Replace(serverBlock)
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(config+"}"), 0o600))
	nginx := exec.CommandContext(t.Context(), "nginx", "-p", directory, "-c", "nginx.conf", "-e", "error.log")
	nginx.Stderr = os.Stderr
	require.NoError(t, nginx.Start())
	t.Cleanup(func() { _ = nginx.Wait() }) // The test's end kills it.
	wait.Until(t, func() error { _, err := os.Stat(socket); return err })
	return socket
}

// startForwardProxy tunnels every CONNECT request to socket, and returns its own URL.
func startForwardProxy(t *testing.T, socket string) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		upstream, err := net.Dial("unix", socket)
		if err != nil || request.Method != http.MethodConnect {
			panic(http.ErrAbortHandler)
		}
		defer upstream.Close()
		downstream, _, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		// A failed copy ends the tunnel, which the client sees.
		go func() {
			_, _ = io.Copy(downstream, io.MultiReader(strings.NewReader("HTTP/1.1 200 OK\r\n\r\n"), upstream))
			downstream.Close()
		}()
		_, _ = io.Copy(upstream, downstream)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// The nodes' names do not resolve, so a client gets through only by way of the forward proxy and nginx.
func TestClientsWorkThroughProxies(t *testing.T) {
	if !*testsProxies {
		t.Skip("run make test-proxies")
	}
	d := newDeployment(t)
	var nodes []*operatedNode
	var descriptors []string
	for role, count := range map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 4, network.RoleGateway: 3} {
		for index := range count {
			node := d.createNode(role, fmt.Sprint(role, index), "")
			if role != network.RoleKeyper {
				node.Command = append(node.Command, "--bootstrap")
			}
			described := d.runCommand("node describe --keys %s --role %s --name %s --peer-address %s --url https://%[3]s.%[5]s",
				node.join("keys"), role, node.Name, node.PeerAddress, testDomain)
			require.NoError(t, os.WriteFile(node.join("descriptor.json"), described, 0o600))
			nodes, descriptors = append(nodes, node), append(descriptors, node.join("descriptor.json"))
		}
	}
	d.runCommand("genesis assemble --exchange %s %s", d.runCommand("key generate exchange.key"), strings.Join(descriptors, " "))
	d.startNodes(nodes...)
	d.waitForReadiness("ok", nodes...)
	t.Setenv("NODE_EXTRA_CA_CERTS", d.join("trusted.crt"))
	trader := d.runCommand("key generate trader.key")

	for name, serverBlock := range map[string]string{
		"defaults":  fmt.Sprintf(defaultServerBlock, ""),
		"buffering": fmt.Sprintf(defaultServerBlock, "proxy_ignore_headers X-Accel-Buffering; client_max_body_size 100k;"),
		"shipped":   string(d.readFile("../nginx/tuvalo.conf")),
	} {
		t.Run(name, func(t *testing.T) {
			proxyURL := startForwardProxy(t, startNginx(t, serverBlock, nodes))
			for _, variable := range []string{"HTTPS_PROXY", "https_proxy"} {
				t.Setenv(variable, proxyURL)
			}
			d := *d
			d.TB = t
			d.runCommand("trader enroll %s --rate 100000 --key exchange.key %s", trader, networkFlags)
			d.runCommand("bid submit --round +1000 --key trader.key %s", networkFlags)
			d.runCommand("round open +1 --key exchange.key %s", networkFlags)
			d.checkGoSDK(proxyURL)
			output, err := exec.CommandContext(d.ctx, "node", "../../sdk/typescript/test/support/proxied-trader.js",
				d.join("network.json"), d.join("trader.key")).CombinedOutput()
			require.NoError(t, err, string(output))
			require.Equal(t, "400 receipts, 4 releases\n", string(output))
		})
	}
}

func (d *deployment) checkGoSDK(proxyURL string) {
	genesis, err := network.LoadGenesis(d.join("network.json"))
	require.NoError(d, err)
	trader, err := client.LoadKey(d.join("trader.key"))
	require.NoError(d, err)
	options := d.getClientOptions()
	options.Proxy = func(*http.Request) (*url.URL, error) { return url.Parse(proxyURL) }
	connection, err := client.New(genesis, options)
	require.NoError(d, err)
	defer connection.Close()

	receipt, err := devnettest.SubmitBid(d.ctx, connection, trader, nil)
	require.NoError(d, err)
	bids := make([]*bid.Sealed, 400)
	for index := range bids {
		bids[index], err = connection.Seal(d.ctx, trader, receipt.Round+1000, make([]byte, 16_000))
		require.NoError(d, err)
	}
	var submitters errgroup.Group
	for _, sealed := range bids {
		submitters.Go(func() error { _, err := connection.Submit(d.ctx, sealed); return err })
	}
	require.NoError(d, submitters.Wait())

	releaseCount := 0
	for release, err := range connection.WatchReleases(d.ctx, 0) {
		require.NoError(d, err)
		// nginx would release a buffered stream after about 20 rounds.
		require.Less(d, time.Since(genesis.GetTriggerTime(release.Round)), 10*time.Second)
		if releaseCount++; releaseCount == 4 {
			break
		}
	}
}
