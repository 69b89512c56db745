package node_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

type access int

const (
	anyone access = iota + 1
	exchangeOnly
	operatorOnly
)

type routeRule struct {
	access access
	roles  []network.Role
}

// serviceRules must list every service of the schema, so a new one fails the test until it is classified.
var serviceRules = map[string]routeRule{
	"NodeService":          {anyone, network.Roles},
	"ScheduleService":      {anyone, network.Roles},
	"RetirementService":    {anyone, network.Roles},
	"RoundService":         {anyone, []network.Role{network.RoleKeyper, network.RoleGateway}},
	"RosterService":        {anyone, []network.Role{network.RoleRegistry}},
	"AnchorService":        {anyone, []network.Role{network.RoleRegistry}},
	"BidService":           {anyone, []network.Role{network.RoleGateway}},
	"SessionService":       {anyone, []network.Role{network.RoleGateway}},
	"HandoverService":      {anyone, []network.Role{network.RoleGateway}},
	"VoterService":         {anyone, []network.Role{network.RoleGateway}},
	"GenerationService":    {anyone, []network.Role{network.RoleGateway}},
	"GrantService":         {anyone, []network.Role{network.RoleGateway}},
	"ProofService":         {anyone, []network.Role{network.RoleGateway}},
	"AuctionService":       {anyone, []network.Role{network.RoleGateway}},
	"AuctionProofService":  {anyone, []network.Role{network.RoleKeyper, network.RoleGateway}},
	"ConsumerService":      {exchangeOnly, []network.Role{network.RoleGateway}},
	"ExchangeService":      {exchangeOnly, []network.Role{network.RoleGateway}},
	"CredentialService":    {exchangeOnly, []network.Role{network.RoleGateway}},
	"OpeningService":       {exchangeOnly, []network.Role{network.RoleGateway}},
	"OpenerService":        {exchangeOnly, nil}, // No node serves it.
	"RegistryAdminService": {operatorOnly, []network.Role{network.RoleRegistry}},
	"KeyperMinimumService": {operatorOnly, []network.Role{network.RoleRegistry}},
	"ReplicaAdminService":  {operatorOnly, []network.Role{network.RoleRegistry, network.RoleGateway}},
	"RecoveryService":      {operatorOnly, []network.Role{network.RoleRegistry, network.RoleGateway}},
}

type route struct {
	routeRule
	method, path string
}

func listRoutes(t *testing.T) (routes []route) {
	for _, procedure := range listProcedures() {
		rule, found := serviceRules[string(procedure.Parent().Name())]
		if !found {
			t.Fatalf("serviceRules does not classify %s", procedure.FullName())
		}
		if name := procedure.Name(); name == "GetAuctionKey" || name == "SubmitAuctionCommand" {
			rule.access = exchangeOnly
		}
		routes = append(routes, route{rule, http.MethodPost, formatPath(procedure)})
	}
	for _, path := range []string{"/metrics", "/debug/pprof/", "/debug/pprof/heap", "/debug/pprof/goroutine", "/debug/pprof/profile?seconds=1", "/debug/pprof/trace?seconds=0.001"} {
		routes = append(routes, route{routeRule{operatorOnly, network.Roles}, http.MethodGet, path})
	}
	return routes
}

