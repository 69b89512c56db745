package quorum

import (
	"context"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Dependency is a Register without whose value a reader cannot use that of another.
//
// The pair tolerates only as many faulty keypers as the value with fewer holders, and one that was written during an outage has few.
// So a write names the last confirmed version of each dependency, and sends those entries to a keyper that lacks one.
type Dependency interface {
	// getConfirmedEntry returns nil before the first successful write.
	getConfirmedEntry() *entry
}

func (r *Register[T]) getConfirmedEntry() *entry {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.confirmed
}

func (r *Register[T]) recordConfirmedEntry(confirmed *entry) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if confirmed.GetVersion().GetSequence() > r.confirmed.GetVersion().GetSequence() {
		r.confirmed = confirmed
	}
}

func listConfirmedEntries(dependencies []Dependency) (entries []*entry) {
	for _, dependency := range dependencies {
		if confirmed := dependency.getConfirmedEntry(); confirmed != nil {
			entries = append(entries, confirmed)
		}
	}
	return entries
}

// sendEntries returns nil once keyper holds all of entries with durability.
func (c *Client) sendEntries(ctx context.Context, keyper network.Identity, entries []*entry, durability Durability) error {
	for _, e := range entries {
		request := &peerpb.QuorumRequest{Entry: e, AwaitsSync: durability == Synced}
		if answer, err := transport.NewCall[peerpb.QuorumResponse](c.mesh, transport.KindRegister, request)(ctx, keyper); err != nil {
			return err
		} else if answer.GetIsFull() {
			return newFullError(e)
		}
	}
	return nil
}

func newFullError(refused *entry) error {
	return fmt.Errorf("its register %q is full", refused.GetName())
}
