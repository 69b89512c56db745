package registrysync

import (
	"context"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// clockRetryInterval paces the requests to a registry node that is not connected.
const clockRetryInterval = 100 * time.Millisecond

var processStartedAt = time.Now()

// GetUptime returns the monotonic time in which the samples of QueryClocks are measured.
func GetUptime() time.Duration { return time.Since(processStartedAt) }

// QueryClocks reads the raw clocks of the registry nodes. It returns once the
// query is confirmed, after trigger.ClockQueryTimeout, or when ctx ends.
func (f *Follower) QueryClocks(ctx context.Context) *trigger.ClockQuery {
	ctx, cancel := context.WithTimeout(ctx, trigger.ClockQueryTimeout)
	defer cancel()
	roster := f.GetChain().GetLatestRoster()
	query := trigger.NewClockQuery(roster)
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, member := range roster.Registries {
		calls.Go(func() {
			sample, ok := f.waitClockSample(ctx, member.Identity)
			if !ok {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			if query.AddSample(member.Identity, sample); query.IsConfirmed() {
				cancel()
			}
		})
	}
	calls.Wait()
	return query
}

// waitClockSample asks node until it answers. ok is false if ctx ends first.
func (f *Follower) waitClockSample(ctx context.Context, node network.Identity) (sample trigger.Sample, ok bool) {
	for {
		sent := GetUptime()
		response, err := f.config.Mesh.Call(ctx, node, transport.KindClockRequest, nil)
		if err == nil {
			sample, err = trigger.ParseSample(response, sent, GetUptime())
		}
		if err == nil || !wakeup.Sleep(ctx, clockRetryInterval) {
			return sample, err == nil
		}
	}
}
