package network_test

import (
	"encoding/json"
	"math"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func requireError(t *testing.T, err error, cause string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), cause) {
		t.Errorf("error %v, expected %q", err, cause)
	}
}

func encodeJSON(t testing.TB, value any) []byte {
	t.Helper()
	data, err := json.MarshalIndent(value, "", " ")
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestExtremeRoundsAndTimesDoNotWrap(t *testing.T) {
	genesis := networktest.New(t, networktest.Options{}).Genesis
	last := genesis.GetMaxRound()
	if lastTime := genesis.GetTriggerTime(last); lastTime.Format(time.RFC3339) != "2200-12-31T23:59:59Z" || genesis.CheckRound(last) != nil || genesis.CheckRound(1) != nil {
		t.Errorf("last round %d is due at %s", last, lastTime)
	}
	for round, clamped := range map[network.Round]network.Round{0: 1, last + 1: last, 1 << 63: last, math.MaxUint64: last} {
		requireError(t, genesis.CheckRound(round), "outside the valid range")
		if !genesis.GetTriggerTime(round).Equal(genesis.GetTriggerTime(clamped)) {
			t.Errorf("round %d is due at %s", round, genesis.GetTriggerTime(round))
		}
	}
	for instant, due := range map[time.Time]network.Round{
		{}: 0, genesis.Time.Add(-1): 0, time.Unix(-1<<62, 0): 0,
		genesis.GetTriggerTime(last).Add(1): last, time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC): last, time.Unix(1<<62, 0): last, time.UnixMilli(math.MaxInt64): last,
	} {
		_, err := genesis.FindRoundAt(instant)
		requireError(t, err, "outside the network's range")
		if actual := genesis.GetDueRound(instant); actual != due {
			t.Errorf("round %d is due at %s, expected %d", actual, instant, due)
		}
	}
}

func FuzzRoundArithmetic(f *testing.F) {
	valid := *networktest.New(f, networktest.Options{EpochRounds: 1}).Genesis
	f.Add(int64(1), uint64(10), uint64(0))
	f.Add(int64(1767225600123), uint64(1000), uint64(math.MaxUint64))
	f.Add(int64(7289654399999), uint64(86400000), uint64(1<<63))
	f.Fuzz(func(t *testing.T, genesisMillis int64, periodMillis, value uint64) {
		genesis := valid
		genesis.Time, genesis.PeriodMillis = time.UnixMilli(genesisMillis), periodMillis
		if genesis.Validate() != nil {
			return
		}
		round := network.Round(value)%genesis.GetMaxRound() + 1
		trigger := genesis.GetTriggerTime(round)
		found, err := genesis.FindRoundAt(trigger)
		if err != nil || found != round || genesis.GetDueRound(trigger) != round || genesis.GetDueRound(trigger.Add(-1)) != round-1 {
			t.Fatalf("round %d at %s: found round %d, error %v", round, trigger, found, err)
		}
		if next, err := genesis.FindRoundAt(trigger.Add(1)); (err == nil) != (round < genesis.GetMaxRound()) || (err == nil && next != round+1) {
			t.Fatalf("just after round %d: found round %d, error %v", round, next, err)
		}
	})
}

func TestGenesisIDIgnoresFormatting(t *testing.T) {
	n := networktest.New(t, networktest.Options{})
	text := regexp.MustCompile(`[0-9a-f]{64,}`).ReplaceAllStringFunc(string(encodeJSON(t, n.Genesis)), strings.ToUpper)
	text = "\ufeff" + strings.NewReplacer("\n", "\r\n\r\n", "T00:00:00Z", "T02:00:00+02:00").Replace(text)
	if genesis, err := network.ParseGenesis([]byte(text)); err != nil || genesis.ComputeID() != n.Chain.ID {
		t.Errorf("the reformatted genesis has another ID (error %v)", err)
	}
	for cause, changed := range map[string]string{
		"unexpected data": text + "{}", "unknown field": strings.Replace(text, "period_ms", "period", 1), "EOF": text[:100],
		"hexadecimal digits": strings.Replace(text, `"exchange": "`, `"exchange": "00`, 1),
	} {
		_, err := network.ParseGenesis([]byte(changed))
		requireError(t, err, cause)
	}
}

