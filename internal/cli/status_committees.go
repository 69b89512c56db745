package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// After a change of the keypers, the old committee still releases every round that was scheduled.

type committeeOutput struct {
	RosterVersion    uint64 `json:"roster_version"`
	KeyperCount      int    `json:"keyper_count"`
	Threshold        int    `json:"threshold"`
	SpareKeyperCount int    `json:"spare_keypers"`
	// IsServing is set for the committee of the first unreleased round. The others take over later.
	IsServing bool `json:"serving"`
}

func (c committeeOutput) String() string {
	duty := "takes over later"
	if c.IsServing {
		duty = "releases now"
	}
	return fmt.Sprintf(
		"roster version %d %s: %d keypers, threshold %d, %d spare",
		c.RosterVersion,
		duty,
		c.KeyperCount,
		c.Threshold,
		c.SpareKeyperCount,
	)
}

// findServingRound returns the scheduled round nearest to the trigger, or an earlier one that no node has released.
func findServingRound(reports []client.NodeReport) (round uint64) {
	var releasedRound uint64
	for _, report := range reports {
		releasedRound = max(releasedRound, report.Status.GetReleasedRound())
		// Keypers may lie, so none can move the result beyond the trigger.
		if status := report.Status; status != nil && report.Role != network.RoleKeyper {
			round = max(round, min(max(status.GetTriggeredRound(), status.GetFirstScheduledRound()), status.GetLastScheduledRound()))
		}
	}
	if releasedRound > 0 && releasedRound < round {
		return releasedRound + 1
	}
	return round
}

// fetchRemovedNodes returns the roster version of the committee of findServingRound, and the
// reports of the nodes that the latest roster lacks although they are not retired yet.
func fetchRemovedNodes(
	ctx context.Context,
	s *session,
	reports []client.NodeReport,
) (servingVersion uint64, removed []client.NodeReport) {
	servingVersion = s.client.GetChain().GetLatestRoster().Version
	round := findServingRound(reports)
	var oldestVersions []uint64
	for _, report := range reports {
		// Keypers may lie, so they supply no figure of the whole network.
		if status := report.Status; status != nil && report.Role != network.RoleKeyper && status.OldestRosterVersion != nil {
			oldestVersions = append(oldestVersions, status.GetOldestRosterVersion())
		}
	}
	if servingVersion == 0 || round == 0 {
		return servingVersion, nil
	}
	if entry, err := s.client.GetScheduleEntry(ctx, network.Round(round)); err == nil {
		servingVersion = entry.Epoch.Roster.Version
	} else {
		printNote(s.command, "cannot tell which committee releases round %d: %v", round, err)
	}
	oldestVersion := servingVersion
	if len(oldestVersions) > 0 {
		// The rounds of erased epochs are released, even if only nodes that lag have answered.
		oldestVersion = min(slices.Max(oldestVersions), s.client.GetChain().GetLatestRoster().Version)
		servingVersion = max(servingVersion, oldestVersion)
	}
	return servingVersion, s.client.GetStatusOfRemovedNodes(ctx, oldestVersion)
}

// listCommittees describes the distinct committees of the rosters from servingVersion on.
func listCommittees(chain *network.Chain, servingVersion uint64, reports []client.NodeReport) (committees []committeeOutput) {
	var previous network.Roster
	for version := servingVersion; ; version++ {
		roster, err := chain.GetRoster(version)
		if err != nil {
			return committees
		}
		if hasSameCommittee(roster, &previous) {
			continue
		}
		isServing := version == servingVersion
		committee := committeeOutput{version, len(roster.Keypers), roster.Threshold, countSpareKeypers(roster, isServing, reports), isServing}
		committees, previous = append(committees, committee), *roster
	}
}

// countSpareKeypers counts the members that are ready. If none is, the cause is shared, such as a lack of
// triggers or of keypers. It then counts those that answer, as far as any of them reaches the others.
func countSpareKeypers(roster *network.Roster, isServing bool, reports []client.NodeReport) int {
	var answerCount, readyCount int
	var reportedCounts []int
	for _, report := range reports {
		if _, isMember := roster.FindMember(network.RoleKeyper, report.Member.Identity); !isMember || report.Err != nil {
			continue
		}
		if answerCount++; isReady(report.Status) {
			readyCount++
		} else if isServing && report.Status.SpareKeyperCount != nil {
			reportedCounts = append(reportedCounts, int(report.Status.GetSpareKeyperCount()))
		}
	}
	if readyCount == 0 && len(reportedCounts) > 0 {
		return max(min(answerCount-roster.Threshold, slices.Max(reportedCounts)), -roster.Threshold)
	}
	return cmp.Or(readyCount, answerCount) - roster.Threshold
}
