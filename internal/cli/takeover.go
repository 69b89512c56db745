package cli

import (
	"fmt"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// takeover says when a roster's keypers start to release rounds.
type takeover struct {
	// InEffect is set if they signed the latest release.
	InEffect       bool   `json:"in_effect"`
	ServingVersion uint64 `json:"serving_roster_version"`
	// Round is their first round if Scheduled is set, and otherwise a lower bound.
	Round       network.Round `json:"takeover_round,omitzero"`
	TriggerTime time.Time     `json:"takeover_time,omitzero"`
	Scheduled   bool          `json:"takeover_scheduled,omitzero"`
}

// findTakeover walks the schedule from the latest release, because only a
// release, not a trigger, shows that a committee works.
func findTakeover(s *session, roster *network.Roster) (result takeover, err error) {
	latest, err := s.client.GetLatestRelease(s.ctx)
	if err != nil {
		return result, err
	}
	progress, err := s.client.GetProgress(s.ctx)
	if err != nil {
		return result, err
	}
	for result.Round = latest.Round; result.Round <= max(progress.LastScheduledRound, latest.Round); {
		entry, err := s.client.GetScheduleEntry(s.ctx, result.Round)
		if err != nil {
			return result, err
		}
		committee := entry.Epoch.Roster
		result.Scheduled = committee.Threshold == roster.Threshold && slices.Equal(committee.Keypers, roster.Keypers)
		if result.Round == latest.Round {
			if result.ServingVersion = committee.Version; result.Scheduled {
				return takeover{InEffect: true, ServingVersion: committee.Version}, nil
			}
		}
		if result.Scheduled {
			break
		}
		result.Round = entry.Assignment.LastRound + 1
	}
	result.TriggerTime = s.genesis.GetTriggerTime(result.Round).UTC()
	return result, nil
}

func (t takeover) String() string {
	if t.InEffect {
		return "its keypers signed the latest release"
	}
	when := "no earlier than " + describeRound(t.Round, t.TriggerTime) + ", if their DKG succeeds"
	if t.Scheduled {
		when = "at " + describeRound(t.Round, t.TriggerTime)
	}
	return fmt.Sprintf("the new keypers take over %s\nthe keypers of version %d signed the latest release; keep each running until its /readyz says that it is retired\n"+
		"a keyper that keeps its keys is not retired: move it to its new address before the takeover", when, t.ServingVersion)
}
