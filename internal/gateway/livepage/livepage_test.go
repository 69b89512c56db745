package livepage

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/releasedriver"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// testGateway is at round 6 of a schedule that starts at round 3.
type testGateway struct {
	*networktest.Network
	mux        *http.ServeMux
	entries    []*network.ScheduleEntry
	auctions   *auction.State
	buildCount int

	isRegistryDown bool
}

func newTestGateway(t *testing.T) *testGateway {
	g := &testGateway{Network: networktest.New(t, networktest.Options{}), mux: http.NewServeMux(), auctions: &auction.State{}}
	g.entries = []*network.ScheduleEntry{g.Assign(0, 3, 10, 1), g.Assign(1, 11, 12, 1), g.Assign(2, 13, 22, 3)}
	explain := func() string { return "" }
	Register(g.mux, Config{Auctions: g, HasLockRelease: func(lock network.Round) bool { return lock <= 1 }, Schedule: g, Releases: g, History: testHistory{gateway: g}, IsConnected: g.isConnected, ExplainRefusals: explain, GetStatus: func() *tuvalov1.NodeStatus {
		g.buildCount++
		return &tuvalov1.NodeStatus{TriggeredRound: 6, ReleasedRound: 5, FirstScheduledRound: 3, LastScheduledRound: 22}
	}})
	return g
}

func (g *testGateway) GetChain() *network.Chain { return g.Chain }

func (g *testGateway) isConnected(identity network.Identity) bool {
	registry := g.Chain.GetLatestRoster().GetMembers(network.RoleRegistry)
	return !g.isRegistryDown || !slices.ContainsFunc(registry, func(member network.Member) bool { return member.Identity == identity })
}

func (g *testGateway) probeRegistry() error {
	if g.isRegistryDown {
		return context.DeadlineExceeded
	}
	return nil
}

func (g *testGateway) SyncSchedule(context.Context) error { return g.probeRegistry() }

func (g *testGateway) GetEntry(round network.Round) (*network.ScheduleEntry, error) {
	for _, entry := range g.entries {
		if entry.Assignment.Contains(round) {
			return entry, nil
		}
	}
	return nil, registrysync.ErrBeyondSchedule
}

func (g *testGateway) FetchEntry(_ context.Context, round network.Round) (*network.ScheduleEntry, error) {
	return g.GetEntry(round)
}

// GetReports has keyper i take part up to round 6 - i.
func (g *testGateway) GetReports(int) (reports []releasedriver.Report) {
	for round := network.Round(1); round <= 6; round++ {
		report := releasedriver.Report{Round: round, Released: round < 6, Latency: 1500 * time.Microsecond, Arrivals: map[network.Identity]releasedriver.Arrival{}}
		for _, keyper := range g.Keypers[:min(7-round, 4)] {
			report.Arrivals[keyper.Member.Identity] = releasedriver.ArrivalKeyShare
		}
		reports = append(reports, report)
	}
	return reports
}

// WaitRelease lacks round 4, as after damage to the round log.
func (g *testGateway) WaitRelease(ctx context.Context, round network.Round) (network.Release, error) {
	if round == 4 {
		<-ctx.Done()
		return network.Release{}, ctx.Err()
	}
	return network.Release{Key: network.G2{byte(round)}}, nil
}

func (g *testGateway) sendRequest(path string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	g.mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
	return recorder
}

func TestSnapshot(t *testing.T) {
	var state snapshot
	if err := json.Unmarshal(newTestGateway(t).sendRequest("/live/state.json").Body.Bytes(), &state); err != nil {
		t.Fatal(err)
	}
	if expected := []keyperState{{"keyper-0", 4, true}, {"keyper-1", 3, true}, {"keyper-2", 2, false}, {"keyper-3", 1, false}}; !slices.Equal(state.Keypers, expected) {
		t.Errorf("keypers are %v, expected %v", state.Keypers, expected)
	}
	if expected := []epochSpan{{1, 12}, {3, 22}}; !slices.Equal(state.Epochs, expected) {
		t.Errorf("epochs are %v, expected %v", state.Epochs, expected)
	}
	if rounds := state.Rounds; len(rounds) != 4 || *rounds[0].LatencyMillis != 1.5 || rounds[0].Key[0] != 3 || rounds[1].Key[0] != 0 || rounds[3].LatencyMillis != nil {
		t.Errorf("rounds are %+v, expected 3 to 6 with no key for round 4 and no latency for round 6", rounds)
	}
}

func TestViewersShareSnapshots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newTestGateway(t)
		for expected := 1; expected <= 3; expected++ {
			var viewers sync.WaitGroup
			for range 1000 {
				viewers.Go(func() { g.sendRequest("/live/state.json") })
			}
			viewers.Wait()
			if g.buildCount != expected {
				t.Fatalf("%d snapshots were built, expected %d", g.buildCount, expected)
			}
			time.Sleep(snapshotLifetime)
		}
	})
}

func TestResourcesHaveTypeAndPolicy(t *testing.T) {
	g := newTestGateway(t)
	for path, expectedType := range map[string]string{"/": "text/html", "/live/page.js": "javascript", "/live/page.css": "text/css", "/live/icon.svg": "image/svg+xml"} {
		answer := g.sendRequest(path)
		if header := answer.Header(); answer.Code != http.StatusOK || !strings.Contains(header.Get("Content-Type"), expectedType) ||
			!strings.HasPrefix(header.Get("Content-Security-Policy"), "default-src 'none'") {
			t.Errorf("GET %s: status %d with headers %v, expected %s under a security policy", path, answer.Code, header, expectedType)
		}
	}
	if code := g.sendRequest("/other").Code; code != http.StatusNotFound {
		t.Errorf("GET /other: status %d, expected 404", code)
	}
}
