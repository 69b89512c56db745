package devnet

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The parameters of a new devnet whose options leave them zero.
const (
	DefaultKeyperCount   = 64
	DefaultRegistryCount = 5
	DefaultGatewayCount  = 5
	DefaultPeriod        = time.Second
	DefaultEpochDuration = time.Hour
)

// Options describes a devnet. A zero count or duration selects the default for a
// new devnet and the existing value for a resumed one. Any other value must
// match the resumed devnet.
type Options struct {
	Directory   string
	KeyperCount int
	// Threshold defaults to more than two thirds of KeyperCount.
	Threshold     int
	RegistryCount int
	// GatewayCount counts voting gateways only.
	GatewayCount          int
	NonVotingGatewayCount int
	Period                time.Duration
	EpochDuration         time.Duration
	// Markets names the markets beside the default one. Each has as many gateways as that.
	Markets []string
	// CutoffMargin, if set, replaces each market's margin in a new or resumed devnet.
	CutoffMargin *time.Duration
	// OpenerCount may differ from that of the resumed devnet.
	OpenerCount int
	// Age moves the genesis time of a new devnet into the past.
	Age time.Duration

	// Command precedes "ROLE run --config FILE" in each node's arguments. The
	// default is the running executable.
	Command []string
	// Configure, if set, edits a new node's configuration before it is written.
	Configure func(name string, role network.Role, config *node.Config)
	// OnExit, if set, is called when a node's process ends without Stop or Kill.
	OnExit func(node *Node, err error)
}

// applyDefaults returns the options of a new devnet, checked before any key is written.
func (o Options) applyDefaults() (Options, error) {
	o.KeyperCount = cmp.Or(o.KeyperCount, DefaultKeyperCount)
	o.Threshold = cmp.Or(o.Threshold, descriptor.GetDefaultThreshold(o.KeyperCount))
	o.RegistryCount = cmp.Or(o.RegistryCount, DefaultRegistryCount)
	o.GatewayCount = cmp.Or(o.GatewayCount, DefaultGatewayCount)
	o.Period = cmp.Or(o.Period, DefaultPeriod)
	o.EpochDuration = cmp.Or(o.EpochDuration, DefaultEpochDuration)
	for _, limit := range []struct {
		name                    string
		value, minimum, maximum int
	}{
		{"keypers", o.KeyperCount, 1, network.MaxKeypers},
		{"threshold", o.Threshold, o.KeyperCount/2 + 1, o.KeyperCount},
		{"registries", o.RegistryCount, 1, network.MaxRegistries},
		{"gateways", o.GatewayCount, 1, network.MaxGateways},
		{"non-voting-gateways", o.NonVotingGatewayCount, 0, network.MaxGateways - o.GatewayCount},
	} {
		if limit.value < limit.minimum || limit.value > limit.maximum {
			return o, fmt.Errorf("%s is %d, expected %d to %d", limit.name, limit.value, limit.minimum, limit.maximum)
		}
	}
	if err := o.checkMarkets(); err != nil {
		return o, err
	}
	if o.CutoffMargin != nil {
		if err := network.CheckCutoffMargin(*o.CutoffMargin); err != nil {
			return o, err
		}
	}
	return o, descriptor.CheckDurations(o.Period, o.EpochDuration)
}

func (o Options) checkMarkets() error {
	limit := min(network.MaxMarkets, network.MaxMarketGateways/(o.GatewayCount+o.NonVotingGatewayCount))
	if len(o.Markets) > limit {
		return fmt.Errorf("markets has %d names, limit %d", len(o.Markets), limit)
	}
	for index, name := range o.Markets {
		if err := network.CheckMarketName(name); err != nil {
			return err
		}
		if slices.ContainsFunc(o.Markets[:index], func(other string) bool { return strings.EqualFold(other, name) }) {
			return fmt.Errorf("markets lists %q twice", name)
		}
	}
	return nil
}

func formatNames(names []string) string {
	return strings.Join(slices.Sorted(slices.Values(names)), ",")
}

// checkResume names every option that contradicts an existing genesis.
func (o Options) checkResume(genesis *network.Genesis) error {
	roster, period := &genesis.Roster, genesis.GetPeriod()
	var nonVotingCount int
	for _, gateway := range roster.Gateways {
		if gateway.NonVoting {
			nonVotingCount++
		}
	}
	epochDuration := time.Duration(genesis.EpochRounds) * period
	if o.EpochDuration.Truncate(period) == epochDuration {
		o.EpochDuration = epochDuration
	}
	markets := convert.Map(roster.Markets, func(market network.Market) string { return market.Name })
	return errors.Join(
		checkConflict("markets", formatNames(o.Markets), cmp.Or(formatNames(markets), "no named market")),
		checkConflict("keypers", o.KeyperCount, len(roster.Keypers)),
		checkConflict("threshold", o.Threshold, roster.Threshold),
		checkConflict("registries", o.RegistryCount, len(roster.Registries)),
		checkConflict("gateways", o.GatewayCount, len(roster.Gateways)-nonVotingCount),
		checkConflict("non-voting-gateways", o.NonVotingGatewayCount, nonVotingCount),
		checkConflict("period", o.Period, period),
		checkConflict("epoch-duration", o.EpochDuration, epochDuration),
	)
}

func checkConflict[T comparable](name string, requested, existing T) error {
	if requested != *new(T) && requested != existing {
		return fmt.Errorf("%s is %v, but the devnet was created with %v; omit it or use a new directory", name, requested, existing)
	}
	return nil
}
