package network

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
)

// Limits of a roster.
const (
	MaxKeypers    = 1024
	MaxRegistries = 15
	MaxGateways   = 64

	maxAddressLength = 512
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// Member is the public description of one node.
type Member struct {
	Name     string   `json:"name"`
	Identity Identity `json:"identity"`
	// EncryptionKey receives a keyper's DKG shares. Other roles have none.
	EncryptionKey G1 `json:"encryption_key,omitzero"`
	// PeerAddress is the host:port of the peer listener.
	PeerAddress string `json:"peer_address"`
	// URL is the base URL of the public listener.
	URL string `json:"url"`
	// NonVoting marks a gateway that replicates and opens bids but has no Raft vote.
	NonVoting bool `json:"non_voting,omitzero"`
}

// Roster lists the nodes of a network. Version 0 is in the genesis file and
// each later version is approved under its predecessor.
type Roster struct {
	Version uint64 `json:"version"`
	// Previous is the hash of the preceding version.
	Previous   Hash     `json:"previous,omitzero"`
	Threshold  int      `json:"threshold"`
	Keypers    []Member `json:"keypers"`
	Registries []Member `json:"registries"`
	// Gateways are those of the default market.
	Gateways []Member `json:"gateways"`
	// Exchange is the exchange's root key. It is zero until that of the genesis is replaced.
	Exchange Identity `json:"exchange,omitzero"`
	// Markets are the named markets.
	Markets []Market `json:"markets,omitempty"`
	// ProofVersion is 0 for version 1, or BatchedProofVersion. It applies to the rounds of the epochs that have this roster.
	ProofVersion uint32 `json:"proof_version,omitzero"`
}

// Roles lists the roles in the order in which nodes are displayed.
var Roles = []Role{RoleRegistry, RoleKeyper, RoleGateway}

// GetMembers returns the members that have role. The gateways are those of the default market.
func (r *Roster) GetMembers(role Role) []Member {
	switch role {
	case RoleRegistry:
		return r.Registries
	case RoleKeyper:
		return r.Keypers
	case RoleGateway:
		return r.Gateways
	}
	return nil
}

// FindMember returns the index of identity among the members that have role.
func (r *Roster) FindMember(role Role, identity Identity) (index int, found bool) {
	index = slices.IndexFunc(r.GetMembers(role), func(member Member) bool { return member.Identity == identity })
	return index, index >= 0
}

// GetRegistryMajority returns the number of registry nodes that form a majority.
func (r *Roster) GetRegistryMajority() int { return len(r.Registries)/2 + 1 }

// ComputeHash returns the hash that successors and epoch records refer to.
func (r *Roster) ComputeHash() Hash {
	builder := digest.New("tuvalo/roster/v1").AddUint64(r.Version).AddFixed(r.Previous[:]).AddUint64(uint64(r.Threshold))
	for _, role := range Roles {
		addMembers(builder, r.GetMembers(role))
	}
	// The optional parts differ in length, so the encoding is unambiguous.
	if r.Exchange != (Identity{}) || len(r.Markets) > 0 || r.ProofVersion != 0 {
		builder.AddFixed(r.Exchange[:])
	}
	if len(r.Markets) > 0 || r.ProofVersion != 0 {
		builder.AddUint64(uint64(len(r.Markets)))
		for _, market := range r.Markets {
			builder.AddVariable([]byte(market.Name)).AddUint64(market.CreatedVersion).AddUint64(encodeFlag(market.Retiring))
			addMembers(builder, market.Gateways)
		}
	}
	if r.ProofVersion != 0 {
		builder.AddUint64(uint64(r.ProofVersion))
	}
	return builder.Sum()
}

func addMembers(builder *digest.Builder, members []Member) {
	builder.AddUint64(uint64(len(members)))
	for _, member := range members {
		builder.AddVariable([]byte(member.Name)).AddFixed(member.Identity[:]).AddFixed(member.EncryptionKey[:]).
			AddVariable([]byte(member.PeerAddress)).AddVariable([]byte(member.URL)).AddUint64(encodeFlag(member.NonVoting))
	}
}

func encodeFlag(isSet bool) uint64 {
	if isSet {
		return 1
	}
	return 0
}

// Validate checks the sizes, the threshold and every member, and that no name,
// key or peer address occurs twice.
func (r *Roster) Validate() error {
	if err := r.validateMarkets(); err != nil {
		return err
	}
	if r.ProofVersion != 0 && r.ProofVersion != BatchedProofVersion {
		return fmt.Errorf("proof_version is %d, expected %d or none", r.ProofVersion, BatchedProofVersion)
	}
	limits := map[Role]int{RoleRegistry: MaxRegistries, RoleKeyper: MaxKeypers, RoleGateway: MaxGateways}
	owners := map[any]string{}
	for _, role := range Roles {
		members := r.GetMembers(role)
		if len(members) == 0 || len(members) > limits[role] {
			return fmt.Errorf("roster has %d %s nodes, expected 1 to %d", len(members), role, limits[role])
		}
		for _, member := range r.ListAllMembers(role) {
			if err := member.Validate(role); err != nil {
				return fmt.Errorf("%s %q: %w", role, member.Name, err)
			}
			values := []any{member.Name, member.Identity, member.PeerAddress}
			if role == RoleKeyper {
				values = append(values, member.EncryptionKey)
			}
			for _, value := range values {
				if owner, used := owners[value]; used {
					return fmt.Errorf("%s %q: %v is also used by %q", role, member.Name, value, owner)
				}
				owners[value] = member.Name
			}
		}
	}
	if minimum := len(r.Keypers)/2 + 1; r.Threshold < minimum || r.Threshold > len(r.Keypers) {
		return fmt.Errorf("threshold is %d, expected %d to %d for %d keypers", r.Threshold, minimum, len(r.Keypers), len(r.Keypers))
	}
	if !slices.ContainsFunc(r.Gateways, isVoter) {
		return errors.New("roster has no voting gateway")
	}
	return nil
}

// Validate checks the fields of a member that has role.
func (m *Member) Validate(role Role) error {
	switch {
	case !namePattern.MatchString(m.Name):
		return fmt.Errorf("name must match %s", namePattern)
	case m.Identity == Identity{}:
		return errors.New("identity is missing")
	case m.Identity.Validate() != nil:
		return m.Identity.Validate()
	case (m.EncryptionKey != G1{}) != (role == RoleKeyper):
		return errors.New("encryption_key is required for keypers and not allowed for other roles")
	case m.NonVoting && role != RoleGateway:
		return errors.New("non_voting is allowed only for gateways")
	}
	if length := max(len(m.PeerAddress), len(m.URL)); length > maxAddressLength {
		return fmt.Errorf("peer_address or url has %d bytes, limit %d", length, maxAddressLength)
	}
	host, port, err := net.SplitHostPort(m.PeerAddress)
	if err != nil {
		return fmt.Errorf("peer_address: %w", err)
	}
	if _, err := strconv.ParseUint(port, 10, 16); err != nil || host == "" {
		return fmt.Errorf("peer_address %q must have a host and a port number of at most 65535", m.PeerAddress)
	}
	return CheckURL(m.URL)
}

// CheckURL accepts the base URL of a public listener: HTTPS, or HTTP on loopback.
func CheckURL(text string) error {
	parsed, err := url.Parse(text)
	switch {
	case err != nil:
		return fmt.Errorf("url: %w", err)
	case parsed.Host == "" || (parsed.Scheme != "https" && parsed.Scheme != "http"):
		return fmt.Errorf("url %q must start with https:// or http:// and name a host", text)
	case parsed.User != nil || strings.ContainsAny(text, "?#"):
		return fmt.Errorf("url %q must have no credentials, query or fragment", parsed.Redacted())
	case parsed.Scheme == "http" && !IsLoopbackHost(parsed.Hostname()):
		return fmt.Errorf("url %q uses plain HTTP, which is allowed only on loopback", text)
	}
	return nil
}

// IsLoopbackHost reports whether host is localhost or a loopback IP address.
func IsLoopbackHost(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "localhost" || (err == nil && address.IsLoopback())
}