func TestGenesisIDCoversEveryField(t *testing.T) {
	n := networktest.New(t, networktest.Options{})
	for i, edit := range []func(*network.Genesis, *network.Member){
		func(g *network.Genesis, _ *network.Member) { g.Time = g.Time.Add(time.Millisecond) },
		func(g *network.Genesis, _ *network.Member) { g.PeriodMillis++ },
		func(g *network.Genesis, _ *network.Member) { g.EpochRounds++ },
		func(g *network.Genesis, _ *network.Member) { g.Exchange[0]++ },
		func(g *network.Genesis, _ *network.Member) { g.Roster.Threshold++ },
		func(g *network.Genesis, _ *network.Member) { g.Roster.Keypers[0].EncryptionKey[47]++ },
		func(g *network.Genesis, _ *network.Member) {
			g.Roster.Registries, g.Roster.Gateways = g.Roster.Gateways, g.Roster.Registries
		},
		func(_ *network.Genesis, m *network.Member) { m.Name += "a" },
		func(_ *network.Genesis, m *network.Member) { m.Identity[0]++ },
		func(_ *network.Genesis, m *network.Member) { m.PeerAddress = "localhost:1" },
		func(_ *network.Genesis, m *network.Member) { m.URL += "/" },
		func(_ *network.Genesis, m *network.Member) { m.NonVoting = true },
	} {
		genesis, _ := network.ParseGenesis(encodeJSON(t, n.Genesis))
		if edit(genesis, &genesis.Roster.Gateways[0]); genesis.ComputeID() == n.Chain.ID {
			t.Errorf("edit %d does not change the network ID", i)
		}
	}
}

func TestInvalidGenesisIsRefused(t *testing.T) {
	n := networktest.New(t, networktest.Options{})
	for cause, edit := range map[string]func(*network.Genesis){
		"format_version":             func(g *network.Genesis) { g.FormatVersion = 2 },
		"outside the years":          func(g *network.Genesis) { g.Time = time.Time{} },
		"whole millisecond":          func(g *network.Genesis) { g.Time = g.Time.Add(1) },
		"period_ms is 0":             func(g *network.Genesis) { g.PeriodMillis = 0 },
		"epoch_rounds is 1844":       func(g *network.Genesis) { g.EpochRounds = math.MaxUint64 },
		"exchange identity":          func(g *network.Genesis) { g.Exchange = network.Identity{} },
		"version 1":                  func(g *network.Genesis) { g.Roster.Version = 1 },
		"threshold is 2":             func(g *network.Genesis) { g.Roster.Threshold = 2 },
		"threshold is 5":             func(g *network.Genesis) { g.Roster.Threshold = 5 },
		"0 registry nodes":           func(g *network.Genesis) { g.Roster.Registries = nil },
		`also used by "registry-0"`:  func(g *network.Genesis) { g.Roster.Keypers[0].Identity = g.Roster.Registries[0].Identity },
		`also used by "keyper-0"`:    func(g *network.Genesis) { g.Roster.Keypers[1].EncryptionKey = g.Roster.Keypers[0].EncryptionKey },
		"name must match":            func(g *network.Genesis) { g.Roster.Keypers[0].Name = "../a" },
		"encryption_key is required": func(g *network.Genesis) { g.Roster.Keypers[0].EncryptionKey = network.G1{} },
		"only for gateways":          func(g *network.Genesis) { g.Roster.Registries[0].NonVoting = true },
		"no voting gateway": func(g *network.Genesis) {
			g.Roster.Gateways = g.Roster.Gateways[:1]
			g.Roster.Gateways[0].NonVoting = true
		},
		"missing port":         func(g *network.Genesis) { g.Roster.Keypers[0].PeerAddress = "localhost" },
		`peer_address ":7000"`: func(g *network.Genesis) { g.Roster.Keypers[0].PeerAddress = ":7000" },
		`"localhost:70000"`:    func(g *network.Genesis) { g.Roster.Keypers[0].PeerAddress = "localhost:70000" },
		"only on loopback":     func(g *network.Genesis) { g.Roster.Keypers[0].URL = "http://keyper.example" },
		"must start with":      func(g *network.Genesis) { g.Roster.Keypers[0].URL = "localhost:80" },
		"query":                func(g *network.Genesis) { g.Roster.Keypers[0].URL = "https://keyper.example/?a" },
		"limit 512":            func(g *network.Genesis) { g.Roster.Keypers[0].URL = "https://" + strings.Repeat("a", 600) },
	} {
		genesis, _ := network.ParseGenesis(encodeJSON(t, n.Genesis))
		edit(genesis)
		requireError(t, genesis.Validate(), cause)
	}
}

func FuzzParseGenesis(f *testing.F) {
	f.Add(encodeJSON(f, networktest.New(f, networktest.Options{Keypers: 1, Registries: 1, Gateways: 1}).Genesis))
	f.Fuzz(func(t *testing.T, data []byte) {
		if genesis, err := network.ParseGenesis(data); err == nil {
			if again, err := network.ParseGenesis(encodeJSON(t, genesis)); err != nil || again.ComputeID() != genesis.ComputeID() {
				t.Fatalf("the genesis changes when it is written and read (error %v)", err)
			}
		}
	})
}
