package proof

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	rules "github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// AuctionStatus is the stage of an auction.
type AuctionStatus = rules.Status

// A scheduled or halted auction may still change. The key of a cancelled one is never released, and that of a locked one is.
const (
	AuctionScheduled = rules.StatusScheduled
	AuctionHalted    = rules.StatusHalted
	AuctionCancelled = rules.StatusCancelled
	AuctionLocked    = rules.StatusLocked
)

// AuctionPermissions are the changes that the exchange may make.
// After the close, a resumption needs Halt or Postpone, and with a new close the latter.
type AuctionPermissions struct {
	Postpone bool `json:"postpone"`
	Halt     bool `json:"halt"`
	Cancel   bool `json:"cancel"`
}

// AuctionTerms never change, and the keypers enforce them.
type AuctionTerms struct {
	// The auction opens at EarliestRound at the earliest and, unless it is cancelled, at LatestRound at the latest.
	EarliestRound network.Round      `json:"earliest_round"`
	LatestRound   network.Round      `json:"latest_round"`
	BeforeClose   AuctionPermissions `json:"before_close"`
	AfterClose    AuctionPermissions `json:"after_close"`
}

// AuctionSummary is the state of an auction at one version.
type AuctionSummary struct {
	Name string `json:"name"`
	// Number counts the auctions of the network from 1. A bid and its receipt have it as their epoch.
	Number uint64 `json:"number"`
	// Identity covers the market, the name, the key and the terms. It replaces the market ID in each signature on the auction's bids.
	Identity network.Hash  `json:"identity"`
	Terms    AuctionTerms  `json:"terms"`
	Version  uint64        `json:"version"`
	Status   AuctionStatus `json:"status"`
	// ClosingRounds is ascending and not empty. Each has a bid set of its own, and all of them count.
	ClosingRounds []network.Round `json:"closing_rounds"`
	// OpeningRound is the latest round while the auction is halted.
	OpeningRound network.Round `json:"opening_round"`
}

// GetClosingRound returns the last closing round, which new bids name.
func (s *AuctionSummary) GetClosingRound() network.Round {
	return s.ClosingRounds[len(s.ClosingRounds)-1]
}

// IsPending reports whether the auction is neither locked nor cancelled.
func (s *AuctionSummary) IsPending() bool {
	return s.Status == AuctionScheduled || s.Status == AuctionHalted
}

// AuctionChange is one command of the exchange.
type AuctionChange struct {
	// Action is create, postpone, halt, resume or cancel.
	Action string `json:"action"`
	// RecordedRound was the latest due round when the registry recorded the command.
	RecordedRound network.Round `json:"recorded_round"`
	ClosingRound  network.Round `json:"closing_round,omitzero"`
	OpeningRound  network.Round `json:"opening_round,omitzero"`
}

// AuctionProof shows that an auction's key was released, who signed it, and when.
type AuctionProof struct {
	// Sharing is the record of the committee that has released the key.
	Sharing network.EndorsedEpoch `json:"sharing"`
	// Release has the number of the auction's lock as its round.
	Release           network.Release       `json:"release"`
	Attestations      []network.Attestation `json:"attestations"`
	LaterAttestations []network.Attestation `json:"later_attestations,omitempty"`
}

// Auction is the verified history of an auction. Its JSON is evidence that VerifyEvidence checks offline, and it must not be modified.
// The history is complete if the auction is locked or cancelled. Otherwise it may have continued.
type Auction struct {
	AuctionSummary
	// ChangeDeadline is the first round in which the auction can no longer change.
	ChangeDeadline network.Round `json:"change_deadline"`
	// Changes has one element for each version.
	Changes []AuctionChange `json:"changes"`
	// OpenedAt and Signers are as in an Opening. They are set if Proof is.
	OpenedAt time.Time `json:"opened_at,omitzero"`
	Signers  []string  `json:"signers,omitempty"`

	// The remaining fields prove the others.
	PublicKey     network.G1             `json:"public_key"`
	LockNumber    uint64                 `json:"lock_number,omitzero"`
	Records       []HexBytes             `json:"records"`
	RosterChanges []network.RosterChange `json:"roster_changes,omitempty"`
	Proof         *AuctionProof          `json:"proof,omitempty"`

	lock *rules.Lock
	// opening is set if Proof is.
	opening *Opening
}

// VerifyAuction returns the auction with name, of the market that chain selects. records are the excerpts of GetAuction.
func VerifyAuction(chain *network.Chain, name string, records [][]byte) (*Auction, error) {
	verified, excerpts := &Auction{RosterChanges: chain.GetChangesAfter(0)}, make([]*rules.Certificate, len(records))
	for index, record := range records {
		var err error
		if excerpts[index], err = rules.ParseCertificate(record); err != nil {
			return nil, fmt.Errorf("auction %.80q: %w", name, err)
		}
		verified.Records = append(verified.Records, record)
	}
	state, err := rules.VerifyHistory(chain, name, excerpts)
	if err != nil {
		return nil, err
	}
	verified.AuctionSummary = AuctionSummary{
		Name: state.Name, Number: uint64(state.Number), Identity: state.Identity, Version: state.Version, Status: state.Status,
		ClosingRounds: state.ClosingRounds, OpeningRound: state.GetOpeningRound(),
		Terms: AuctionTerms{
			state.Terms.EarliestRound, state.Terms.LatestRound, decodePermissions(state.Terms.BeforeClose), decodePermissions(state.Terms.AfterClose),
		},
	}
	verified.PublicKey, verified.ChangeDeadline = state.PublicKey, rules.GetChangeDeadline(chain.Genesis, verified.OpeningRound)
	if verified.lock = state.Lock; state.Lock != nil {
		verified.LockNumber = uint64(state.Lock.Number)
	}
	for _, excerpt := range excerpts {
		for _, operation := range excerpt.Operations {
			if change, isChange := operation.(*rules.Change); isChange {
				verified.Changes = append(verified.Changes, AuctionChange{change.Action.String(), excerpt.Round, change.ClosingRound, change.OpeningRound})
			}
		}
	}
	return verified, nil
}

