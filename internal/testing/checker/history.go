// Package checker holds a record of what clients sent and received against the
// promises in docs/promises.md.
//
// It shares only data types with the system under test. Digests, signature
// checks and trigger times are written here a second time, on purpose, so that
// a bug in the product cannot hide itself.
//
// These are the checks of each promise. Clients see no shares, so invalid_share comes from a devnet's counters.
// Those from not_idempotent to root_changed need a scenario with follow-ups.
//
//	1  invalid_share
//	2  early_release, invalid_release, conflicting_release, wrong_round, release_denied,
//	   release_below_threshold, assignment_changed
//	3  late_release, missing_release, out_of_order
//	4  lost_bid, wrong_plaintext, phantom_bid, missing_opening, opening_changed, early_expiry,
//	   bid_after_key, wrong_refusal, refused_bid_opened, not_idempotent, conflict_not_refused,
//	   wrong_lookup, invalid_receipt, wrong_inclusion, root_changed, invalid_mark, lost_mark, unnecessary_mark
//	6  missing_proof, invalid_proof, proof_changed, missing_attestation, early_opened_at, late_opened_at
//	7  invalid_anchor, conflicting_anchor, anchor_mismatch, late_anchor, lost_anchor,
//	   invalid_anchor_status, anchor_status_changed, undecided_round
//	8  late_opening, missing_opening, out_of_order
//
// The promises about auctions, in their order, have these checks in CheckAuctions:
//
//	early_auction_key, invalid_auction_key
//	lost_auction_change, cancelled_auction_opened, refused_change_applied, suspended_auction_bid
//	missing_auction_opening, late_auction_opening, late_auction_change, auction_outside_terms, lost_auction_bid, phantom_auction_bid
//	invalid_auction_proof, missing_auction_attestation, late_auction_proof, invalid_auction_evidence, unnecessary_auction_mark
//
// A Recovery excuses only this: a round may lose what was acknowledged before it, and its anchor, if a gateway
// signs the round as marked; a proof that no survivor held may change; and promise 8 waits for the first leader.
package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// Instant is a Unix time in nanoseconds. 0 means that the event did not happen.
type Instant int64

// Now returns the current time.
func Now() Instant { return Instant(time.Now().UnixNano()) }

// Add returns the instant after duration.
func (i Instant) Add(duration time.Duration) Instant { return i + Instant(duration) }

// Sub returns the time from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }

// History is the record of one market in one run.
type History struct {
	Genesis   network.Genesis
	NetworkID network.Hash
	// Market is empty for the default market. MarketVersion is the roster version that created it.
	Market        string
	MarketVersion uint64
	// FirstRound to LastRound must be released, opened and proved by the end of the run.
	FirstRound, LastRound network.Round
	// ClockTolerance is the largest difference between the recorder's clock and the registry's.
	ClockTolerance time.Duration
	// Outages lists when the conditions of promise 3 did not hold, in order of time.
	Outages []Outage
	// GatewayOutages lists when no majority of the gateways was up and connected, which suspends only promise 8.
	GatewayOutages []Outage
	// LeaderOutages lists when the registry had no leader, which suspends only the deadline of an auction.
	LeaderOutages []Outage
	// ProofOutages lists when the keypers' attestations could not reach the gateways, which suspends only the deadline of an auction's proof.
	ProofOutages []Outage
	// ScheduleOutages lists when the registry had no leader or reached too few keypers to extend the schedule.
	ScheduleOutages []Outage
	// RegistryAbsences lists when any registry node was not up and connected, which delays the decision about an anchor.
	RegistryAbsences []Outage
	// Recoveries are those of this market, in order of time. Gateways may sign their marks.
	Recoveries []Recovery
	Gateways   []network.Identity
	// NonVoters holds those of Gateways that have no vote in the last roster.
	NonVoters []network.Identity
	// Restarts holds the times of each node's restarts. If it is nil, any outage may have restarted every node.
	Restarts map[network.Identity][]Instant
	// FullDisks lists when full disks left no majority of the gateways that could store a bid.
	FullDisks []Outage
	// KeyperAbsences lists when each keyper could not attest, or attested what it has lost since. Only the node simulation knows that.
	KeyperAbsences map[network.Identity][]Outage
	// RegistryLostAt is when a registry majority last started without its records, or 0.
	RegistryLostAt Instant
	// BidRetention is how long after its trigger time a round must keep its bids. 0 means for the whole run.
	BidRetention time.Duration
	// CutoffMargin is the margin that the gateways published.
	CutoffMargin time.Duration

	Assignments []Assignment
	Bids        []Bid
	FollowUps   []FollowUp
	Queries     []Query
	Streams     []Stream
	Openings    []Opening
	Proofs      []Proof
	// UnservedRounds is in order of time. It covers the nodes of all markets.
	UnservedRounds []UnservedRound
	// Absent lists keypers that were down at the end, whose attestations may be missing.
	Absent []network.Identity
	// InvalidShareCount sums the shares that any node found invalid. A BLS share is
	// unique, so of two different shares for a round at least one is invalid.
	InvalidShareCount int
	// Crashes lists the nodes that exited without a fault that explains it.
	Crashes []string
}

