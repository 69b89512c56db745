package networktest

import (
	"testing"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestFixtureIsDeterministicAndValid(t *testing.T) {
	first, second := New(t, Options{Keypers: 13}), New(t, Options{Keypers: 13})
	release := first.ComputeRelease(101)
	if release != second.ComputeRelease(101) || release.Epoch != 2 {
		t.Fatalf("expected equal releases of epoch 2, got epoch %d", release.Epoch)
	}
	first.ChangeRoster(2, []Node{first.Keypers[5], first.NewNode(network.RoleKeyper, 20)}, first.Registries, first.Gateways)
	for _, epoch := range []*Epoch{first.GetEpoch(2), first.GetEpoch(3)} {
		message := threshold.HashRound(1)
		if !epoch.Committee.Verify(message, epoch.Sign(message)) {
			t.Errorf("epoch %d: round key does not verify", epoch.Verified.Record.Epoch)
		}
		for i, secret := range epoch.SecretShares {
			if secret.ComputeVerificationKey() != epoch.Verified.Record.VerificationKeys[i] {
				t.Errorf("epoch %d: secret share %d does not match its verification key", epoch.Verified.Record.Epoch, i)
			}
		}
	}
}
