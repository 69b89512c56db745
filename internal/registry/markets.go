package registry

import (
	"fmt"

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
	keyperCount := 0
	for _, role := range network.Roles {
		for _, member := range current.GetMembers(role) {
			switch level := s.runtime.Mesh.GetWireLevel(member.Identity); {
			case level > 0 && level < marketsWireLevel:
				outdatedNames = append(outdatedNames, member.Name)
			case level > 0 && role == network.RoleKeyper:
				keyperCount++
			}
		}
	}
	switch format := s.group.GetStatus().ActiveFormat; {
	case len(outdatedNames) > 0:
		return fmt.Errorf("a named market needs upgraded nodes, but %q run an older version", outdatedNames)
	case format < marketsFormat:
		return fmt.Errorf("a named market needs every registry node upgraded: the format is %d, expected %d", format, marketsFormat)
	case keyperCount < current.Threshold:
		return fmt.Errorf("a named market needs %d upgraded keypers, but %d are connected", current.Threshold, keyperCount)
	}
	return nil
}