// Outage is an interval without a connected threshold of keypers or majority of a Raft group.
type Outage struct {
	Start, End Instant
	// BelowThreshold is set if no key can be computed during the interval.
	BelowThreshold bool
	// WithoutRegistry is set if no registry majority runs, so that no round is triggered during the interval.
	WithoutRegistry bool
}

// Assignment is one node's answer about the epoch of a range of rounds.
type Assignment struct {
	FirstRound, LastRound network.Round
	Epoch                 network.Epoch
	PublicKey             network.G1
	Threshold             int
	Keypers, Registries   []network.Identity
}

// Outcome is the end of a submission as its trader saw it.
type Outcome uint8

// The outcomes.
const (
	OutcomeUnknown Outcome = iota
	OutcomeAcknowledged
	OutcomeTooLate
	// OutcomeOverloaded is an explicit refusal for rate or capacity.
	OutcomeOverloaded
	// OutcomeUnscheduled is a refusal for a round beyond the schedule.
	OutcomeUnscheduled
	// OutcomeRefused is any other refusal, which a well-formed bid must never get.
	OutcomeRefused
)

// Bid is one submission of a well-formed bid by an enrolled trader.
type Bid struct {
	Trader      network.Identity
	ID          [16]byte
	Round       network.Round
	PayloadHash network.Hash
	// ScheduledAt is when the open-loop generator should have sent the bid.
	ScheduledAt, SentAt, AnsweredAt Instant
	Outcome                         Outcome
	Error                           string
	// IsRefusedAsMarked is set if a gateway answered with RefusalIncompleteRoundClosed.
	IsRefusedAsMarked bool
}

// FollowUpKind is a question about a bid that was submitted before.
type FollowUpKind string

// The questions. A conflict is the submission of other content under the ID of an acknowledged bid.
const (
	FollowUpResubmission FollowUpKind = "resubmission"
	FollowUpConflict     FollowUpKind = "conflict"
	FollowUpLookup       FollowUpKind = "lookup"
	FollowUpInclusion    FollowUpKind = "inclusion"
)

// The refusals that a follow-up may get.
const (
	RefusalConflict = "REFUSAL_REASON_ID_CONFLICT"
	RefusalTooLate  = "REFUSAL_REASON_TOO_LATE"
	// RefusalIncompleteRoundClosed replaces RefusalTooLate for a marked round.
	RefusalIncompleteRoundClosed = "REFUSAL_REASON_INCOMPLETE_ROUND_CLOSED"
	// RefusalRateLimited is true only for a bid that is not stored.
	RefusalRateLimited = "REFUSAL_REASON_RATE_LIMITED"
	// RefusalDiskSpace is the reason RATE_LIMITED with this limit.
	RefusalDiskSpace = "LIMIT_DISK_SPACE"
)

// FollowUp is one gateway's final answer to a question that was sent after Bid had its outcome.
type FollowUp struct {
	Kind       FollowUpKind
	Bid        Bid
	BidHash    network.Hash
	Node       string
	Gateway    network.Identity
	AnsweredAt Instant

	Receipt   *proof.Receipt
	Inclusion *proof.Inclusion
	// Refusal is the reason of a verdict, or the error of the call.
	Refusal string
	// ClosedRound is set by a lookup.
	ClosedRound network.Round
	// Expired is set if the gateway answered that the round is past its retention.
	Expired bool
}

