package replication

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// route leads to the latest known leader. Forwarded requests wait on its context,
// because a leader that has gone silent never answers them.
type route struct {
	leader network.Identity
	// ctx is nil until a leader is known.
	ctx    context.Context
	cancel context.CancelFunc
}

// setLeader ends the requests to any other leader.
func (t *route) setLeader(leader network.Identity) {
	if t.ctx != nil && t.ctx.Err() == nil && t.leader == leader {
		return
	}
	t.close()
	t.leader = leader
	t.ctx, t.cancel = context.WithCancel(context.Background())
}

func (t *route) close() {
	if t.cancel != nil {
		t.cancel()
	}
}
