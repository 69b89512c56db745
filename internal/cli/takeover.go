package cli

import (
	"cmp"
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
	hasRelease  bool
	// newProofVersion is 0 unless the roster differs from the serving one in that version, and has the same committee.
	newProofVersion uint32
}

// findTakeover walks the schedule from the latest release, because only a
// release, not a trigger, shows that a committee works.
func findTakeover(s *session, roster *network.Roster) (result takeover, err error) {
	progress, err := s.client.GetProgress(s.ctx)
	if err != nil {
		return result, err
	}
	var latest network.Round
	if progress.FirstScheduledRound > 0 && progress.TriggeredRound >= progress.FirstScheduledRound {
		release, err := s.client.GetLatestRelease(s.ctx)
		if err != nil {
			return result, err
		}
		latest = release.Round
	}
	firstVersion := findCommitteeVersion(s.client.GetChain(), roster)
	result.Round = cmp.Or(latest, progress.FirstScheduledRound, progress.TriggeredRound+1)
	for isFirst := true; result.Round <= max(progress.LastScheduledRound, latest); isFirst = false {
		entry, err := s.client.GetScheduleEntry(s.ctx, result.Round)
		if err != nil {
			return result, err
		}
		version := entry.Epoch.Roster.Version
		if result.Scheduled = version >= firstVersion; isFirst {
			result.ServingVersion = version
			if serving := entry.Epoch.Roster; serving.ProofVersion != roster.ProofVersion && hasSameCommittee(serving, roster) {
				result.newProofVersion = max(roster.ProofVersion, 1)
			}
		}
		if result.Scheduled && result.Round == latest {
			return takeover{InEffect: true, ServingVersion: version}, nil
		} else if result.Scheduled {
			break
		}
		result.Round = entry.Assignment.LastRound + 1
	}
	result.TriggerTime, result.hasRelease = s.genesis.GetTriggerTime(result.Round).UTC(), latest > 0
	return result, nil
}

// findCommitteeVersion returns the first version from which all rosters up to roster have its committee.
// An epoch of the same keypers before that may still be followed by one of others.
func findCommitteeVersion(chain *network.Chain, roster *network.Roster) uint64 {
	version := roster.Version
	for ; version > 0; version-- {
		previous, err := chain.GetRoster(version - 1)
		if err != nil || previous.ProofVersion != roster.ProofVersion || !hasSameCommittee(previous, roster) {
			break
		}
	}
	return version
}

func hasSameCommittee(a, b *network.Roster) bool {
	return a.Threshold == b.Threshold && slices.Equal(a.Keypers, b.Keypers)
}

func (t takeover) String() string {
	if t.InEffect {
		return "its keypers signed the latest release"
	}
	when := "no earlier than " + describeRound(t.Round, t.TriggerTime) + ", if their DKG succeeds"
	if t.Scheduled {
		when = "at " + describeRound(t.Round, t.TriggerTime)
	}
	if t.newProofVersion != 0 {
		return fmt.Sprintf("proof version %d applies %s", t.newProofVersion, when)
	}
	if !t.hasRelease {
		return "no round is released yet; its keypers start " + when
	}
	return fmt.Sprintf("the new keypers take over %s\nthe keypers of version %d signed the latest release; keep each running until its /readyz says that it is retired\n"+
		"a keyper that keeps its keys is not retired: move it to its new address before the takeover", when, t.ServingVersion)
}
