package scenario

import (
	"cmp"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCommittedScenariosLoad(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/*.toml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d scenarios: %v", len(paths), err)
	}
	for _, path := range paths {
		if _, err := LoadFile(path); err != nil {
			t.Error(err)
		}
	}
}

func TestLoadFileNamesTheCause(t *testing.T) {
	for expected, text := range map[string]string{
		"load 1: bids_per_second is 0":      "[[load]]",
		"limit 100000000":                   "[[load]]\nbids_per_second = 1e9",
		"max_size 20000":                    "[[load]]\nbids_per_second = 1\npayloads = [{max_size = 20000, weight = 1}]",
		`fault 1: action is "explode"`:      "[[fault]]\naction = 'explode'",
		`target "keyper" is not a role`:     "[[fault]]\naction = 'kill'\ntargets = ['keyper']",
		"sync_delay goes with":              "[[fault]]\naction = 'slow_disk'\ntargets = ['keyper:all']",
		"bytes_per_second or both go with":  "[[fault]]\naction = 'slow_link'\ntargets = ['gateway:all']",
		`load 1: market "a" is not one of`:  "[[load]]\nbids_per_second = 1\nmarket = 'a'",
		`target "a/gateway:0": market "a"`:  "[[fault]]\naction = 'kill'\ntargets = ['a/gateway:0']",
		"only a gateway belongs":            "[[fault]]\naction = 'kill'\ntargets = ['*/keyper:0']",
		`lists "a" twice`:                   "network.markets = ['a', 'a']",
		`cutoff_margins: market "a"`:        "network.cutoff_margins.a = '1s'",
		"clients.connections is 5":          "clients.connections = 5",
		"devnet_scale is 2":                 "devnet_scale = 2",
		"window 1: from 0s to 1m0s":         "[[window]]\nto = '1m'",
		"expect 1 needs a value":            "[[expect]]\nvalue = 'refused_count'",
		`line 2: unknown key "bids_per_se"`: "bids_per_se = 1",
	} {
		path := filepath.Join(t.TempDir(), "scenario.toml")
		if err := os.WriteFile(path, []byte("duration = '10s'\r\n"+text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadFile(path); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestPeakPlanIsUnevenAndAimsAtFutureRounds(t *testing.T) {
	scenario, err := LoadFile("../../../scenarios/peak.toml")
	if err != nil {
		t.Fatal(err)
	}
	plan := splitLoads(scenario, []string{"default"})[0].createPlan(time.Second, 0, 1)
	roundCounts, traderCounts := make([]int, 100), make([]int, scenario.Clients.Traders)
	for _, planned := range plan {
		if time.Duration(planned.roundOffset)*time.Second <= planned.sendOffset {
			t.Fatalf("bid %+v is sent after its trigger", planned)
		}
		roundCounts[planned.roundOffset]++
		traderCounts[planned.trader]++
	}
	if math.Abs(float64(len(plan))-300_000) > 3000 || roundCounts[30] < 3*roundCounts[31] || slices.Max(traderCounts) < len(plan)/10 {
		t.Fatalf("%d bids; %d in round 30, %d in round 31; busiest trader %d", len(plan), roundCounts[30], roundCounts[31], slices.Max(traderCounts))
	}
}

func TestMissingResultMeetsNoExpectation(t *testing.T) {
	report := &Report{}
	report.OpenMs = summarize([]Figure{1, 2, measureMillis(1, 0)})
	err := report.evaluate([]Expectation{
		{Value: "open_ms.p50", AtMost: new(2.0)},
		{Value: "open_ms.p50", AtMost: new(0.9), Times: "open_ms.p50"},
		{Value: "open_ms.max", AtMost: new(1e9)},
		{Value: "open_ms.max", AtLeast: new(0.0)},
	})
	if err != nil || !report.Expectations[0].Met || report.MissedCount != 3 {
		t.Fatalf("%+v, error %v", report.Expectations, err)
	}
	if err := report.evaluate([]Expectation{{Value: "open_ms.p98", AtMost: new(1.0)}}); err == nil {
		t.Fatal("an unknown figure was accepted")
	}
}

func FuzzLoadFile(f *testing.F) {
	for _, name := range []string{"smoke", "disk-loss", "clock-skew", "partitions", "smoke-markets"} {
		seed, err := os.ReadFile("../../../scenarios/" + name + ".toml")
		if err != nil {
			f.Fatal(err)
		}
		f.Add(seed)
	}
	path := filepath.Join(f.TempDir(), "scenario.toml")
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		scenario, err := LoadFile(path)
		if err != nil {
			return
		}
		for _, load := range scenario.Loads {
			if !(load.BidsPerSecond > 0) || load.From.Duration > load.To.Duration || load.To.Duration > scenario.Duration.Duration {
				t.Fatalf("accepted the load %+v in a scenario of %s", load, scenario.Duration)
			}
		}
	})
}

func TestSharesPartitionThePlan(t *testing.T) {
	scenario, err := LoadFile("../../../scenarios/smoke.toml")
	require.NoError(t, err)
	for _, scenario.Clients.OwnConnections = range []bool{false, true} {
		var union []plannedBid
		shareOfTrader := map[int32]int{}
		for shareIndex := range 3 {
			share := splitLoads(scenario, []string{"default"})[0].createPlan(time.Second, shareIndex, 3)
			require.NotEmpty(t, share)
			for _, planned := range share {
				if earlier, found := shareOfTrader[planned.trader]; found && scenario.Clients.OwnConnections {
					require.Equal(t, earlier, shareIndex)
				}
				shareOfTrader[planned.trader] = shareIndex
			}
			union = append(union, share...)
		}
		slices.SortFunc(union, func(first, second plannedBid) int { return cmp.Compare(first.sendOffset, second.sendOffset) })
		require.Equal(t, splitLoads(scenario, []string{"default"})[0].createPlan(time.Second, 0, 1), union)
	}
}

func TestSharesAreEvenAndServeFewMarkets(t *testing.T) {
	scenario := &Scenario{Clients: Clients{Traders: 10}, Network: Network{Markets: []string{"large", "small"}}}
	scenario.Duration.Duration = 10 * time.Second
	scenario.Loads = []Load{{Market: "large", BidsPerSecond: 3000}, {Market: "small", BidsPerSecond: 1000}}
	require.NoError(t, scenario.validate())
	for shareIndex, expectedMarket := range []string{"large", "large", "large", "small"} {
		for _, load := range splitLoads(scenario, scenario.Network.listMarkets()) {
			if share := load.createPlan(time.Second, shareIndex, 4); load.Market == expectedMarket {
				require.InDelta(t, 10_000, len(share), 400)
			} else {
				require.Empty(t, share)
			}
		}
	}
}

func TestDevnetScaleReducesLoadAndConnections(t *testing.T) {
	full, err := LoadFile("../../../scenarios/venue-traders.toml")
	require.NoError(t, err)
	full.DevnetScale = 0.01
	scaled := full.scaleToDevnet()
	plan := splitLoads(scaled, []string{"default"})[0].createPlan(100*time.Millisecond, 0, 1)
	traders, connections := map[int32]bool{}, map[int32]bool{}
	for _, planned := range plan {
		traders[planned.trader], connections[scaled.Clients.getConnectionIndex(planned.trader)] = true, true
	}
	require.InEpsilon(t, full.Loads[0].estimateBidCount()/100, len(plan), 0.05)
	require.Len(t, connections, full.Clients.Connections/100)
	require.Greater(t, len(traders), 4*len(connections))
}
