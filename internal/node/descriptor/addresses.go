package descriptor

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// These checks apply only to a node that is being added. They are no part of network.Roster.Validate,
// because a roster that was once accepted must stay valid.

// hostNamePattern wants a letter in the last label, which tells a name from a mistyped IPv4 address.
var hostNamePattern = regexp.MustCompile(`^(?i)([a-z0-9_][a-z0-9_-]{0,62}\.)*[a-z0-9_-]*[a-z][a-z0-9_-]*\.?$`)

// normalizeAddress returns one spelling of host and port, or the reason why no other machine can dial them.
func normalizeAddress(host, port string) (string, error) {
	number, err := strconv.ParseUint(port, 10, 16)
	if err != nil || number == 0 {
		return "", errors.New("the port must be 1 to 65535")
	}
	address, err := netip.ParseAddr(host)
	switch address = address.Unmap(); {
	case err != nil && !hostNamePattern.MatchString(host):
		return "", errors.New("the host is neither an IP address nor an ASCII host name")
	case strings.EqualFold(host, "localhost"):
		host = "127.0.0.1"
	case err != nil:
		host = strings.TrimSuffix(strings.ToLower(host), ".")
	case address.IsUnspecified():
		return "", errors.New("the host is a wildcard for listening; give the address at which others reach the node")
	case address.Zone() != "" || !address.IsGlobalUnicast() && !address.IsLoopback():
		return "", errors.New("the host is a multicast, broadcast or link-local address")
	default:
		host = address.String()
	}
	return net.JoinHostPort(host, strconv.FormatUint(number, 10)), nil
}

// checkDialable checks the addresses of a validated member, and returns its normalized peer address.
func checkDialable(member network.Member) (peerAddress string, err error) {
	host, port, _ := net.SplitHostPort(member.PeerAddress)
	if peerAddress, err = normalizeAddress(host, port); err != nil {
		return "", fmt.Errorf("no peer can dial peer_address %q: %w", member.PeerAddress, err)
	}
	parsed, err := url.Parse(member.URL)
	if err != nil {
		return "", err
	}
	defaultPorts := map[string]string{"http": "80", "https": "443"}
	publicAddress, err := normalizeAddress(parsed.Hostname(), cmp.Or(parsed.Port(), defaultPorts[parsed.Scheme]))
	if err != nil {
		return "", fmt.Errorf("no client can dial url %q: %w", member.URL, err)
	}
	if publicAddress == peerAddress {
		return "", fmt.Errorf("peer_address and url are both %s, but they are two listeners", peerAddress)
	}
	return peerAddress, nil
}

func hasLoopbackPeerAddress(member Descriptor) bool {
	host, _, _ := net.SplitHostPort(member.PeerAddress)
	return network.IsLoopbackHost(strings.ToLower(host))
}

// CheckAddresses refuses a validated roster in which a node that current does not list could never be reached.
func CheckAddresses(current, next *network.Roster) error {
	members, owners := listMembers(next), map[string][]string{}
	for _, member := range members {
		if address, err := checkDialable(member.Member); err == nil {
			owners[address] = append(owners[address], member.Name)
		}
	}
	remoteIndex := slices.IndexFunc(members, func(member Descriptor) bool { return !hasLoopbackPeerAddress(member) })
	for _, added := range ListMissing(next, current) {
		address, err := checkDialable(added.Member)
		switch {
		case err != nil:
		case len(owners[address]) > 1:
			err = fmt.Errorf("%s is the peer_address of each of %q", address, owners[address])
		case hasLoopbackPeerAddress(added) && remoteIndex >= 0:
			err = fmt.Errorf("peer_address %q is on loopback, where %q at %s cannot dial it",
				added.PeerAddress, members[remoteIndex].Name, members[remoteIndex].PeerAddress)
		}
		if err != nil {
			return fmt.Errorf("%s %q: %w", added.Role, added.Name, err)
		}
	}
	return nil
}