// Query is one request for one round at one node.
type Query struct {
	Node               string
	Round              network.Round
	SentAt, AnsweredAt Instant
	// Release is nil if the query failed.
	Release   *network.Release
	Retryable bool
	Error     string
}

// UnservedRound states that no keyper or gateway served Round, or a later one, at the instant At.
type UnservedRound struct {
	Round network.Round
	At    Instant
}

// Stream is what one subscriber received, starting at History.FirstRound.
type Stream struct {
	Name       string
	Deliveries []Delivery
	// Timely marks a subscriber that fails over, for which promise 3 holds.
	Timely bool
	// Final marks a node's whole history, read after the network had settled.
	Final bool
}

// Delivery is one release on a stream.
type Delivery struct {
	Release    network.Release
	ReceivedAt Instant
}

// Opening is one complete opened round at the exchange.
type Opening struct {
	Release network.Release
	// SentAt is the start of a call that goes on through failures of the gateways, or 0.
	SentAt, ReceivedAt Instant
	// PlaintextAt is when the early call delivered a live opening. ReceivedAt also waits for its release.
	PlaintextAt Instant
	// Live marks the SDK's stream of opened rounds. Other openings are repeated later, at Node.
	Live bool
	// IsSeparate marks the SDK's opening of a round that its stream held behind an earlier one. It has no Node.
	IsSeparate bool
	Node       string
	Bids       []OpenedBid
	// ByteCount is the size of the payloads of a live opening.
	ByteCount    int
	Anchor       *proof.Anchor
	AnchorStatus proof.AnchorStatus
	Denials      proof.Denials
	// Root is checked only if it is marked as incomplete.
	Root *proof.BidRoot
	// readAt is set if the bids are of an earlier generation than their delivery.
	readAt Instant
}

// getBidsTime returns when the client had the bids, which tells their generation. A recovery can come between that and the release.
func (o *Opening) getBidsTime() Instant { return cmp.Or(o.readAt, o.PlaintextAt, o.ReceivedAt) }

// OpenedBid is one bid of an opening.
type OpenedBid struct {
	Trader      network.Identity
	ID          [16]byte
	Hash        network.Hash
	PayloadHash network.Hash
	Invalid     bool
}

// Proof is one gateway's proof of one round.
type Proof struct {
	Node         string
	Release      network.Release
	Attestations []network.Attestation
	// Later holds the archived attestations outside the proof.
	Later  []network.Attestation
	Anchor *proof.Anchor
	// AnchorStatus is what the gateway has claimed.
	AnchorStatus proof.AnchorStatus
	Denials      proof.Denials
	// IncompleteRoot is set for a marked round.
	IncompleteRoot     *proof.BidRoot
	SentAt, ReceivedAt Instant
	// Final marks a proof fetched after the network had settled.
	Final bool
}

// GetTriggerTime returns when round is due.
func (h *History) GetTriggerTime(round network.Round) Instant {
	return Instant(h.Genesis.Time.UnixNano()).Add(time.Duration(round-1) * time.Duration(h.Genesis.PeriodMillis) * time.Millisecond)
}

// IsExpirable reports whether a gateway may have deleted the bids of round at instant.
func (h *History) IsExpirable(round network.Round, instant Instant) bool {
	return h.BidRetention > 0 && instant.Add(h.ClockTolerance) >= h.GetTriggerTime(round).Add(h.BidRetention)
}

// HasFullDisks reports whether a refusal for disk space that arrives at instant has a true cause.
func (h *History) HasFullDisks(instant Instant) bool {
	return slices.ContainsFunc(h.FullDisks, func(interval Outage) bool {
		return interval.Start < instant.Add(h.ClockTolerance) && instant < interval.End.Add(maxFreeSpaceDelay)
	})
}

// GetEarliestRelease returns the first instant from which round was due and the
// conditions of promise 3 held for ReleaseDeadline.
func (h *History) GetEarliestRelease(round network.Round) Instant {
	return skipOutages(h.Outages, h.GetTriggerTime(round), ReleaseDeadline)
}

// skipOutages returns the first instant from start on that is followed by duration without an outage.
// The outages are in order of their starts.
func skipOutages(outages []Outage, start Instant, duration time.Duration) Instant {
	for _, outage := range outages {
		if outage.End > start && outage.Start < start.Add(duration) {
			start = outage.End
		}
	}
	return start
}
