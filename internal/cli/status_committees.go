package cli

import (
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
	// IsServing is set for the committee of the current round. The others take over later.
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

// fetchRemovedNodes returns the roster version of the current round's committee, and the
// reports of the nodes that the latest roster lacks although they are not retired yet.
func fetchRemovedNodes(
	ctx context.Context,
	s *session,
	reports []client.NodeReport,
) (servingVersion uint64, removed []client.NodeReport) {
	servingVersion = s.client.GetChain().GetLatestRoster().Version
	var round uint64
	var oldestVersions []uint64
	for _, report := range reports {
		// Keypers may lie, so they supply no figure of the whole network.
		if status := report.Status; status != nil && report.Role != network.RoleKeyper {
			round = max(
				round,
				min(max(status.GetTriggeredRound(), status.GetFirstScheduledRound()), status.GetLastScheduledRound()),
			)
			if status.OldestRosterVersion != nil {
				oldestVersions = append(oldestVersions, status.GetOldestRosterVersion())
			}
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
		oldestVersion = min(servingVersion, slices.Max(oldestVersions))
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
		if roster.Threshold == previous.Threshold && slices.Equal(roster.Keypers, previous.Keypers) {
			continue
		}
		committee := committeeOutput{version, len(roster.Keypers), roster.Threshold, -roster.Threshold, version == servingVersion}
		for _, report := range reports {
			if _, isMember := roster.FindMember(network.RoleKeyper, report.Member.Identity); isMember && report.Err == nil {
				committee.SpareKeyperCount++
			}
		}
		committees, previous = append(committees, committee), *roster
	}
}