func decodePermissions(set rules.Permissions) AuctionPermissions {
	return AuctionPermissions{Postpone: set&rules.MayPostpone != 0, Halt: set&rules.MayHalt != 0, Cancel: set&rules.MayCancel != 0}
}

// IsHalted reports whether the last change is a halt, so that the auction takes no bids. Unlike AuctionHalted, this outlasts the lock.
func (a *Auction) IsHalted() bool {
	return len(a.Changes) > 0 && a.Changes[len(a.Changes)-1].Action == rules.ActionHalt.String()
}

// GetTarget returns what the bids of closingRound are sealed to, and fails unless that is a closing round.
func (a *Auction) GetTarget(networkID network.Hash, closingRound network.Round) (bid.Target, error) {
	if !slices.Contains(a.ClosingRounds, closingRound) {
		return bid.Target{}, fmt.Errorf("auction %q has the closing rounds %d, not round %d", a.Name, a.ClosingRounds, closingRound)
	}
	return bid.NewAuctionTarget(networkID, a.Number, a.Identity, a.PublicKey, closingRound), nil
}

// VerifyRelease checks the auction's key and its threshold signature.
func (a *Auction) VerifyRelease(networkID network.Hash, release *network.Release) error {
	switch {
	case a.lock == nil:
		return fmt.Errorf("auction %q is %s, so it has no release", a.Name, a.Status)
	case release.Round != network.Round(a.lock.Number) || release.Epoch != a.lock.Epoch:
		return fmt.Errorf("auction %q has lock %d and sharing %d, but the release has %d and %d", a.Name, a.lock.Number, a.lock.Epoch, release.Round, release.Epoch)
	}
	verifySignature := func(key *network.G2, signature network.G2) error {
		verifier, err := threshold.NewVerifier(a.PublicKey, a.lock.NewPreimage(networkID, key))
		if err != nil {
			return err
		}
		return verifier.Verify(signature)
	}
	if err := errors.Join(verifySignature(nil, release.Key), verifySignature(&release.Key, release.Signature)); err != nil {
		return fmt.Errorf("release of auction %q: %w", a.Name, err)
	}
	return nil
}

// AddProof verifies added, and returns a copy of the auction that has it.
func (a *Auction) AddProof(chain *network.Chain, added AuctionProof) (*Auction, error) {
	if err := a.VerifyRelease(chain.ID, &added.Release); err != nil {
		return nil, err
	}
	sharing, err := chain.VerifyEpoch(added.Sharing)
	if err != nil {
		return nil, fmt.Errorf("sharing of auction %q: %w", a.Name, err)
	} else if sharing.Hash != a.lock.EpochHash {
		return nil, fmt.Errorf("auction %q is locked with the sharing %s, but the proof has %s", a.Name, a.lock.EpochHash, sharing.Hash)
	}
	attested := Proof{Release: added.Release, Attestations: added.Attestations, LaterAttestations: added.LaterAttestations}
	opening, err := attested.verifyAttestations(chain.Genesis.GetTriggerTime(a.OpeningRound), rules.ComputeAttestationID(chain.ID), sharing.Roster)
	if err != nil {
		return nil, fmt.Errorf("proof of auction %q: %w", a.Name, err)
	}
	opened := *a
	opened.Proof, opened.opening, opened.OpenedAt, opened.Signers = &added, opening, opening.OpenedAt, opening.Signers
	return &opened, nil
}

// Verify checks every field of a saved auction of the market that chain selects. It returns
// a value whose other methods can be used, and chain with the roster changes that it lacked.
func (a *Auction) Verify(chain *network.Chain) (*Auction, *network.Chain, error) {
	chain, err := (&ScheduleRecords{RosterChanges: a.RosterChanges}).extendChain(chain)
	if err != nil {
		return nil, nil, err
	}
	records := make([][]byte, len(a.Records))
	for index, record := range a.Records {
		records[index] = record
	}
	verified, err := VerifyAuction(chain, a.Name, records)
	if err == nil && a.Proof != nil {
		verified, err = verified.AddProof(chain, *a.Proof)
	}
	if err != nil {
		return nil, nil, err
	}
	verified.RosterChanges = a.RosterChanges
	return verified, chain, a.checkClaims(verified)
}

// checkClaims compares the JSON, so that it cannot miss a field.
func (a *Auction) checkClaims(verified *Auction) error {
	var claimed, shown map[string]json.RawMessage
	if err := errors.Join(json.Unmarshal(requireValue(json.Marshal(a)), &claimed), json.Unmarshal(requireValue(json.Marshal(verified)), &shown)); err != nil {
		return err
	}
	for _, fields := range []map[string]json.RawMessage{claimed, shown} {
		for name := range fields {
			if !bytes.Equal(claimed[name], shown[name]) {
				return fmt.Errorf("auction %q: field %q is %.80q, but the signed data shows %.80q", verified.Name, name, claimed[name], shown[name])
			}
		}
	}
	return nil
}

// selectBids returns the chain against which to verify a statement about the bids of the auction with identity, or of a round if that is zero.
func selectBids(chain *network.Chain, identity network.Hash) (*network.Chain, error) {
	switch identity {
	case network.Hash{}:
		return chain, nil
	case chain.MarketID:
		return nil, errors.New("auction_identity is the market's ID")
	}
	return chain.SelectAuction(identity), nil
}
