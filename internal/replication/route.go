package replication

import (
	"context"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// route leads to the latest known leader. Forwarded requests wait on its context,
// because a leader that has gone silent never answers them.
type route struct {
	leader network.Identity
	// ctx is nil until a leader is known.
	ctx    context.Context
	cancel context.CancelFunc
	// handoverTerm is the last term whose election a working leader has asked for.
	handoverTerm uint64
}

// setLeader ends the requests to any other leader.
func (t *route) setLeader(leader network.Identity, term uint64) {
	if t.ctx != nil && t.ctx.Err() == nil && t.leader == leader {
		return
	}
	if term == t.handoverTerm && t.cancel != nil {
		// The former leader still answers, so its requests need not end with an unknown outcome.
		time.AfterFunc(transferTimeout, t.cancel)
	} else {
		t.close()
	}
	t.leader = leader
	t.ctx, t.cancel = context.WithCancel(context.Background())
}

func (t *route) close() {
	if t.cancel != nil {
		t.cancel()
	}
}
