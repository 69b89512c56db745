package releasedriver

import (
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// FindServedThrough returns the round up to which the node serves every release above after, or else after.
func (r *Releaser) FindServedThrough(after network.Round) network.Round {
	current := r.view.Load()
	if served := current.held.Intersect(roundset.New(after+1, current.releasedThrough)); served.Contains(after + 1) {
		return served[0].Last
	}
	return after
}
