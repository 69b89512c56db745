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
	for {
		roster := f.GetChain().GetLatestRoster()
		if query := f.queryRosterClocks(ctx, roster); query.IsConfirmed() || ctx.Err() != nil || !f.hasLaterRoster(roster) {
			return query
		}
	}
}

func (f *Follower) hasLaterRoster(roster *network.Roster) bool {
	return f.GetChain().GetLatestRoster().Version > roster.Version
}

// queryRosterClocks also returns once an answer has named a later roster and this node has one, because such answers do not count.
func (f *Follower) queryRosterClocks(ctx context.Context, roster *network.Roster) *trigger.ClockQuery {
	var watchers sync.WaitGroup
	defer watchers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	query := trigger.NewClockQuery(roster)
	var registries []network.Identity
	for _, member := range roster.Registries {
		if member.Identity != f.config.Self {
			registries = append(registries, member.Identity)
		}
	}
	// A registry node has no connection to itself. The query ignores the sample of any other role.
	query.AddSample(f.config.Self, trigger.Sample{Sent: GetUptime(), Wall: f.config.Now(), Received: GetUptime()})
	for result := range transport.CallAll(ctx, registries, f.waitClockSample) {
		if result.Err != nil {
			continue
		}
		if result.Value.RosterVersion > roster.Version {
			watchers.Go(func() {
				defer cancel()
				f.waitForProgress(ctx, func() bool { return f.hasLaterRoster(roster) })
			})
		}
		if query.AddSample(result.Peer, result.Value); query.IsConfirmed() {
			break
		}
	}
	return query
}

// waitClockSample asks node until it answers. It fails only if ctx ends first.
func (f *Follower) waitClockSample(ctx context.Context, node network.Identity) (sample trigger.Sample, _ error) {
	for {
		sent := GetUptime()
		response, err := f.config.Mesh.Call(ctx, node, transport.KindClockRequest, nil)
		if err == nil {
			sample, err = trigger.ParseSample(response, sent, GetUptime())
		}
		if err == nil || !wakeup.Sleep(ctx, clockRetryInterval) {
			return sample, err
		}
	}
}
