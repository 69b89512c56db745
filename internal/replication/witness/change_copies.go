package witness

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// changeCopyTimeout leaves most of an enrolment's timeout to its confirmation.
const changeCopyTimeout = 2 * time.Second

// changeCopies lets concurrent enrolments share one write at each witness. Its zero value is empty.
type changeCopies struct {
	// sending is held during a write, which ends within changeCopyTimeout of its caller's start.
	sending sync.Mutex

	mutex  sync.Mutex
	unsent []*revocation
}

func (c *changeCopies) addUnsent(changes []*revocation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unsent = append(c.unsent, changes...)
}

func (c *changeCopies) takeUnsent() (changes []*revocation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	changes, c.unsent = c.unsent, nil
	return changes
}

// copyChanges offers the logged changes of an enrolment to both witnesses. A failure refuses no enrolment, because a recovery reports what it lacks.
func (c *Client) copyChanges(ctx context.Context, changes []*revocation) {
	if len(changes) == 0 {
		return
	}
	// The write may have other callers' changes, so this caller's cancellation must not end it.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), changeCopyTimeout)
	defer cancel()
	c.changeCopies.addUnsent(changes)
	c.changeCopies.sending.Lock()
	defer c.changeCopies.sending.Unlock()
	request := &peerpb.Revocations{Revocations: mergeChanges(c.changeCopies.takeUnsent(), maxLoggedChangeCount)}
	if len(request.GetRevocations()) == 0 {
		return
	}
	var calls errgroup.Group
	calls.Go(func() error { return c.keyperRevocations.writeCopies(ctx, request) })
	_, err := c.callMajority(ctx, transport.KindRevocations, request)
	if err := errors.Join(err, calls.Wait()); err != nil {
		c.runtime.Log.Warn("an enrolment was not copied to both witnesses, so a recovery may lose it", "error", err)
	}
}
