// Package descriptor reads and writes the public description of one node, which
// is all that its operator shares, and assembles descriptors into a genesis.
//
// The genesis depends only on the set of descriptors, not on their order, so
// every operator can assemble it again and compare the network ID.
package descriptor

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// FormatVersion is the version of the descriptor files that this package writes.
const FormatVersion = 1

// Descriptor is a roster member with its role.
type Descriptor struct {
	FormatVersion int          `json:"format_version"`
	Role          network.Role `json:"role"`
	network.Member
	// Market is the name of a gateway's market, or empty for the default market.
	Market string `json:"market,omitempty"`
}

// New completes member with the public halves of keys.
func New(role network.Role, member network.Member, keys *keystore.Keys) (Descriptor, error) {
	member.Identity = network.GetIdentity(keys.Identity)
	if role == network.RoleKeyper {
		member.EncryptionKey = dkg.DeriveEncryptionKey(keys.DecryptionSeed)
	}
	descriptor := Descriptor{FormatVersion: FormatVersion, Role: role, Member: member}
	return descriptor, descriptor.validate()
}

// Load reads and validates a descriptor file.
func Load(path string) (Descriptor, error) {
	var descriptor Descriptor
	data, err := os.ReadFile(path)
	if err != nil {
		return descriptor, fmt.Errorf("read descriptor: %w", err)
	}
	if err = network.DecodeJSON(data, &descriptor); err == nil {
		err = descriptor.validate()
	}
	if err != nil {
		return descriptor, fmt.Errorf("descriptor %s: %w", path, err)
	}
	return descriptor, nil
}

func (d *Descriptor) validate() error {
	if d.FormatVersion != FormatVersion {
		return fmt.Errorf("format_version is %d, expected %d", d.FormatVersion, FormatVersion)
	}
	if !slices.Contains(network.Roles, d.Role) {
		return fmt.Errorf("role is %q, expected one of %q", d.Role, network.Roles)
	}
	if err := cmp.Or(d.Validate(d.Role), d.checkMarket()); err != nil {
		return err
	}
	if _, err := checkDialable(d.Member); err != nil || d.Role != network.RoleKeyper {
		return err
	}
	if _, err := curve.ParseG1(d.EncryptionKey); err != nil {
		return fmt.Errorf("encryption_key: %w", err)
	}
	return nil
}

func (d *Descriptor) checkMarket() error {
	switch {
	case d.Market == "":
		return nil
	case d.Role != network.RoleGateway:
		return fmt.Errorf("%q is a %s, but only a gateway can belong to market %.80q", d.Name, d.Role, d.Market)
	}
	return network.CheckMarketName(d.Market)
}

// AssignMarket puts the gateways that descriptors describe into the named market.
func AssignMarket(descriptors []Descriptor, market string) error {
	for index := range descriptors {
		d := &descriptors[index]
		if d.Market != "" && d.Market != market {
			return fmt.Errorf("the descriptor of %q names market %q, expected %.80q", d.Name, d.Market, market)
		}
		d.Market = market
		if err := d.checkMarket(); err != nil {
			return err
		}
	}
	return nil
}

// addTo appends the member to the list of its role or its market, which it creates if necessary.
func (d *Descriptor) addTo(roster *network.Roster) {
	list := map[network.Role]*[]network.Member{network.RoleRegistry: &roster.Registries, network.RoleKeyper: &roster.Keypers, network.RoleGateway: &roster.Gateways}[d.Role]
	if d.Market != "" {
		index := slices.IndexFunc(roster.Markets, func(market network.Market) bool { return market.Name == d.Market })
		if index < 0 {
			index = len(roster.Markets)
			roster.Markets = append(roster.Markets, network.Market{Name: d.Market, CreatedVersion: roster.Version})
		}
		list = &roster.Markets[index].Gateways
	}
	*list = append(slices.Clip(*list), d.Member)
}

// GetDefaultThreshold returns more than two thirds of keyperCount: 43 of 64.
func GetDefaultThreshold(keyperCount int) int { return 2*keyperCount/3 + 1 }

// Parameters are the parts of a genesis that no descriptor supplies.
type Parameters struct {
	Time          time.Time
	Period        time.Duration
	EpochDuration time.Duration
	Exchange      network.Identity
	// Threshold 0 selects GetDefaultThreshold.
	Threshold int
}

// CheckDurations checks that the period and the epoch duration can be represented.
func CheckDurations(period, epochDuration time.Duration) error {
	if period < network.MinPeriod || period > network.MaxPeriod || period%time.Millisecond != 0 {
		return fmt.Errorf("period is %s, expected whole milliseconds from %s to %s", period, network.MinPeriod, network.MaxPeriod)
	}
	if epochDuration < period {
		return fmt.Errorf("epoch duration %s is shorter than the period %s", epochDuration, period)
	}
	return nil
}

// AssembleGenesis returns the validated genesis whose members are ordered by name.
func AssembleGenesis(parameters Parameters, descriptors []Descriptor) (*network.Genesis, error) {
	if err := CheckDurations(parameters.Period, parameters.EpochDuration); err != nil {
		return nil, err
	}
	if len(descriptors) == 0 {
		return nil, errors.New("no descriptors")
	}
	genesis := &network.Genesis{
		FormatVersion: network.GenesisFormatVersion,
		Time:          parameters.Time.UTC(),
		PeriodMillis:  uint64(parameters.Period.Milliseconds()),
		EpochRounds:   uint64(parameters.EpochDuration / parameters.Period),
		Exchange:      parameters.Exchange,
	}
	for _, descriptor := range slices.SortedFunc(slices.Values(descriptors), func(a, b Descriptor) int { return cmp.Compare(a.Name, b.Name) }) {
		descriptor.addTo(&genesis.Roster)
	}
	genesis.Roster.Threshold = cmp.Or(parameters.Threshold, GetDefaultThreshold(len(genesis.Roster.Keypers)))
	if err := genesis.Validate(); err != nil {
		return nil, err
	}
	return genesis, CheckAddresses(&network.Roster{}, &genesis.Roster)
}
