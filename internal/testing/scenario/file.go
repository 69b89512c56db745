// Package scenario runs load and faults against a network of real processes and
// records a history for package checker. docs/reference/scenarios.md describes the file.
//
// Load is open-loop: every bid has a send time that is fixed before the run,
// and its latency counts from that time.
package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxBidCount bounds the history, which is kept in memory.
const maxBidCount = 100_000_000

// Scenario is a scenario file. Times are offsets from the start of the load.
type Scenario struct {
	Duration node.Duration `toml:"duration"`
	Seed     uint64        `toml:"seed"`
	// DevnetScale, if set, multiplies the bid rates, traders and connections of a run that starts
	// its own devnet, so that it fits one machine. A running network gets the full load.
	DevnetScale float64       `toml:"devnet_scale"`
	Network     Network       `toml:"network"`
	Clients     Clients       `toml:"clients"`
	Loads       []Load        `toml:"load"`
	Faults      []Fault       `toml:"fault"`
	Windows     []Window      `toml:"window"`
	Expect      []Expectation `toml:"expect"`
}

// Network sizes the devnet. A zero value selects the default of `tuvalo devnet`.
type Network struct {
	Keypers           int           `toml:"keypers"`
	Threshold         int           `toml:"threshold"`
	Registries        int           `toml:"registries"`
	Gateways          int           `toml:"gateways"`
	NonVotingGateways int           `toml:"non_voting_gateways"`
	Openers           int           `toml:"openers"`
	Period            node.Duration `toml:"period"`
	EpochDuration     node.Duration `toml:"epoch_duration"`
	// CutoffMargin, if set, also applies to a running network, until the run ends.
	CutoffMargin *node.Duration `toml:"cutoff_margin"`
	// Markets lists the named markets of the run. A running network must have them.
	Markets []string `toml:"markets"`
	// CutoffMargins overrides CutoffMargin for single markets.
	CutoffMargins map[string]node.Duration `toml:"cutoff_margins"`
}

// Clients describes the traders and subscribers.
type Clients struct {
	Traders int `toml:"traders"`
	// Subscribers and StalledSubscribers each have their own connection to a gateway. The latter never read.
	Subscribers        int `toml:"subscribers"`
	StalledSubscribers int `toml:"stalled_subscribers"`
	// SealAhead is how long before its send time a bid is sealed.
	SealAhead node.Duration `toml:"seal_ahead"`
	// FollowUpsPerSecond bids of each outcome are resubmitted and looked up at single
	// gateways. If it is positive, opened rounds are also opened again during the load.
	FollowUpsPerSecond float64 `toml:"follow_ups_per_second"`
	// OwnConnections gives each trader a connection, and each bid a request, of its own.
	OwnConnections bool `toml:"own_connections"`
	// Connections, if set, makes the traders of OwnConnections share that many.
	Connections int `toml:"connections"`
	// LeadTime is the least time from a bid's send time to the cutoff of its round.
	LeadTime node.Duration `toml:"lead_time"`
	// ReuseEncapsulation makes a trader use one encapsulation per round.
	ReuseEncapsulation bool `toml:"reuse_encapsulation"`
}

// Interval is a part of the run. A zero To is the end of the run.
type Interval struct {
	From node.Duration `toml:"from"`
	To   node.Duration `toml:"to"`
}

// Load is one stream of bids with Poisson arrivals.
type Load struct {
	Interval
	Market        string    `toml:"market"`
	BidsPerSecond float64   `toml:"bids_per_second"`
	Payloads      []Payload `toml:"payloads"`
	// Each bid is for the next round whose trigger is a multiple of RoundInterval
	// from the start, or for one up to Spread later, nearer ones more often.
	RoundInterval node.Duration `toml:"round_interval"`
	Spread        node.Duration `toml:"spread"`
	// LastTrigger, if positive, is the latest trigger that a bid is for, counted from the start. A bid that
	// misses its cutoff is then late, and not for a later round that may be beyond the schedule.
	LastTrigger node.Duration `toml:"last_trigger"`
}

// Payload is a class of payload sizes, uniform between MaxSize / 2 and MaxSize.
type Payload struct {
	MaxSize int     `toml:"max_size"`
	Weight  float64 `toml:"weight"`
}

// defaultPayloads gives 90% of the bids at most 256 bytes.
var defaultPayloads = []Payload{{64, 70}, {256, 20}, {1024, 8}, {4096, 1.5}, {bid.MaxPayloadSize, 0.5}}

// Window names an interval whose figures are reported separately.
type Window struct {
	Interval
	Name string `toml:"name"`
}

// Expectation bounds one reported figure.
type Expectation struct {
	Value   string   `toml:"value"`
	AtMost  *float64 `toml:"at_most"`
	AtLeast *float64 `toml:"at_least"`
	// The bound is multiplied by the figure Times and increased by the figure Plus, if they are set.
	Times string `toml:"times"`
	Plus  string `toml:"plus"`
}

// LoadFile reads and validates a scenario file.
func LoadFile(path string) (*Scenario, error) {
	scenario := &Scenario{Clients: Clients{Traders: 10_000, Subscribers: 10, SealAhead: node.Duration{Duration: time.Second}}}
	err := node.LoadTOML(path, scenario)
	if err == nil {
		err = scenario.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("scenario file %s: %w", path, err)
	}
	return scenario, nil
}

