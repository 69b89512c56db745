package registry

import (
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// proofVersionFormat is the first format whose rosters can have a proof version, and whose gateways can archive a batch.
const proofVersionFormat = 5

// checkProofVersion refuses a proof version while a node is known to be unable to verify that roster.
// An older node that is down has to be upgraded before it can follow the network again.
func (s *server) checkProofVersion(current, next *network.Roster) error {
	if next.ProofVersion == 0 || current.ProofVersion != 0 {
		return nil
	}
	if format := s.group.GetActiveFormat(); format < proofVersionFormat {
		return fmt.Errorf("proof version %d needs every registry node upgraded: the format is %d, expected %d", next.ProofVersion, format, proofVersionFormat)
	}
	// The ID of the default market is that of the network.
	if format := s.getMarketFormat(s.runtime.Chain.ID); format < proofVersionFormat {
		return fmt.Errorf("proof version %d needs every gateway upgraded: the gateways of the default market have reported format %d, expected %d; "+
			`start and upgrade each of them, or run "tuvalo admin declare-lost" for one that is gone, and then propose again`, next.ProofVersion, format, proofVersionFormat)
	}
	return nil
}
