package network

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
)

// Limits of a roster's named markets. Each market also has at most MaxGateways gateways.
const (
	MaxMarkets = 64
	// MaxMarketGateways bounds the gateways of all named markets together, because each one is a peer of every keyper.
	MaxMarketGateways = 512
)

// DefaultMarketName stands for the default market wherever a name is displayed or selected.
const DefaultMarketName = "default"

// A name is shorter than a market ID in hex, so one string can select a market by either.
var marketNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,31}$`)

// Market is an independent group of gateways, with its own bids, traders, credentials and anchors.
// All markets share the keypers, the registry and each round's key.
type Market struct {
	// Name is empty for the default market, whose gateways are Roster.Gateways.
	Name string `json:"name"`
	// CreatedVersion is the first roster version that lists the market. It gives a reused name a new ID.
	CreatedVersion uint64   `json:"created_version"`
	Gateways       []Member `json:"gateways"`
	// Retiring stops admission. Only a retiring market can be removed from the roster.
	Retiring bool `json:"retiring,omitzero"`
}

// ComputeID returns the market ID, which binds bids, receipts, bid sets, anchors and credentials.
// That of the default market is the network ID.
func (m *Market) ComputeID(networkID Hash) Hash {
	if m.Name == "" {
		return networkID
	}
	return digest.New("tuvalo/market/v1").AddFixed(networkID[:]).AddVariable([]byte(m.Name)).AddUint64(m.CreatedVersion).Sum()
}

// GetDisplayName returns Name, or DefaultMarketName for the default market.
func (m *Market) GetDisplayName() string { return cmp.Or(m.Name, DefaultMarketName) }

// CheckMarketName refuses a name that a new market cannot have.
func CheckMarketName(name string) error {
	if strings.EqualFold(name, DefaultMarketName) {
		return fmt.Errorf("market name %q is reserved for the default market", name)
	}
	if !marketNamePattern.MatchString(name) {
		return fmt.Errorf("market name %.80q must match %s", name, marketNamePattern)
	}
	return nil
}

// ListMarkets returns the default market, followed by the named ones.
func (r *Roster) ListMarkets() []Market {
	return append([]Market{{Gateways: r.Gateways}}, r.Markets...)
}

// FindMarket returns the market that has name. The default market has the empty name.
func (r *Roster) FindMarket(name string) (market Market, found bool) {
	if name == "" {
		return Market{Gateways: r.Gateways}, true
	}
	index := slices.IndexFunc(r.Markets, func(market Market) bool { return market.Name == name })
	if index < 0 {
		return Market{}, false
	}
	return r.Markets[index], true
}

// ListAllMembers is GetMembers, except that the gateways are those of all markets.
func (r *Roster) ListAllMembers(role Role) []Member {
	members := r.GetMembers(role)
	if role == RoleGateway {
		members = slices.Clip(members)
		for _, market := range r.Markets {
			members = append(members, market.Gateways...)
		}
	}
	return members
}

// validateMarkets checks everything about the named markets except their members' fields.
func (r *Roster) validateMarkets() error {
	gatewayCount := len(r.ListAllMembers(RoleGateway)) - len(r.Gateways)
	if len(r.Markets) > MaxMarkets || gatewayCount > MaxMarketGateways {
		return fmt.Errorf("roster has %d named markets with %d gateways, limits %d and %d",
			len(r.Markets), gatewayCount, MaxMarkets, MaxMarketGateways)
	}
	for index, market := range r.Markets {
		if err := CheckMarketName(market.Name); err != nil {
			return err
		}
		hasSameName := func(other Market) bool { return strings.EqualFold(other.Name, market.Name) }
		var err error
		switch {
		case slices.ContainsFunc(r.Markets[:index], hasSameName):
			err = errors.New("another market has the same name, ignoring case")
		case market.CreatedVersion > r.Version:
			err = fmt.Errorf("created_version is %d, expected at most %d", market.CreatedVersion, r.Version)
		case len(market.Gateways) > MaxGateways:
			err = fmt.Errorf("%d gateways, limit %d", len(market.Gateways), MaxGateways)
		case !slices.ContainsFunc(market.Gateways, isVoter):
			err = errors.New("no voting gateway")
		}
		if err != nil {
			return fmt.Errorf("market %q: %w", market.Name, err)
		}
	}
	return nil
}

func isVoter(member Member) bool { return !member.NonVoting }

// hasSameMarkets reports whether the gateways and the markets of r and other are equal.
func (r *Roster) hasSameMarkets(other *Roster) bool {
	return slices.EqualFunc(r.ListMarkets(), other.ListMarkets(), func(a, b Market) bool {
		return a.Name == b.Name && a.CreatedVersion == b.CreatedVersion && a.Retiring == b.Retiring &&
			slices.Equal(a.Gateways, b.Gateways)
	})
}

// ListCreatedMarkets returns the named markets that no earlier roster version lists.
func (r *Roster) ListCreatedMarkets() []Market {
	return slices.DeleteFunc(slices.Clone(r.Markets), func(market Market) bool { return market.CreatedVersion != r.Version })
}

// checkMarketChanges checks how each market of current continues in next.
func checkMarketChanges(current, next *Roster) error {
	for _, before := range current.Markets {
		if _, remains := next.FindMarket(before.Name); !remains && !before.Retiring {
			return fmt.Errorf("removes market %q, which is not retiring", before.Name)
		}
	}
	for _, after := range next.ListMarkets() {
		before, exists := current.FindMarket(after.Name)
		expectedVersion := next.Version
		if exists {
			expectedVersion = before.CreatedVersion
			if err := checkVoterChange(before.Gateways, after.Gateways, RoleGateway); err != nil {
				return fmt.Errorf("%w in market %q", err, after.GetDisplayName())
			}
		}
		if after.CreatedVersion != expectedVersion {
			return fmt.Errorf("gives market %q the created_version %d, expected %d", after.Name, after.CreatedVersion, expectedVersion)
		}
	}
	return nil
}