// validate also fills in the defaults that depend on other values.
func (s *Scenario) validate() error {
	switch {
	case s.Duration.Duration <= 0:
		return errors.New(`duration is missing, for example duration = "60s"`)
	case s.Clients.Traders < 1 || s.Clients.Traders > 1_000_000:
		return fmt.Errorf("clients.traders is %d, expected 1 to 1000000", s.Clients.Traders)
	case s.Clients.Subscribers < 0 || s.Clients.StalledSubscribers < 0:
		return errors.New("a subscriber count is negative")
	case s.Clients.Connections < 0 || (s.Clients.Connections > 0 && !s.Clients.OwnConnections):
		return fmt.Errorf("clients.connections is %d, expected a positive number together with own_connections", s.Clients.Connections)
	case !(s.DevnetScale >= 0 && s.DevnetScale <= 1):
		return fmt.Errorf("devnet_scale is %g, expected 0 to 1", s.DevnetScale)
	case !(s.Clients.FollowUpsPerSecond >= 0):
		return fmt.Errorf("clients.follow_ups_per_second is %g, expected 0 or more", s.Clients.FollowUpsPerSecond)
	}
	if err := s.Network.validate(); err != nil {
		return err
	}
	var bidCount float64
	for index := range s.Loads {
		load := &s.Loads[index]
		load.Market = cmp.Or(load.Market, network.DefaultMarketName)
		if err := cmp.Or(load.validate(s.Duration), s.Network.checkMarket(load.Market)); err != nil {
			return fmt.Errorf("load %d: %w", index+1, err)
		}
		bidCount += load.estimateBidCount()
	}
	if bidCount > maxBidCount {
		return fmt.Errorf("the loads send %.0f bids, limit %d", bidCount, maxBidCount)
	}
	for index := range s.Faults {
		if err := s.Faults[index].validate(s.Duration.Duration, &s.Network); err != nil {
			return fmt.Errorf("fault %d: %w", index+1, err)
		}
	}
	for index := range s.Windows {
		window := &s.Windows[index]
		if err := window.validate(s.Duration); err != nil {
			return fmt.Errorf("window %d: %w", index+1, err)
		}
		if window.Name == "" {
			return fmt.Errorf("window %d has no name", index+1)
		}
	}
	for index, expectation := range s.Expect {
		if expectation.Value == "" || (expectation.AtMost == nil) == (expectation.AtLeast == nil) {
			return fmt.Errorf("expect %d needs a value and exactly one of at_most and at_least", index+1)
		}
	}
	return nil
}

// scaleToDevnet returns a copy with DevnetScale applied.
func (s *Scenario) scaleToDevnet() *Scenario {
	scaled, scale := *s, cmp.Or(s.DevnetScale, 1)
	scaled.Clients.Traders = int(math.Ceil(float64(s.Clients.Traders) * scale))
	scaled.Clients.Connections = int(math.Ceil(float64(s.Clients.Connections) * scale))
	scaled.Loads = slices.Clone(s.Loads)
	for index := range scaled.Loads {
		scaled.Loads[index].BidsPerSecond *= scale
	}
	return &scaled
}

// getConnectionIndex returns the connection that trader uses with OwnConnections.
func (c *Clients) getConnectionIndex(trader int32) int32 {
	return trader % int32(cmp.Or(c.Connections, c.Traders))
}

// listMarkets returns the display names of all markets, the default one first.
func (n *Network) listMarkets() []string {
	return append([]string{network.DefaultMarketName}, n.Markets...)
}

func (n *Network) checkMarket(name string) error {
	if !slices.Contains(n.listMarkets(), name) {
		return fmt.Errorf("market %q is not one of %q; list it in network.markets", name, n.listMarkets())
	}
	return nil
}

func (n *Network) validate() error {
	for index, name := range n.Markets {
		if err := network.CheckMarketName(name); err != nil {
			return fmt.Errorf("network.markets: %w", err)
		} else if slices.Contains(n.Markets[:index], name) {
			return fmt.Errorf("network.markets lists %q twice", name)
		}
	}
	for name, margin := range n.CutoffMargins {
		if err := cmp.Or(n.checkMarket(name), network.CheckCutoffMargin(margin.Duration)); err != nil {
			return fmt.Errorf("network.cutoff_margins: %w", err)
		}
	}
	if n.CutoffMargin != nil {
		return network.CheckCutoffMargin(n.CutoffMargin.Duration)
	}
	return nil
}

func (i *Interval) validate(duration node.Duration) error {
	i.To = cmp.Or(i.To, duration)
	if i.From.Duration >= i.To.Duration || i.To.Duration > duration.Duration {
		return fmt.Errorf("from %s to %s is not an interval within the duration %s", i.From, i.To, duration)
	}
	return nil
}

func (l *Load) validate(duration node.Duration) error {
	if !(l.BidsPerSecond > 0) {
		return fmt.Errorf("bids_per_second is %g, expected a positive number", l.BidsPerSecond)
	}
	if len(l.Payloads) == 0 {
		l.Payloads = defaultPayloads
	}
	for _, payload := range l.Payloads {
		if payload.MaxSize < 0 || payload.MaxSize > bid.MaxPayloadSize || !(payload.Weight > 0) {
			return fmt.Errorf("payload has max_size %d and weight %g, expected 0 to %d and a positive weight", payload.MaxSize, payload.Weight, bid.MaxPayloadSize)
		}
	}
	return l.Interval.validate(duration)
}
