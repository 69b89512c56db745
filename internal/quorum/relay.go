package quorum

import (
	"context"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A member that reaches too few keypers can have a registry node send its signed entry. Such a write omits the register's dependencies.

// SignEntry merges value into the register, and returns the argument for another node's RelayEntry.
func (r *Register[T]) SignEntry(value T) (*peerpb.QuorumEntry, error) { return r.signValue(value) }

// RelayEntry is WriteBlind for an entry that another node has signed. It needs the minimum of holders, also while that is lifted.
func (r *Register[T]) RelayEntry(ctx context.Context, signed *peerpb.QuorumEntry) error {
	if err := r.client.verifyEntry(signed); err != nil {
		return err
	}
	if Group(signed.GetGroup()) != r.config.Group || signed.GetName() != r.config.Name {
		return fmt.Errorf("entry is for register %q of group %x, expected %q of %x", signed.GetName(), signed.GetGroup(), r.config.Name, r.config.Group)
	}
	return r.sendEntry(ctx, signed, r.client.confirmRelay)
}

// sendEntry is sendWrite to the serving committee, with durability SyncedWithRelease and without dependencies.
func (r *Register[T]) sendEntry(ctx context.Context, signed *entry, confirm confirmFunc) error {
	committee, err := r.client.GetServingCommittee()
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoQuorum, err)
	}
	return r.sendWrite(ctx, committee, &peerpb.QuorumRequest{Entry: signed}, nil, confirm)
}

// confirmRelay is ConfirmWithMinimum, but counts a connected keyper that predates relays, and so refuses them, as a holder.
func (c *Client) confirmRelay(ctx context.Context, committee *network.Roster, call keyperCall) error {
	return c.ConfirmWithMinimum(ctx, committee, func(ctx context.Context, keyper network.Identity) error {
		if level := c.mesh.GetWireLevel(keyper); level > 0 && !transport.KindRelayPosition.IsKnownAt(level) {
			return nil
		}
		return call(ctx, keyper)
	})
}

// relayedMesh counts every keyper as connected, since only a call shows whether a relay reaches it.
type relayedMesh struct{ transport.Caller }

func (relayedMesh) GetWireLevel(network.Identity) int { return transport.WireLevel }

// NewRelayedClient is NewClient for a registry node's registers with NeedsThreshold. relay may pass a call through
// another registry node, whose answer is trusted.
func NewRelayedClient(runtime *node.Runtime, follower *registrysync.Follower, relay transport.Caller) *Client {
	c := &Client{networkID: runtime.Chain.ID, key: runtime.Keys.Identity, mesh: relayedMesh{relay}, topology: scheduleTopology{follower, runtime.Mesh}}
	runtime.Go("relayed keyper probes", c.runProbes)
	return c
}

func (c *Client) verifyEntry(e *entry) error {
	if err := checkEntry(e); err != nil {
		return err
	}
	if signer := network.Identity(e.GetSigner()); !signer.Verify(computeDigest(c.networkID, e), network.Signature(e.GetSignature())) {
		return fmt.Errorf("entry of register %q lacks the signature of %s", e.GetName(), signer)
	}
	return nil
}
