package quorum

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// newDependentRegister returns a register whose dependency has the value 1 at only the first holderCount keypers.
func (n *testNetwork) newDependentRegister(holderCount int) *Register[*bitSet] {
	dependency := n.newMember()
	n.disconnectKeypers(n.keypers[holderCount:])
	n.writeBits(dependency, 1, Synced)
	n.connectKeypers(n.keypers)
	config := dependency.config
	config.Name, config.Dependencies = "dependent", []Dependency{dependency}
	return NewRegister(dependency.client, config)
}

// interceptRequests makes each keyper fail with the error of check, unless that is nil.
func (n *testNetwork) interceptRequests(check func(*peerpb.QuorumRequest) error) {
	for index, keyper := range n.keypers {
		n.setHandler(n.keypers[index:index+1], func(ctx context.Context, caller network.Identity, payload []byte) ([]byte, error) {
			var request peerpb.QuorumRequest
			if err := errors.Join(proto.Unmarshal(payload, &request), check(&request)); err != nil {
				return nil, err
			}
			return keyper.store.serveCall(ctx, caller, payload)
		})
	}
}

func TestDependencyToleratesAsManyWipedKeypersAsTheLaterWrite(t *testing.T) {
	runNetwork(t, 64, 43, func(n *testNetwork) {
		dependent := n.newDependentRegister(22)
		n.disconnectKeypers(n.keypers[:21])
		n.writeBits(dependent, 2, Synced)
		n.disconnectKeypers(n.keypers)
		n.restartKeypers(n.keypers[21:42], wipeDisk)
		n.restartKeypers(n.keypers[42:], losePower)
		n.requireBits(1)
	})
}

func TestKeyperWithoutADependencyIsNoHolder(t *testing.T) {
	runNetwork(t, 4, 3, func(n *testNetwork) {
		dependent := n.newDependentRegister(2)
		var acceptsDependency atomic.Bool
		n.interceptRequests(func(request *peerpb.QuorumRequest) error {
			if request.GetEntry().GetName() == "bits" && !acceptsDependency.Load() {
				return errors.New("injected failure")
			}
			return nil
		})
		n.disconnectKeypers(n.keypers[:2])
		require.ErrorIs(n.t, dependent.WriteBlind(n.t.Context(), nil, SyncedWithRelease), ErrNoQuorum)
		acceptsDependency.Store(true)
		n.writeBits(dependent, 1, SyncedWithRelease)
		acceptsDependency.Store(false)
		n.writeBits(dependent, 2, SyncedWithRelease) // A holder is not sent the dependency again.
	})
}
