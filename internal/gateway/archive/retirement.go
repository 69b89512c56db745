package archive

import (
	"context"
	"fmt"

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

// hasRetiringKeyper reports whether a keyper that the newest roster lacks is still connected.
func (a *Archive) hasRetiringKeyper(pullers map[network.Identity]*keyperPuller) bool {
	roster := a.Schedule.GetChain().GetLatestRoster()
	if len(pullers) == len(roster.Keypers) {
		return false
	}
	for identity := range pullers {
		if _, found := roster.FindMember(network.RoleKeyper, identity); !found && a.IsConnected(identity) {
			return true
		}
	}
	return false
}
