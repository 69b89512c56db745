package keyper_test

import (
	"context"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
)

func TestErasedReleaseReturnsAfterReadErrorsAtEveryNode(t *testing.T) {
	t.Parallel()
	c := startFixture(t, time.Second)
	first, _ := c.follower.GetScheduledRange()
	c.WaitUntil("an erasure", func() bool { return c.follower.GetErasure().LastRound > first+10 })
	nodes := append(c.keypers[:4:4], c.gateway)
	for _, target := range nodes {
		target.Stop()
	}
	var isReadable atomic.Bool
	for _, target := range nodes {
		target.Environment.FS = errorfs.Wrap(target.Environment.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, "rounds/") && !isReadable.Load() {
				return syscall.EIO
			}
			return nil
		}))
		target.Start()
	}
	isReadable.Store(true)
	ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
	defer cancel()
	for _, target := range nodes {
		request := &tuvalov1.GetRoundRequest{Selector: &tuvalov1.GetRoundRequest_Round{Round: uint64(first)}}
		_, err := c.newRoundClient(target).GetRound(ctx, connect.NewRequest(request))
		require.NoError(t, err, target.Name)
	}
}
