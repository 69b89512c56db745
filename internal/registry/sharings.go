package registry

import (
	"context"
	"errors"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// listSharings returns the endorsed long-term epochs. The registry has no board for them yet.
func (s *server) listSharings() []network.EndorsedEpoch { return nil }

func (s *server) requestLongTermKey(context.Context) error {
	return errors.New("this version makes no long-term key")
}
