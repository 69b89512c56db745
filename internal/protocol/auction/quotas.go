package auction

import (
	"fmt"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// Quotas keep one market, and halted auctions, from stopping the others. They bind only new drafts:
// releases up to wire level 5 have recorded commands beyond them, and a record beyond them is no danger to any auction's terms.
const (
	// MaxOpeningsPerSecond is below the rate of the locks. It matters only for a period below a third of a second.
	MaxOpeningsPerSecond = 300
	// MaxCreationsPerDay is per market. It leaves the exchange 40 days to revoke a credential that uses up the market's share.
	MaxCreationsPerDay = 20_000
	// shareFactor bounds a market's count to that multiple of what the network has left. Alone it gets 80%, and the next one 80% of the rest.
	shareFactor = 4
)

type quotaKind uint8

const (
	quotaOpeningRound quotaKind = iota
	quotaOpeningSecond
	quotaPending
	quotaTotal
	quotaCreationDay
)

// quota names one counter of auctions. The openings are counted for all markets together.
type quota struct {
	kind     quotaKind
	marketID network.Hash
	// firstRound starts the counted interval, if there is one.
	firstRound network.Round
}

// truncateRound returns the first round of the interval that has round. An interval is duration, rounded up to whole rounds.
func truncateRound(genesis *network.Genesis, round network.Round, duration time.Duration) network.Round {
	period := genesis.GetPeriod()
	return round - round%network.Round((duration+period-1)/period)
}

// listQuotas returns the counters that include auction, which may be nil, except that of its creation's day.
// A halt is never refused, so an auction that may be halted counts at its latest round from its creation on.
func listQuotas(genesis *network.Genesis, auction *Auction) []quota {
	if auction == nil {
		return nil
	}
	quotas := []quota{{kind: quotaTotal, marketID: auction.MarketID}}
	if !auction.IsPending() {
		return quotas
	}
	rounds := []network.Round{auction.GetOpeningRound()}
	if (auction.Terms.BeforeClose | auction.Terms.AfterClose).Allows(ActionHalt) {
		rounds = append(rounds, auction.Terms.LatestRound)
	}
	for _, round := range rounds {
		for _, added := range []quota{
			{kind: quotaOpeningRound, firstRound: round}, {kind: quotaOpeningSecond, firstRound: truncateRound(genesis, round, time.Second)},
		} {
			if !slices.Contains(quotas, added) {
				quotas = append(quotas, added)
			}
		}
	}
	return append(quotas, quota{kind: quotaPending, marketID: auction.MarketID})
}

// computeQuotaChanges returns the counters that an operation raises, and those that it lowers. current is nil for a creation.
func (d *Draft) computeQuotaChanges(current, next *Auction) (raised, lowered []quota) {
	before, after := listQuotas(d.chain.Genesis, current), listQuotas(d.chain.Genesis, next)
	if current == nil {
		return append(after, quota{quotaCreationDay, next.MarketID, truncateRound(d.chain.Genesis, d.record.Round, 24*time.Hour)}), nil
	}
	raised = slices.DeleteFunc(slices.Clone(after), func(counter quota) bool { return slices.Contains(before, counter) })
	return raised, slices.DeleteFunc(before, func(counter quota) bool { return slices.Contains(after, counter) })
}

func (d *Draft) checkQuotas(current, next *Auction) error {
	raised, _ := d.computeQuotaChanges(current, next)
	for _, counter := range raised {
		if err := d.checkQuota(counter); err != nil {
			return fmt.Errorf("%w: %w", ErrLimit, err)
		}
	}
	return nil
}

func (d *Draft) checkQuota(counter quota) error {
	count := d.state.quotaCounts[counter] + d.quotaCounts[counter]
	switch counter.kind {
	case quotaOpeningRound:
		if count >= MaxCountPerRound {
			return fmt.Errorf("%d auctions already open at round %d, or do so if they are halted; choose another opening or latest round", count, counter.firstRound)
		}
	case quotaOpeningSecond:
		if count >= MaxOpeningsPerSecond {
			return fmt.Errorf("%d auctions already open in the second from round %d, or do so if they are halted; choose another opening or latest round", count, counter.firstRound)
		}
	case quotaPending:
		if freeCount := MaxPendingCount - d.countPending(); count >= shareFactor*freeCount {
			return fmt.Errorf("the market has %d pending auctions, and the network's remaining %d are kept for other markets; wait until some have ended", count, freeCount)
		}
	case quotaTotal:
		if freeCount := MaxAuctionCount - len(d.state.auctions) - d.createdCount; count >= shareFactor*freeCount {
			return fmt.Errorf("the market has had %d auctions, and the network's remaining %d are kept for other markets; use a new market", count, freeCount)
		}
	case quotaCreationDay:
		if count >= MaxCreationsPerDay {
			return fmt.Errorf("the market has created %d auctions in the 24 hours from round %d; wait until those have passed", count, counter.firstRound)
		}
	}
	return nil
}
