package scenario

import (
	"encoding/json"
	"math"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Figure is a measured number. A missing result is infinite, and null in JSON.
type Figure float64

// MarshalJSON implements json.Marshaler.
func (f Figure) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(f), 0) || math.IsNaN(float64(f)) {
		return []byte("null"), nil
	}
	scale := 1e3
	if math.Abs(float64(f)) < 1 {
		scale = 1e6 // Shares are compared with bounds such as 0.001.
	}
	return json.Marshal(math.Round(float64(f)*scale) / scale)
}

// Latency summarises a set of latencies in milliseconds, by nearest rank.
type Latency struct {
	P50 Figure `json:"p50"`
	P99 Figure `json:"p99"`
	Max Figure `json:"max"`
}

func summarize(samples []Figure) Latency {
	if len(samples) == 0 {
		return Latency{}
	}
	slices.Sort(samples)
	getPercentile := func(percent int) Figure { return samples[(len(samples)*percent+99)/100-1] }
	return Latency{P50: getPercentile(50), P99: getPercentile(99), Max: getPercentile(100)}
}

func measureMillis(start, end checker.Instant) Figure {
	if end == 0 {
		return Figure(math.Inf(1))
	}
	return Figure(end.Sub(start).Seconds() * 1000)
}

// RoundResult is what clients measured for one round, from its trigger time.
type RoundResult struct {
	Market      string        `json:"market,omitempty"`
	Round       network.Round `json:"round"`
	Epoch       network.Epoch `json:"epoch"`
	BidCount    int           `json:"bid_count"`
	ReleaseMs   Figure        `json:"release_ms"`
	PlaintextMs Figure        `json:"plaintext_ms"`
	OpenMs      Figure        `json:"open_ms"`
	Anchored    bool          `json:"anchored"`
}

func listRounds(history *checker.History) []RoundResult {
	var rounds []RoundResult
	for round := history.FirstRound; round <= history.LastRound; round++ {
		missing := measureMillis(0, 0)
		rounds = append(rounds, RoundResult{Market: history.Market, Round: round, ReleaseMs: missing, PlaintextMs: missing, OpenMs: missing})
	}
	isInRun := func(round network.Round) bool { return history.FirstRound <= round && round <= history.LastRound }
	for _, stream := range history.Streams {
		for _, delivery := range stream.Deliveries {
			if round := delivery.Release.Round; stream.Timely && isInRun(round) {
				result := &rounds[round-history.FirstRound]
				result.Epoch, result.ReleaseMs = delivery.Release.Epoch, measureMillis(history.GetTriggerTime(round), delivery.ReceivedAt)
			}
		}
	}
	for _, opening := range history.Openings {
		if round := opening.Release.Round; opening.Live && isInRun(round) {
			result := &rounds[round-history.FirstRound]
			result.BidCount, result.OpenMs = len(opening.Bids), measureMillis(history.GetTriggerTime(round), opening.ReceivedAt)
			result.PlaintextMs = measureMillis(history.GetTriggerTime(round), opening.PlaintextAt)
			result.Anchored = opening.Anchor != nil
		}
	}
	return rounds
}

// Summary holds the figures of the rounds due, and the bids scheduled, in one interval.
type Summary struct {
	RoundCount        int `json:"round_count"`
	KeyChangeCount    int `json:"key_change_count"`
	AcknowledgedCount int `json:"acknowledged_count"`
	OpenedCount       int `json:"opened_count"`
	// TooLateCount counts bids that lost the race with their cutoff, and RefusedCount all other refusals.
	TooLateCount int `json:"too_late_count"`
	RefusedCount int `json:"refused_count"`
	UnknownCount int `json:"unknown_count"`
	// These four are fractions of all bids, and add up to 1.
	AcknowledgedShare Figure `json:"acknowledged_share"`
	TooLateShare      Figure `json:"too_late_share"`
	RefusedShare      Figure `json:"refused_share"`
	UnknownShare      Figure `json:"unknown_share"`
	// An auction is one round of one market. AnchoredShare is the fraction of them that opened with an anchor.
	AuctionCount  int    `json:"auction_count"`
	AnchoredCount int    `json:"anchored_count"`
	AnchoredShare Figure `json:"anchored_share"`
	// CutoffMarginMs is the largest of all markets.
	CutoffMarginMs Figure `json:"cutoff_margin_ms"`
	// FollowUpCount counts the checked answers to later questions about bids.
	FollowUpCount int `json:"follow_up_count"`
	// LateAdmissionMs is the longest time after its trigger at which an acknowledged bid was sent.
	LateAdmissionMs Figure `json:"late_admission_ms"`
	// BacklogMs is the longest time from the end of an outage to a release that it held up.
	BacklogMs Figure `json:"backlog_ms"`
	// BacklogOpenMs is the same for the opening of such a round.
	BacklogOpenMs Figure `json:"backlog_open_ms"`

	OpenMs       Latency `json:"open_ms"`
	PlaintextMs  Latency `json:"plaintext_ms"`
	ReleaseMs    Latency `json:"release_ms"`
	AckMs        Latency `json:"ack_ms"`
	SubscriberMs Latency `json:"subscriber_ms"`
	// AckMs covers every bid. Each of these covers only the bids with its outcome.
	AcknowledgedMs Latency `json:"acknowledged_ms"`
	TooLateMs      Latency `json:"too_late_ms"`
	RefusedMs      Latency `json:"refused_ms"`
	// These add the cutoff margin, which traders lose from their bidding time.
	OpenFromCutoffMs      Latency `json:"open_from_cutoff_ms"`
	PlaintextFromCutoffMs Latency `json:"plaintext_from_cutoff_ms"`
	ReleaseFromCutoffMs   Latency `json:"release_from_cutoff_ms"`
	// SendLagMs is the load generator's own delay, which AckMs includes.
	SendLagMs Latency `json:"send_lag_ms"`
}

