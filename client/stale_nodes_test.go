package client_test

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func isSentTo(request *http.Request, members []network.Member) bool {
	return slices.ContainsFunc(members, func(member network.Member) bool { return member.URL == "http://"+request.Host })
}

// createMarket adds the market "closing". The nodes for which isStale holds do not know it, and cannot reach the registry.
func (m *mockNetwork) createMarket(t *testing.T, isStale func(*http.Request) bool) {
	m.client.Close()
	gateway := m.NewNode(network.RoleGateway, 9)
	gateway.Member.URL = m.startNode(t, gateway.Member.Identity, 0)
	m.CreateMarket("closing", gateway)
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path != tuvalov1connect.ScheduleServiceGetRosterChangesProcedure {
			return false
		}
		connect.NewUnaryHandlerSimple(request.URL.Path,
			func(_ context.Context, message *tuvalov1.GetRosterChangesRequest) (*tuvalov1.GetRosterChangesResponse, error) {
				if !isStale(request) {
					changes := m.Chain.GetChangesAfter(message.GetAfterVersion())
					return &tuvalov1.GetRosterChangesResponse{Changes: convert.Map(changes, convert.EncodeRosterChange)}, nil
				} else if message.GetRequireCurrent() {
					return nil, connect.NewError(connect.CodeUnavailable, nil)
				}
				return &tuvalov1.GetRosterChangesResponse{}, nil
			}).ServeHTTP(writer, request)
		return true
	}))
}

func TestStaleGatewaysCannotDenyAMarket(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, nil, 0)
	m.createMarket(t, func(request *http.Request) bool { return isSentTo(request, m.Genesis.Roster.Gateways) })
	connection, err := client.Connect(devnettest.NewContext(t), m.Genesis, client.Options{Market: "closing"})
	require.NoError(t, err)
	connection.Close()
	_, err = client.Connect(devnettest.NewContext(t), m.Genesis, client.Options{Market: "other"})
	require.ErrorIs(t, err, network.ErrUnknownMarket)
}

func TestUnconfirmedRosterDeniesNoMarket(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, nil, 0)
	m.createMarket(t, func(*http.Request) bool { return true })
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := client.Connect(ctx, m.Genesis, client.Options{Market: "closing"})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.NotErrorIs(t, err, network.ErrUnknownMarket)
}

// A node of an earlier version refuses a round by its own copy of the schedule.
func TestStaleGatewaysCannotDenyAScheduledRound(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, nil, 0)
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		isRefused := path.Base(request.URL.Path) == "GetAssignment" && isSentTo(request, m.Genesis.Roster.Gateways)
		if isRefused {
			answerCode(connect.CodeOutOfRange)(writer, request)
		}
		return isRefused
	}))
	_, err := m.client.GetScheduleEntry(devnettest.NewContext(t), mockLastRound)
	require.NoError(t, err)
	_, err = m.client.GetScheduleEntry(devnettest.NewContext(t), mockLastRound+1)
	require.ErrorIs(t, err, client.ErrUnscheduled)
}

func TestRosterFileReplacesTheFoundersURLs(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, nil, 0)
	m.createMarket(t, nil)
	roster := &m.Genesis.Roster
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		isGone := isSentTo(request, slices.Concat(roster.Gateways, roster.Registries, roster.Keypers))
		if isGone {
			http.NotFound(writer, request)
		}
		return isGone
	}))
	directory := t.TempDir()
	for name, value := range map[string]any{"network.json": m.Genesis, "rosters.json": descriptor.NewRosterHistory(m.Chain)} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), check(json.Marshal(value)), 0o600))
	}
	command := devnettest.NewCommand(devnettest.NewContext(t),
		"round", "get", "2", "--market", "closing", "--network", "network.json", "--rosters", "rosters.json", "--timeout", "1m")
	command.Dir = directory
	_, err := devnettest.RunCommand(command, "")
	require.NoError(t, err)
}
