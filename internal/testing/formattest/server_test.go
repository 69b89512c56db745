package formattest

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/cli"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keyfile"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	anyPort = "127.0.0.1:0"
	// localTimeout bounds a call that a ready node answers from its own disk.
	localTimeout = 30 * time.Second
)

// newEnvironment returns a clock that starts at start, and a network in which the
// recorded addresses lead to the nodes of this environment and nowhere else.
func newEnvironment(start time.Time) node.Environment {
	var listenerAddresses sync.Map
	real, createdAt := node.NewEnvironment(), time.Now()
	return node.Environment{
		FS: real.FS, ListenHTTP: real.ListenHTTP, CPU: real.CPU, LogOutput: real.LogOutput,
		Now: func() time.Time { return start.Add(time.Since(createdAt)) },
		Listen: func(address string) (net.Listener, error) {
			listener, err := real.Listen(anyPort)
			if err == nil {
				listenerAddresses.Store(address, listener.Addr().String())
			}
			return listener, err
		},
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if actual, found := listenerAddresses.Load(address); found {
				return real.Dial(ctx, actual.(string))
			}
			return nil, fmt.Errorf("no node of this environment has address %s", address)
		},
	}
}

// server is a node that runs in this process until the test ends.
type server struct {
	name    string
	runtime *node.Runtime
	public  *httptest.Server
	token   string
	// initialAppliedIndex was read after the stores were opened, before any task ran.
	initialAppliedIndex float64
}

func (f *fixture) loadNode(t *testing.T, name string) (network.Role, node.Config) {
	described, err := descriptor.Load(f.join("nodes", name, "descriptor.json"))
	require.NoError(t, err)
	config, err := node.LoadConfig(f.join("nodes", name, "config.toml"))
	require.NoError(t, err)
	config.PublicListen, config.AdminListen, config.LogLevel = anyPort, anyPort, slog.LevelWarn
	// Most tests start no keyper, whose copies could hide a file that a node cannot read.
	config.Registry.StartWithoutKeypers = described.Role == network.RoleRegistry
	return described.Role, config
}

// startServer runs the real server of the named node. Without --bootstrap, a replica cannot start over.
func (f *fixture) startServer(t *testing.T, env node.Environment, name string) *server {
	role, config := f.loadNode(t, name)
	return f.startNode(t, env, name, role, config, cli.NodeSetups[role])
}

// startAlone runs a node that has no peer to fetch data from. A gateway answers only
// after it has heard the registry, so it gets a registry node that knows nothing.
func (f *fixture) startAlone(t *testing.T, start time.Time, name string) *server {
	env := newEnvironment(start)
	if name == gatewayName {
		role, config := f.loadNode(t, registryName)
		config.DataDirectory = t.TempDir()
		devnettest.RequireServer(t, role, config, env, func(runtime *node.Runtime) error {
			runtime.Mesh.HandleCall(transport.KindGeneration, func(_ context.Context, _ network.Identity, payload []byte) ([]byte, error) {
				request := &peerpb.GenerationRequest{}
				if err := proto.Unmarshal(payload, request); err != nil {
					return nil, err
				}
				return proto.Marshal(&peerpb.GenerationResponse{Record: request.GetRecord(), IsMinimumLifted: true})
			})
			runtime.Mesh.HandleCall(transport.KindClockRequest, func(context.Context, network.Identity, []byte) ([]byte, error) {
				return trigger.EncodeSample(env.Now(), 0), nil
			})
			runtime.Mesh.Handle(transport.KindProbe, func(from network.Identity, payload []byte) {
				if probe, err := trigger.ParseProbe(payload); err == nil {
					runtime.Mesh.Send(from, transport.KindProbeAnswer, trigger.Answer{Probe: probe}.Encode())
				}
			})
			return nil
		})
	}
	return f.startServer(t, env, name)
}

func (f *fixture) startNode(t *testing.T, env node.Environment, name string, role network.Role, config node.Config, setup func(*node.Runtime) error) *server {
	exchangeKey, err := keyfile.Load(f.join(devnet.ExchangeKeyFileName))
	require.NoError(t, err)
	s := &server{name: name}
	devnettest.RequireServer(t, role, config, env, func(runtime *node.Runtime) error {
		if err := setup(runtime); err != nil {
			return err
		}
		s.runtime = runtime
		s.initialAppliedIndex, _ = devnettest.FindRuntimeMetric(s.runtime, "tuvalo_replication_applied_index")
		s.public = httptest.NewServer(runtime.Public)
		runtime.OnClose(func() error { s.public.Close(); return nil })
		return nil
	})
	// The token has to be valid by the fixture's clock, whatever the date is.
	claims := jwt.MapClaims{"aud": "tuvalo/exchange/v1/" + s.runtime.MarketID.String(), "exp": env.Now().Add(time.Hour).Unix()}
	s.token, err = jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(exchangeKey)
	require.NoError(t, err)
	return s
}

