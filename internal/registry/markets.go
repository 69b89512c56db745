package registry

import (
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// marketsFormat is the first format whose rosters can have named markets.
const marketsFormat = 3

// auctionsFormat is the first format that has the commands for long-term keys and auctions.
const auctionsFormat = 5

// checkMarketFormat refuses the first named market while the registry's data is of an earlier format.
func (s *server) checkMarketFormat(current, next *network.Roster) error {
	if format := s.group.GetActiveFormat(); len(current.Markets) == 0 && len(next.Markets) > 0 && format < marketsFormat {
		return fmt.Errorf("a named market needs every registry node upgraded: the format is %d, expected %d", format, marketsFormat)
	}
	return nil
}
