package scenario

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

// traderSkew is the Zipf exponent. Of 10,000 traders the busiest sends 15% of the bids.
const traderSkew = 1.1

// slotsPerShare is the resolution with which one share is divided between two markets.
const slotsPerShare = 60

// plannedBid is one bid, relative to the start of the run.
type plannedBid struct {
	sendOffset time.Duration
	// roundOffset counts from the round that is due at the start.
	roundOffset int32
	trader      int32
	payloadSize int32
}

// marketLoad is the part of a scenario that one market receives.
type marketLoad struct {
	Market  string
	Clients Clients
	Loads   []Load
	// Seed is the scenario's seed and the market's index in it.
	Seed [2]uint64
	// The market's bids go to the shares within this part of the interval from 0 to 1. A generator
	// process thus serves as few markets as possible, and its requests stay as large as with one market.
	ShareStart, ShareWidth float64
}

// splitLoads returns the loads of the given markets.
func splitLoads(scenario *Scenario, markets []string) []marketLoad {
	parts := make([]marketLoad, len(markets))
	var bidCount float64
	for index, market := range markets {
		part := &parts[index]
		part.Market, part.Clients, part.ShareStart = market, scenario.Clients, bidCount
		part.Seed = [2]uint64{scenario.Seed, uint64(slices.Index(scenario.Network.listMarkets(), market))}
		for _, load := range scenario.Loads {
			if load.Market == market {
				part.Loads, part.ShareWidth = append(part.Loads, load), part.ShareWidth+load.estimateBidCount()
			}
		}
		bidCount += part.ShareWidth
	}
	for index := range parts {
		parts[index].ShareStart /= cmp.Or(bidCount, 1)
		parts[index].ShareWidth /= cmp.Or(bidCount, 1)
	}
	return parts
}

func (l *Load) estimateBidCount() float64 {
	return l.BidsPerSecond * (l.To.Seconds() - l.From.Seconds())
}

// findShare spreads consecutive owners evenly over the market's part of shareCount shares.
func (m *marketLoad) findShare(owner, shareCount int) int {
	position := float64(owner%shareCount) + (float64(owner/shareCount%slotsPerShare)+0.5)/slotsPerShare
	return min(int(m.ShareStart*float64(shareCount)+m.ShareWidth*position), shareCount-1)
}

// createPlan returns one of shareCount shares of the market's bids, in order of their send times.
// The union of the shares depends only on the scenario and the period.
func (m *marketLoad) createPlan(period time.Duration, shareIndex, shareCount int) []plannedBid {
	if shareIndex < m.findShare(0, shareCount) || shareIndex > m.findShare(slotsPerShare*shareCount-1, shareCount) {
		return nil
	}
	random := rand.New(rand.NewPCG(m.Seed[0], m.Seed[1]))
	traders := rand.NewZipf(random, traderSkew, 1, uint64(m.Clients.Traders-1))
	var plan []plannedBid
	bidCount := 0
	for _, load := range m.Loads {
		interval := max(load.RoundInterval.Duration, period)
		for offset := load.From.Duration; ; {
			offset += time.Duration(min(random.ExpFloat64()/load.BidsPerSecond, load.To.Seconds()) * float64(time.Second))
			if offset >= load.To.Duration {
				break
			}
			delay := time.Duration(random.Float64() * random.Float64() * float64(load.Spread.Duration))
			triggerOffset := (offset + m.Clients.LeadTime.Duration + delay).Truncate(interval) + interval
			if lastOffset := load.LastTrigger.Duration; lastOffset > 0 {
				triggerOffset = min(triggerOffset, lastOffset)
			}
			maxSize := pickPayload(random, load.Payloads).MaxSize
			planned := plannedBid{
				sendOffset:  offset,
				roundOffset: int32((triggerOffset + period - 1) / period),
				trader:      int32(traders.Uint64()),
				payloadSize: int32(maxSize - random.IntN(maxSize/2+1)),
			}
			owner := bidCount
			if m.Clients.OwnConnections {
				owner = int(m.Clients.getConnectionIndex(planned.trader)) // This is less even, but a trader's connection is in one process.
			}
			if bidCount++; m.findShare(owner, shareCount) == shareIndex {
				plan = append(plan, planned)
			}
		}
	}
	slices.SortFunc(plan, func(first, second plannedBid) int { return cmp.Compare(first.sendOffset, second.sendOffset) })
	return plan
}

func pickPayload(random *rand.Rand, payloads []Payload) Payload {
	var total float64
	var picked Payload
	for _, payload := range payloads {
		if total += payload.Weight; random.Float64()*total <= payload.Weight {
			picked = payload
		}
	}
	return picked
}