// intervalSamples collects the counts and latencies of one interval, from one market or from several.
type intervalSamples struct {
	summary                     Summary
	opens, plaintexts, releases roundSamples
	sendLags, subscribers       []Figure
	// These hold the time until each bid had that outcome.
	acknowledged, tooLate, refused []Figure
}

// roundSamples holds one latency of each round from two starting points.
type roundSamples struct{ fromTrigger, fromCutoff []Figure }

func (s *roundSamples) addSample(fromTrigger, margin Figure) {
	s.fromTrigger, s.fromCutoff = append(s.fromTrigger, fromTrigger), append(s.fromCutoff, fromTrigger+margin)
}

func (s *roundSamples) computeLatencies() (fromTrigger, fromCutoff Latency) {
	return summarize(s.fromTrigger), summarize(s.fromCutoff)
}

// addHistory adds the rounds that were due, and the bids that were scheduled, after start and until end.
func (s *intervalSamples) addHistory(history *checker.History, start, end checker.Instant) {
	contains := func(instant checker.Instant) bool { return start < instant && instant <= end }
	s.addRounds(history, contains)
	for _, stream := range history.Streams {
		for _, delivery := range stream.Deliveries {
			if due := history.GetTriggerTime(delivery.Release.Round); !stream.Timely && !stream.Final && contains(due) {
				s.subscribers = append(s.subscribers, measureMillis(due, delivery.ReceivedAt))
			}
		}
	}
	for index := range history.Bids {
		if bid := &history.Bids[index]; contains(bid.ScheduledAt) {
			s.addBid(bid, history.GetTriggerTime(bid.Round))
		}
	}
	for index := range history.FollowUps {
		if contains(history.FollowUps[index].Bid.ScheduledAt) {
			s.summary.FollowUpCount++
		}
	}
}

func (s *intervalSamples) addRounds(history *checker.History, contains func(checker.Instant) bool) {
	summary, rounds, margin := &s.summary, listRounds(history), Figure(history.CutoffMargin.Milliseconds())
	roundCount, keyChangeCount := 0, 0
	for index, round := range rounds {
		due := history.GetTriggerTime(round.Round)
		if !contains(due) {
			continue
		}
		roundCount++
		summary.OpenedCount += round.BidCount
		if round.Anchored {
			summary.AnchoredCount++
		}
		if index > 0 && round.Epoch > rounds[index-1].Epoch {
			keyChangeCount++
		}
		if earliest := history.GetEarliestRelease(round.Round); earliest > due {
			summary.BacklogMs = max(summary.BacklogMs, round.ReleaseMs-measureMillis(due, earliest))
			summary.BacklogOpenMs = max(summary.BacklogOpenMs, round.OpenMs-measureMillis(due, earliest))
		}
		s.opens.addSample(round.OpenMs, margin)
		s.plaintexts.addSample(round.PlaintextMs, margin)
		s.releases.addSample(round.ReleaseMs, margin)
	}
	summary.AuctionCount += roundCount
	summary.RoundCount, summary.KeyChangeCount = roundCount, max(summary.KeyChangeCount, keyChangeCount)
	summary.CutoffMarginMs = max(summary.CutoffMarginMs, margin)
}

func (s *intervalSamples) addBid(bid *checker.Bid, due checker.Instant) {
	s.sendLags = append(s.sendLags, measureMillis(bid.ScheduledAt, bid.SentAt))
	switch latency := measureMillis(bid.ScheduledAt, max(bid.AnsweredAt, bid.ScheduledAt)); bid.Outcome {
	case checker.OutcomeAcknowledged:
		s.acknowledged = append(s.acknowledged, latency)
		s.summary.LateAdmissionMs = max(s.summary.LateAdmissionMs, measureMillis(due, bid.SentAt))
	case checker.OutcomeTooLate:
		s.tooLate = append(s.tooLate, latency)
	case checker.OutcomeUnknown:
		s.summary.UnknownCount++
	default:
		s.refused = append(s.refused, latency)
	}
}

func (s *intervalSamples) computeSummary() Summary {
	summary := s.summary
	summary.OpenMs, summary.OpenFromCutoffMs = s.opens.computeLatencies()
	summary.PlaintextMs, summary.PlaintextFromCutoffMs = s.plaintexts.computeLatencies()
	summary.ReleaseMs, summary.ReleaseFromCutoffMs = s.releases.computeLatencies()
	summary.SubscriberMs, summary.SendLagMs = summarize(s.subscribers), summarize(s.sendLags)
	summary.AnchoredShare = Figure(summary.AnchoredCount) / Figure(max(summary.AuctionCount, 1))

	summary.AcknowledgedCount, summary.TooLateCount, summary.RefusedCount = len(s.acknowledged), len(s.tooLate), len(s.refused)
	summary.AcknowledgedMs, summary.TooLateMs, summary.RefusedMs = summarize(s.acknowledged), summarize(s.tooLate), summarize(s.refused)
	missing := slices.Repeat([]Figure{measureMillis(0, 0)}, summary.RefusedCount+summary.UnknownCount)
	summary.AckMs = summarize(slices.Concat(s.acknowledged, s.tooLate, missing))
	computeShare := func(count int) Figure { return Figure(count) / Figure(max(len(s.sendLags), 1)) }
	summary.AcknowledgedShare, summary.TooLateShare = computeShare(summary.AcknowledgedCount), computeShare(summary.TooLateCount)
	summary.RefusedShare, summary.UnknownShare = computeShare(summary.RefusedCount), computeShare(summary.UnknownCount)
	return summary
}
