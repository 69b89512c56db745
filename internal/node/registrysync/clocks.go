package registrysync

import (
	"context"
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
