// Package networktest builds a whole network in memory for tests: keys, a genesis,
// epochs from the real DKG, schedule entries, releases and attestations.
//
// Everything is a deterministic function of Options. Production code must not import it.
package networktest

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Options describes a network. A zero field takes the default in its comment.
type Options struct {
	Keypers     int           // 4
	Threshold   int           // more than two thirds of Keypers
	Registries  int           // 3
	Gateways    int           // 3
	GenesisTime time.Time     // 2026-01-01T00:00:00Z
	Period      time.Duration // 1 s
	EpochRounds uint64        // 100
	Seed        uint64
	// EditGenesis may change the genesis before it is hashed, for example to set real addresses.
	EditGenesis func(*network.Genesis)
}

// Node is a member with its private keys.
type Node struct {
	Member         network.Member
	Key            ed25519.PrivateKey
	DecryptionSeed [32]byte
}

// Network is the fixture. Its methods are safe for concurrent use, except ChangeRoster.
type Network struct {
	Genesis *network.Genesis
	// Chain and the node lists follow the latest roster.
	Chain                         *network.Chain
	Keypers, Registries, Gateways []Node
	ExchangeKey                   ed25519.PrivateKey

	t    testing.TB
	seed uint64

	mutex  sync.Mutex
	epochs map[network.Epoch]*Epoch
}

// New returns a network whose members have placeholder loopback addresses.
func New(t testing.TB, options Options) *Network {
	t.Helper()
	setDefault(&options.Keypers, 4)
	setDefault(&options.Threshold, 2*options.Keypers/3+1)
	setDefault(&options.Registries, 3)
	setDefault(&options.Gateways, 3)
	setDefault(&options.GenesisTime, time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC))
	setDefault(&options.Period, time.Second)
	setDefault(&options.EpochRounds, 100)
	n := &Network{t: t, seed: options.Seed, epochs: map[network.Epoch]*Epoch{}}
	n.ExchangeKey = n.DeriveKey("exchange")
	n.Keypers = n.newNodes(network.RoleKeyper, options.Keypers)
	n.Registries = n.newNodes(network.RoleRegistry, options.Registries)
	n.Gateways = n.newNodes(network.RoleGateway, options.Gateways)
	n.Genesis = &network.Genesis{
		FormatVersion: network.GenesisFormatVersion,
		Time:          options.GenesisTime.Truncate(time.Millisecond).UTC(),
		PeriodMillis:  uint64(options.Period.Milliseconds()),
		EpochRounds:   options.EpochRounds,
		Exchange:      network.GetIdentity(n.ExchangeKey),
		Roster:        network.Roster{Threshold: options.Threshold, Keypers: listMembers(n.Keypers), Registries: listMembers(n.Registries), Gateways: listMembers(n.Gateways)},
	}
	if options.EditGenesis != nil {
		options.EditGenesis(n.Genesis)
	}
	for role, nodes := range map[network.Role][]Node{network.RoleKeyper: n.Keypers, network.RoleRegistry: n.Registries, network.RoleGateway: n.Gateways} {
		for i := range nodes {
			nodes[i].Member = n.Genesis.Roster.GetMembers(role)[i]
		}
	}
	require.NoError(n.t, n.Genesis.Validate())
	n.Chain = network.NewChain(n.Genesis)
	return n
}

func setDefault[T comparable](field *T, value T) {
	if *field == *new(T) {
		*field = value
	}
}

func (n *Network) deriveSeed(label string) [32]byte {
	return digest.New("tuvalo/networktest/v1").AddUint64(n.seed).AddVariable([]byte(label)).Sum()
}

// DeriveKey returns the key that label names, for example that of a trader.
func (n *Network) DeriveKey(label string) ed25519.PrivateKey {
	seed := n.deriveSeed("key " + label)
	return ed25519.NewKeyFromSeed(seed[:])
}

// NewRandom returns the deterministic stream that label names.
func (n *Network) NewRandom(label string) *rand.ChaCha8 {
	return rand.NewChaCha8(n.deriveSeed("stream " + label))
}

// NewNode returns the node named role-index, which need not be in a roster yet.
func (n *Network) NewNode(role network.Role, index int) Node {
	name := fmt.Sprintf("%s-%d", role, index)
	port := 10_000 + 4096*slices.Index(network.Roles, role) + 2*index
	node := Node{Key: n.DeriveKey(name), DecryptionSeed: n.deriveSeed("decryption " + name)}
	node.Member = network.Member{
		Name: name, Identity: network.GetIdentity(node.Key),
		PeerAddress: fmt.Sprintf("127.0.0.1:%d", port), URL: fmt.Sprintf("http://127.0.0.1:%d", port+1),
	}
	if role == network.RoleKeyper {
		node.Member.EncryptionKey = dkg.DeriveEncryptionKey(node.DecryptionSeed)
	}
	return node
}

func (n *Network) newNodes(role network.Role, count int) []Node {
	nodes := make([]Node, count)
	for i := range nodes {
		nodes[i] = n.NewNode(role, i)
	}
	return nodes
}

func listMembers(nodes []Node) []network.Member {
	members := make([]network.Member, len(nodes))
	for i := range nodes {
		members[i] = nodes[i].Member
	}
	return members
}

// SignVotes returns the votes of the first count nodes on message.
func SignVotes(nodes []Node, count int, message network.Hash) []network.Vote {
	votes := make([]network.Vote, count)
	for i := range votes {
		votes[i] = network.Vote{Index: uint16(i), Signature: network.Sign(nodes[i].Key, message)}
	}
	return votes
}

// ChangeRoster extends Chain with an approved roster of the given nodes. Epochs
// that are first requested afterwards have the new committee.
func (n *Network) ChangeRoster(threshold int, keypers, registries, gateways []Node) network.RosterChange {
	n.t.Helper()
	change := n.EditRoster(func(next *network.Roster) {
		next.Threshold = threshold
		next.Keypers, next.Registries, next.Gateways = listMembers(keypers), listMembers(registries), listMembers(gateways)
	})
	n.Keypers, n.Registries, n.Gateways = keypers, registries, gateways
	return change
}
