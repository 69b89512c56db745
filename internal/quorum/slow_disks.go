package quorum

import (
	"context"
	"fmt"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// slowCallTimeout replaces CallTimeout in WriteToSlowKeypers.
	slowCallTimeout = 2 * time.Minute
	// warningSyncDuration can make a write time out, because it may first wait for the running fsync.
	warningSyncDuration = CallTimeout / 2
)

// WriteToSlowKeypers is WriteBlind with slowCallTimeout. It omits the dependencies, and needs the minimum of holders also while that is lifted.
func (r *Register[T]) WriteToSlowKeypers(ctx context.Context, value T) error {
	signed, err := r.signValue(value)
	if err != nil {
		return err
	}
	return r.sendEntry(ctx, signed, r.client.confirmSlowHolders)
}

// confirmSlowHolders is a confirmFunc. Once it has the minimum of holders, the others have CallTimeout to complete a threshold.
func (c *Client) confirmSlowHolders(ctx context.Context, committee *network.Roster, call keyperCall) error {
	keypers, minimum := listKeypers(committee, c.isConnected), getMinimum(committee)
	if err := checkCount(committee, len(keypers), minimum, nil); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, slowCallTimeout)
	defer cancel()
	holderCount := 0
	for result := range transport.CallAll(ctx, keypers, func(ctx context.Context, keyper network.Identity) (struct{}, error) {
		return struct{}{}, call(ctx, keyper)
	}) {
		if result.Err != nil {
			continue
		}
		if holderCount++; holderCount == committee.Threshold {
			break
		} else if holderCount == minimum {
			defer time.AfterFunc(CallTimeout, cancel).Stop()
		}
	}
	return checkCount(committee, holderCount, minimum, nil)
}

// describeTimeouts returns a clause for a warning, or "" if no connected keyper has timed out.
func (c *Client) describeTimeouts() string {
	if committee, err := c.GetServingCommittee(); err == nil {
		if count := len(listKeypers(committee, c.isConnected)) - len(listKeypers(committee, c.isResponsive)); count > 0 {
			return fmt.Sprintf("%d are connected but have not answered within %v, so check their status for slow fsyncs; otherwise ", count, CallTimeout)
		}
	}
	return ""
}

// addWarning adds no problem, because the keyper still releases on time.
func (s *storage) addWarning(status *tuvalov1.NodeStatus) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	duration := s.lastSyncDuration
	if !s.syncStartedAt.IsZero() {
		duration = max(duration, time.Since(s.syncStartedAt))
	}
	if duration >= warningSyncDuration {
		status.Warnings = append(status.Warnings, fmt.Sprintf("an fsync of the registers has taken %v, expected less than %v; with such slow fsyncs "+
			"at most keypers, bids get no receipt and rounds open late; check the disk", duration.Round(time.Millisecond), warningSyncDuration))
	}
}