// checkCalls repeats the recorded calls of the server's role.
func (s *server) checkCalls(t *testing.T, calls []recordedCall) {
	if s.runtime.Role != network.RoleKeyper {
		wait.Until(t, func() error {
			if devnettest.RequireRuntimeMetric(t, s.runtime, "tuvalo_replication_caught_up") != 1 {
				return fmt.Errorf("%s has not replayed its log: %v", s.name, s.runtime.GetStatus().GetProblems())
			}
			return nil
		})
	}
	for _, call := range calls {
		if !slices.Contains(call.Roles, s.runtime.Role) {
			continue
		}
		response := s.post(t, call)
		var expected, actual any
		require.NoError(t, json.Unmarshal(call.Response, &expected))
		if err := json.Unmarshal(response, &actual); err != nil || !containsJSON(actual, expected) {
			t.Fatalf("%s: %s %s\nreturned %s\nexpected %s", s.name, call.Procedure, call.Request, response, call.Response)
		}
	}
}

// post repeats call while the node answers that it is unavailable, for localTimeout.
func (s *server) post(t *testing.T, call recordedCall) []byte {
	ctx, cancel := context.WithTimeout(t.Context(), localTimeout)
	defer cancel()
	var body []byte
	wait.Until(t, func() error {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.public.URL+call.Procedure, bytes.NewReader(call.Request))
		require.NoError(t, err)
		request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + s.token}}
		response, err := s.public.Client().Do(request)
		if err != nil {
			t.Fatalf("%s: %s %s: %v; previous answer: %s", s.name, call.Procedure, call.Request, err, body)
		}
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
		require.NoError(t, err)
		if response.StatusCode == http.StatusServiceUnavailable {
			return fmt.Errorf("%s", body)
		}
		return nil
	})
	return body
}

// containsJSON reports whether actual equals expected, apart from further fields in its objects.
func containsJSON(actual, expected any) bool {
	switch expected := expected.(type) {
	case map[string]any:
		object, matches := actual.(map[string]any)
		for key, value := range expected {
			matches = matches && containsJSON(object[key], value)
		}
		return matches
	case []any:
		list, isList := actual.([]any)
		return isList && slices.EqualFunc(list, expected, containsJSON)
	}
	return actual == expected
}

func (s *server) checkRelease(t *testing.T, expected network.Release) {
	t.Helper()
	request := connect.NewRequest(&tuvalov1.GetRoundRequest{Selector: &tuvalov1.GetRoundRequest_Round{Round: uint64(expected.Round)}})
	response, err := tuvalov1connect.NewRoundServiceClient(s.public.Client(), s.public.URL).GetRound(t.Context(), request)
	if err != nil {
		t.Fatalf("%s: %v", s.name, err)
	}
	if actual := new(convert.Reader).ReadRelease(response.Msg.GetRelease()); actual != expected {
		t.Fatalf("%s released %+v, expected %+v", s.name, actual, expected)
	}
}

func (s *server) checkPlaintexts(t *testing.T, expected recordedRound) {
	t.Helper()
	request := connect.NewRequest(&tuvalov1.OpenRoundRequest{Round: uint64(expected.Release.Round), StripeCount: 1})
	request.Header().Set("Authorization", "Bearer "+s.token)
	stream, err := tuvalov1connect.NewExchangeServiceClient(s.public.Client(), s.public.URL).OpenRound(devnettest.NewContext(t), request)
	require.NoError(t, err)
	defer stream.Close()
	actual := recordedRound{Payloads: make([][]byte, len(expected.Payloads))}
	for stream.Receive() {
		for _, opened := range stream.Msg().GetBids() {
			if opened.GetInvalid() || opened.GetIndex() >= uint64(len(actual.Payloads)) {
				t.Fatalf("round %d has an invalid or surplus bid: %v", expected.Release.Round, opened)
			}
			actual.Payloads[opened.GetIndex()] = opened.GetPayload()
		}
		actual.Release = new(convert.Reader).ReadRelease(stream.Msg().GetSummary().GetRelease())
	}
	require.NoError(t, stream.Err())
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("opened %+v, expected %+v", actual, expected)
	}
}