// send returns the response's status, or 0 if there is no response. The request has a
// content type that no call accepts, so a call that is reached answers 415 and does nothing.
func (r route) send(t *testing.T, client *http.Client, baseURL string, header http.Header) int {
	request, err := http.NewRequestWithContext(t.Context(), r.method, baseURL+r.path, nil)
	require.NoError(t, err)
	request.Header, request.Host = header, header.Get("Host")
	response, err := client.Do(request)
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

func (n *fixture) listCredentials(t *testing.T) map[string]http.Header {
	credentials := map[string]http.Header{"none": {}}
	add := func(name string) func(string, error) {
		return func(token string, err error) {
			require.NoError(t, err)
			credentials[name] = http.Header{"Authorization": {"Bearer " + token}}
		}
	}
	networkID := n.peer.Chain.ID
	add("exchange")(credential.IssueToken(n.ExchangeKey, networkID, time.Hour))
	add("trader")(credential.IssueToken(n.TraderKey, networkID, time.Hour))
	add("keyper")(credential.IssueToken(n.peer.Keys.Identity, networkID, time.Hour))
	add("exchange for another gateway")(credential.IssueGatewayToken(n.ExchangeKey, networkID, network.Identity{7}, time.Hour))
	return credentials
}

func checkPublicListener(t *testing.T, n *fixture, server *devnet.Node) {
	for name, header := range n.listCredentials(t) {
		for _, route := range listRoutes(t) {
			expected := http.StatusUnsupportedMediaType
			if route.access == operatorOnly || !slices.Contains(route.roles, server.Role) {
				expected = http.StatusNotFound
			} else if route.access == exchangeOnly && name != "exchange" {
				expected = http.StatusUnauthorized
			}
			if status := route.send(t, http.DefaultClient, server.URL, header); status != expected {
				t.Errorf("%s with credential %q: status is %d, expected %d", route.path, name, status, expected)
			}
		}
	}
}

func checkAdminListener(t *testing.T, n *fixture, server *devnet.Node) {
	for _, route := range listRoutes(t) {
		isServed := route.access == operatorOnly && slices.Contains(route.roles, server.Role)
		// A profile cannot run twice at once in a process, and lasts at least a second.
		if !strings.Contains(route.path, "profile") {
			if status := route.send(t, http.DefaultClient, server.AdminURL, http.Header{}); slices.Contains([]int{http.StatusOK, http.StatusUnsupportedMediaType}, status) != isServed {
				t.Errorf("%s from loopback: status is %d, expected it to be served: %t", route.path, status, isServed)
			}
		}
		if !isServed || route.path == "/metrics" {
			continue
		}
		for name, header := range n.listCredentials(t) {
			header.Set("Host", "rebound.example")
			if status := route.send(t, http.DefaultClient, server.AdminURL, header); status != http.StatusForbidden {
				t.Errorf("%s with a foreign host name and credential %q: status is %d, expected 403", route.path, name, status)
			}
		}
		if route.method == http.MethodPost {
			if status := route.send(t, http.DefaultClient, server.AdminURL, http.Header{"Sec-Fetch-Site": {"cross-site"}}); status != http.StatusForbidden {
				t.Errorf("%s from a web page: status is %d, expected 403", route.path, status)
			}
		}
	}
}

func checkPeerListener(t *testing.T, n *fixture, server *devnet.Node) {
	for name, key := range map[string]ed25519.PrivateKey{"keyper": n.peer.Keys.Identity, "exchange": n.ExchangeKey, "trader": n.TraderKey} {
		certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, key.Public(), key)
		require.NoError(t, err)
		for _, protocols := range [][]string{nil, {"http/1.1"}, {"h2"}, {fmt.Sprintf("tuvalo/4/%s/1", n.peer.Chain.ID)}} {
			client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{
				Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}, NextProtos: protocols, InsecureSkipVerify: true,
			}}}
			for _, route := range listRoutes(t) {
				if route.access == anyone {
					continue
				}
				if status := route.send(t, client, "https://"+server.Config.PeerListen, http.Header{}); status != 0 {
					t.Errorf("%s with the key of a %s and protocols %q: status is %d, expected no response", route.path, name, protocols, status)
				}
			}
		}
	}
}

// checkSecrets looks for a node's keys in everything that it shows or stores outside its key directory.
func checkSecrets(t *testing.T, _ *fixture, server *devnet.Node) {
	keys, err := keystore.Load(server.Config.KeyDirectory)
	require.NoError(t, err)
	requireAbsent := func(source string, data []byte) {
		for _, secret := range [][]byte{keys.Identity.Seed(), keys.DecryptionSeed[:]} {
			if bytes.Contains(data, secret) || bytes.Contains(data, fmt.Appendf(nil, "%x", secret)) {
				t.Errorf("%s contains a long-term key", source)
			}
		}
	}
	for _, path := range []string{"/metrics", "/debug/pprof/heap?debug=1", "/debug/pprof/goroutine?debug=2"} {
		response, err := http.Get(server.AdminURL + path)
		require.NoError(t, err)
		data, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		response.Body.Close()
		requireAbsent(path, data)
	}
	_ = filepath.WalkDir(server.Config.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil // The running node has removed the file.
		}
		data, _ := os.ReadFile(path)
		requireAbsent(path, data)
		// The operator may have created the data directory itself with any mode.
		if info, err := entry.Info(); err == nil && entry.IsDir() && filepath.Dir(path) == server.Config.DataDirectory && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %04o, expected no access for other users", path, info.Mode().Perm())
		}
		return nil
	})
}

// checkRequestLimits sends every anonymous call a megabyte of empty list elements.
func checkRequestLimits(t *testing.T, _ *fixture, server *devnet.Node) {
	elements := strings.Repeat(`"",`, 1<<18)
	body := `{"bids":[` + elements + `""],"roster":{"keypers":[` + strings.ReplaceAll(elements, `""`, "{}") + `{}]}}`
	for _, route := range listRoutes(t) {
		if route.access != anyone || !slices.Contains(route.roles, server.Role) || strings.HasSuffix(route.path, "WatchRounds") {
			continue
		}
		response, err := http.Post(server.URL+route.path, "application/json", strings.NewReader(body))
		require.NoError(t, err)
		text, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		response.Body.Close()
		if !bytes.Contains(text, []byte("list elements")) && !bytes.Contains(text, []byte("larger than configured max")) {
			t.Errorf("%s answered %.200s, expected a refusal before decoding", route.path, text)
		}
	}
}

func TestEveryRouteOnEveryListener(t *testing.T) {
	n := startNetwork(t)
	for name, check := range map[string]func(*testing.T, *fixture, *devnet.Node){
		"public": checkPublicListener, "admin": checkAdminListener, "peer": checkPeerListener, "secrets": checkSecrets, "limits": checkRequestLimits,
	} {
		for _, server := range n.servers {
			t.Run(name+"/"+string(server.Role), func(t *testing.T) { check(t, n, server) })
		}
	}
}
