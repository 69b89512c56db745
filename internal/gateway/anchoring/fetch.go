package anchoring

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// fetchTimeout is how long a silent registry node can delay a fetch, and so a recovery.
const fetchTimeout = time.Second

// fetchRecords asks every registry node about at most anchor.MaxRequestRoundCount rounds, and returns as soon
// as all are decided. It omits a round without a schedule entry. For the rounds of observed it says when they closed; see anchor.Inquiry.
func (r replica) fetchRecords(ctx context.Context, rounds []network.Round, observed roundset.Set) map[network.Round]*roundCollector {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	collectors := map[network.Round]*roundCollector{}
	request := &peerpb.CountersignatureRequest{CloseLeadsMs: map[uint64]uint32{}, CloseMarginsMs: map[uint64]uint32{}}
	for _, key := range rounds {
		round := setkey.GetRound(key)
		signingID, signingErr := r.auctions.FindSigningID(key)
		entry, err := r.follower.FetchEntry(ctx, round)
		if err != nil || signingErr != nil {
			continue
		}
		collectors[key], request.Rounds = newRoundCollector(signingID, entry.Epoch.Roster), append(request.Rounds, uint64(key))
		if lead, margin, hasLead := r.findCloseLead(round); hasLead && observed.Contains(round) {
			request.CloseLeadsMs[uint64(key)] = uint32(min(lead, anchor.Window).Milliseconds())
			if lead < margin {
				request.CloseMarginsMs[uint64(key)] = uint32(min(margin, anchor.Window).Milliseconds())
			}
		}
	}
	if len(collectors) == 0 {
		return nil
	}
	call := transport.NewCall[peerpb.Countersignatures](r.runtime.Mesh, transport.KindFetchCountersignatures, request)
	open := maps.Clone(collectors)
	for result := range transport.CallAll(ctx, r.follower.ListPeers(network.RoleRegistry), call) {
		if result.Err == nil {
			addResponse(open, result.Peer, result.Value)
		}
		if maps.DeleteFunc(open, func(_ network.Round, collector *roundCollector) bool { return collector.isDurable() }); len(open) == 0 {
			break
		}
	}
	return collectors
}

// findCloseLead returns how long before its trigger time this gateway can have synced a close of round at the earliest, and its margin.
// A late close shows a lead of 0 only in a log that has lost no entry since the round's cutoff: otherwise it may have replaced a timely one.
func (r replica) findCloseLead(round network.Round) (_, margin time.Duration, found bool) {
	lead, found := r.log.FindCloseLead(round)
	now, hasEstimate := r.clock.EstimateTime()
	// The tolerance turns the estimate, which is a lower bound, into an upper bound.
	appendOnlySince := now.Add(trigger.ClockTolerance - r.group.GetAppendOnlyDuration())
	if lead.IsLate && hasEstimate && appendOnlySince.Before(r.runtime.Chain.Genesis.GetTriggerTime(round).Add(-lead.Margin)) {
		return 0, lead.Margin, found
	}
	return lead.Margin, lead.Margin, found
}

// addResponse ignores whatever is invalid in response, or about a round without a collector.
func addResponse(collectors map[network.Round]*roundCollector, from network.Identity, response *peerpb.Countersignatures) {
	copyCounts := map[proof.BidSet]int{}
	for _, encoded := range response.GetCopies() {
		if copied, err := anchor.ParseMessage[anchor.Copy](encoded); err == nil && collectors[copied.Offer.Round] != nil {
			collector := collectors[copied.Offer.Round]
			_ = collector.AddCountersignature(copied.Signer, copied.Countersignature)
			if copyCounts[copied.Offer.BidSet]++; copyCounts[copied.Offer.BidSet] == proof.GetAnchorThreshold(collector.roster) {
				collector.addHolder(from, copied.Offer.BidSet)
			}
		}
	}
	for _, encoded := range response.GetDenials() {
		if denial, err := anchor.ParseMessage[anchor.Denial](encoded); err == nil && collectors[denial.Round] != nil {
			_ = collectors[denial.Round].AddDenial(from, denial)
		}
	}
}

// listUndecidedRounds returns those of rounds that the log has no decision of. It omits and reports the unreadable ones.
func (r replica) listUndecidedRounds(rounds roundset.Set) (undecided []network.Round, unreadable roundset.Set) {
	for _, span := range rounds {
		stored, err := r.readWithoutRepair(span.First, int(span.Count()))
		if err != nil {
			unreadable = unreadable.Union(roundset.Set{span})
			continue
		}
		undecided = append(undecided, slices.DeleteFunc(slices.Collect(roundset.Set{span}.All()), func(round network.Round) bool {
			return stored[round-span.First].IsFinal()
		})...)
	}
	return undecided, unreadable
}
