package releaserelay

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/internal/node/releaseseries"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

type keyperAnswer struct {
	delay    time.Duration
	releases []network.Release
}

// mockPeers has the keypers of answers, one registry node that runs server, and two silent ones.
type mockPeers struct {
	*networktest.Network
	releaseseries.Schedule
	answers   []keyperAnswer
	server    *Server
	callCount atomic.Int32
}

func newMockPeers(t *testing.T) *mockPeers {
	m := &mockPeers{Network: networktest.New(t, networktest.Options{EpochRounds: 5})}
	m.server = NewServer(m.getFetcher())
	return m
}

func (m *mockPeers) IsConnected(network.Identity) bool { return true }

func (m *mockPeers) GetEntry(round network.Round) (*network.ScheduleEntry, error) {
	return m.Network.GetEntry(round), nil
}

func (m *mockPeers) getFetcher() Fetcher {
	return Fetcher{m, m, &releaseseries.Series{Schedule: m, Domain: threshold.NewRoundDomain(m.Chain)}}
}

func (m *mockPeers) FetchEntry(_ context.Context, round network.Round) (*network.ScheduleEntry, error) {
	return m.GetEntry(round)
}

func (m *mockPeers) ListPeers(roles ...network.Role) []network.Identity {
	return map[network.Role][]network.Identity{
		network.RoleRegistry: {{'r', 0}, {'r', 1}, {'r', 2}},
		network.RoleKeyper:   {{'k', 0}, {'k', 1}, {'k', 2}, {'k', 3}},
	}[roles[0]]
}

func (m *mockPeers) Call(ctx context.Context, to network.Identity, _ transport.Kind, request []byte) ([]byte, error) {
	answer := keyperAnswer{delay: time.Hour}
	if to[0] == 'k' {
		m.callCount.Add(1)
		answer = m.answers[to[1]]
	} else if to[1] == 0 {
		return m.server.ServeCall(ctx, network.Identity{'g'}, request)
	}
	if !wakeup.Sleep(ctx, answer.delay) {
		return nil, ctx.Err()
	}
	return proto.Marshal(&peerpb.ReleaseBatch{Releases: convert.Map(answer.releases, convert.EncodeRelease)})
}

func TestRelayPassesSilentRegistryNodesAndFasterLiars(t *testing.T) {
	m := newMockPeers(t)
	// The rounds span a key change.
	expected := convert.Map([]network.Round{4, 5, 6}, m.ComputeRelease)
	forged := network.Release{Round: 6, Epoch: expected[2].Epoch, Key: expected[0].Key, Signature: expected[2].Signature}
	m.answers = []keyperAnswer{
		{time.Millisecond, []network.Release{expected[0], expected[1], forged}},
		{time.Millisecond, []network.Release{expected[0], expected[0]}},
		{time.Millisecond, expected[1:]},
		{300 * time.Millisecond, expected},
	}
	synctest.Test(t, func(t *testing.T) { require.Equal(t, expected, m.getFetcher().FetchFromRegistry(t.Context(), 4)) })
}

func TestGatewaysShareLookupsAndEachHasABudget(t *testing.T) {
	m := newMockPeers(t)
	m.answers = make([]keyperAnswer, askedKeyperCount)
	synctest.Test(t, func(t *testing.T) {
		requestReleases := func(gateway byte, first uint64) error {
			request, err := proto.Marshal(&peerpb.RoundRangeRequest{FirstRound: first, Count: BatchSize})
			require.NoError(t, err)
			_, err = m.server.ServeCall(t.Context(), network.Identity{gateway}, request)
			return err
		}
		for gateway := range byte(200) {
			require.NoError(t, requestReleases(gateway, 1))
		}
		require.EqualValues(t, askedKeyperCount, m.callCount.Load())
		for index := range uint64(lookupsPerSecond) {
			require.NoError(t, requestReleases(1, 2+index))
		}
		require.ErrorContains(t, requestReleases(1, 100), "per second")
		require.NoError(t, requestReleases(2, 100))
	})
}
