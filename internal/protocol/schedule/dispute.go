package schedule

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// Every commit drops the pending proposals. The thief of the exchange's key could therefore keep the keypers
// from ever collecting a threshold for its replacement, by committing changes of its own. So once more keypers
// have approved a replacement than may be lying, the exchange commits nothing alone until a threshold has decided.

// recordDispute notes that keyper has approved a replacement of the exchange's key.
func (s *State) recordDispute(keyper network.Identity) {
	isKeyper := func(identity []byte) bool { return bytes.Equal(identity, keyper[:]) }
	if !slices.ContainsFunc(s.header.GetDisputingKeypers(), isKeyper) {
		s.header.DisputingKeypers = append(s.header.DisputingKeypers, keyper[:])
	}
}

func (s *State) checkUndisputed(current *network.Roster) error {
	if count := len(s.header.GetDisputingKeypers()); count > len(current.Keypers)-current.Threshold {
		return fmt.Errorf(
			"%w: %d keypers have approved a replacement of the exchange's key, so it cannot change the roster alone",
			ErrUnauthorized,
			count,
		)
	}
	return nil
}
