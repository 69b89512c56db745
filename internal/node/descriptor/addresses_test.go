package descriptor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestCheckAddresses(t *testing.T) {
	// An address that is already in the roster is not checked again.
	current := &network.Roster{Registries: []network.Member{
		{
			Name:        "old",
			PeerAddress: "a.example:7400",
			URL:         "https://a.example",
		},
		{Name: "wrong", PeerAddress: "0.0.0.0:1", URL: "https://c.example"},
	}}
	for _, test := range []struct{ peerAddress, url, expected string }{
		{"b.example:7400", "https://b.example/tuvalo", ""},
		{"[2001:db8::1]:7400", "https://10.0.0.1:7401", ""},
		{"keyper_0:7400", "https://node1.", ""},
		{"0.0.0.0:7400", "https://b.example", "wildcard"},
		{"[::]:7400", "https://b.example", "wildcard"},
		{"b.example:7400", "https://0.0.0.0:7401", "wildcard"},
		{"b.example:0", "https://b.example", "port must be"},
		{"b.example:7400", "https://b.example:74010", "port must be"},
		{"224.0.0.1:7400", "https://b.example", "multicast"},
		{"255.255.255.255:7400", "https://b.example", "broadcast"},
		{"[fe80::1%eth0]:7400", "https://b.example", "link-local"},
		{"10.0.0.256:7400", "https://b.example", "neither an IP address"},
		{"b example:7400", "https://b.example", "neither an IP address"},
		{"*:7400", "https://b.example", "neither an IP address"},
		{"b.example:443", "https://B.example", "two listeners"},
		{"A.example.:07400", "https://b.example", `each of ["old" "new"]`},
		{"127.0.0.1:7400", "https://b.example", `"old" at a.example:7400 cannot dial it`},
	} {
		next := &network.Roster{
			Registries: current.Registries,
			Gateways:   []network.Member{{Name: "new", PeerAddress: test.peerAddress, URL: test.url}},
		}
		if err := CheckAddresses(current, next); test.expected == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, test.expected, "%+v", test)
		}
	}
}
