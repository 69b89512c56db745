package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// CheckArchived returns nil if the log holds every attestation, up to round, of a
// threshold of that round's committee. Its proofs then outlive that committee.
func (a *Archive) CheckArchived(ctx context.Context, round network.Round) error {
	if releasedThrough := a.Releases.GetReleasedThrough(); round > releasedThrough {
		return fmt.Errorf("round is %d, but this gateway holds the releases through round %d", round, releasedThrough)
	}
	entry, err := a.Schedule.FetchEntry(ctx, round)
	if err != nil {
		return err
	}
	committee, completeCount := entry.Epoch.Roster, 0
	for _, member := range committee.Keypers {
		through, err := a.Log.ReadCursor(member.Identity)
		if err != nil {
			return err
		}
		if through >= round {
			completeCount++
		}
	}
	if completeCount < committee.Threshold {
		return fmt.Errorf("the attestations of %d keypers are archived through round %d, expected %d", completeCount, round, committee.Threshold)
	}
	return nil
}

// hasRetiringKeyper reports whether a keyper that the newest roster lacks has an epoch that is not erased.
func (a *Archive) hasRetiringKeyper() bool {
	chain := a.Rosters.GetChain()
	oldest, err := chain.GetRoster(a.Rosters.GetOldestRosterVersion())
	return err == nil && slices.ContainsFunc(oldest.Keypers, func(member network.Member) bool {
		_, found := chain.GetLatestRoster().FindMember(network.RoleKeyper, member.Identity)
		return !found
	})
}
