package scenario

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

// traderSkew is the Zipf exponent. Of 10,000 traders the busiest sends 15% of the bids.
const traderSkew = 1.1

// plannedBid is one bid, relative to the start of the run.
type plannedBid struct {
	sendOffset time.Duration
	// roundOffset counts from the round that is due at the start.
	roundOffset int32
	trader      int32
	payloadSize int32
}

// createPlan returns one of shareCount shares of the bids of all loads, in order of their send times.
// The union of the shares depends only on the scenario and the period.
func createPlan(scenario *Scenario, period time.Duration, shareIndex, shareCount int) []plannedBid {
	random := rand.New(rand.NewPCG(scenario.Seed, 0))
	traders := rand.NewZipf(random, traderSkew, 1, uint64(scenario.Clients.Traders-1))
	var plan []plannedBid
	bidCount := 0
	for _, load := range scenario.Loads {
		interval := max(load.RoundInterval.Duration, period)
		for offset := load.From.Duration; ; {
			offset += time.Duration(min(random.ExpFloat64()/load.BidsPerSecond, load.To.Seconds()) * float64(time.Second))
			if offset >= load.To.Duration {
				break
			}
			delay := time.Duration(random.Float64() * random.Float64() * float64(load.Spread.Duration))
			triggerOffset := (offset + scenario.Clients.LeadTime.Duration + delay).Truncate(interval) + interval
			maxSize := pickPayload(random, load.Payloads).MaxSize
			planned := plannedBid{
				sendOffset:  offset,
				roundOffset: int32((triggerOffset + period - 1) / period),
				trader:      int32(traders.Uint64()),
				payloadSize: int32(maxSize - random.IntN(maxSize/2+1)),
			}
			owner := bidCount
			if scenario.Clients.OwnConnections {
				owner = int(planned.trader) // This is less even, but a trader's connection is in one process.
			}
			if bidCount++; owner%shareCount == shareIndex {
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
