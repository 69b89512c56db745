package registry

import (
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// The group format and the wire level of the first version that can verify a roster with named markets.
const (
	marketsFormat    = 3
	marketsWireLevel = 3
)

// checkMarketSupport refuses the first named market until the nodes are upgraded. An older registry node would
// apply the proposal differently, and any older node would stop following the roster chain.
//
// A node that is down cannot be asked. It stays down until it is upgraded, so a threshold of keypers must answer.
func (s *server) checkMarketSupport(current, next *network.Roster) error {
	if len(current.Markets) > 0 || len(next.Markets) == 0 {
		return nil
	}
	var outdatedNames []string
	var keyperErr error
	// The members of an earlier roster release and anchor rounds until its last epoch is erased.
	chain := s.follower.GetChain()
	for version := s.follower.GetOldestRosterVersion(); version <= current.Version; version++ {
		roster, err := chain.GetRoster(version)
		if err != nil {
			return err
		}
		keyperCount := 0
		for _, role := range network.Roles {
			for _, member := range roster.GetMembers(role) {
				switch level := s.runtime.Mesh.GetWireLevel(member.Identity); {
				case level > 0 && level < marketsWireLevel && !slices.Contains(outdatedNames, member.Name):
					outdatedNames = append(outdatedNames, member.Name)
				case level >= marketsWireLevel && role == network.RoleKeyper:
					keyperCount++
				}
			}
		}
		if keyperCount < roster.Threshold {
			keyperErr = fmt.Errorf("a named market needs %d upgraded keypers of roster version %d, but %d are connected",
				roster.Threshold, version, keyperCount)
		}
	}
	switch format := s.group.GetStatus().ActiveFormat; {
	case len(outdatedNames) > 0:
		return fmt.Errorf("a named market needs upgraded nodes, but %q run an older version", outdatedNames)
	case format < marketsFormat:
		return fmt.Errorf("a named market needs every registry node upgraded: the format is %d, expected %d", format, marketsFormat)
	}
	return keyperErr
}
