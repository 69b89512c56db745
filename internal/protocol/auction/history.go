package auction

import (
	"errors"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// MakeExcerpt returns a certificate with the same hash and votes that shows only the operations of one auction.
func (c *Certificate) MakeExcerpt(number Number) *Certificate {
	excerpt := *c
	excerpt.Operations = nil
	for _, operation := range c.Operations {
		change, isChange := operation.(*Change)
		lock, isLock := operation.(*Lock)
		if isShown := isChange && change.Auction == number || isLock && lock.Auction == number; !isShown {
			operation = omitOperation(operation)
		}
		excerpt.Operations = append(excerpt.Operations, operation)
	}
	return &excerpt
}

// VerifyHistory returns the auction of chain's selected market that has name, given the final excerpts of its records in order.
// A pending result may have been changed since. A locked or cancelled one is complete.
func VerifyHistory(chain *network.Chain, name string, excerpts []*Certificate) (current *Auction, err error) {
	var previous Header
	for _, excerpt := range excerpts {
		if err := excerpt.VerifyFinal(chain); err != nil {
			return nil, err
		}
		if err := excerpt.checkOrder(chain.Genesis, &previous); err != nil {
			return nil, excerpt.wrapError(err)
		}
		for _, operation := range excerpt.Operations {
			if current, err = applyShownOperation(chain, &excerpt.Header, current, operation); err != nil {
				return nil, excerpt.wrapError(err)
			}
		}
		previous = excerpt.Header
	}
	if current == nil || current.Name != name || current.MarketID != chain.MarketID {
		return nil, fmt.Errorf("the records do not show auction %.80q of market %q", name, chain.GetMarketName())
	}
	return current, nil
}

func applyShownOperation(chain *network.Chain, header *Header, current *Auction, operation Operation) (*Auction, error) {
	switch operation := operation.(type) {
	case *Omission:
		return current, nil
	case *Change:
		return applyChange(chain, header, current, operation)
	case *Lock:
		if current != nil {
			return current.applyLock(chain.Genesis, header, operation)
		}
	}
	return nil, errors.New("the excerpt shows an operation that is not of this auction")
}

// checkOrder refuses a header that cannot come at any distance after earlier.
func (h *Header) checkOrder(genesis *network.Genesis, earlier *Header) error {
	if h.Index <= earlier.Index || h.Round < earlier.Round || h.RosterVersion < earlier.RosterVersion || h.CommitteeVersion < earlier.CommitteeVersion {
		return fmt.Errorf("round %d, roster version %d and committee %d cannot follow record %d with %d, %d and %d",
			h.Round, h.RosterVersion, h.CommitteeVersion, earlier.Index, earlier.Round, earlier.RosterVersion, earlier.CommitteeVersion)
	}
	return genesis.CheckRound(h.Round)
}
