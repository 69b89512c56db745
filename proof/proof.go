package proof

import (
	"fmt"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// Proof shows that a round opened, who signed its release, and when.
type Proof struct {
	Release network.Release `json:"release"`
	// Attestations are the first threshold that the gateways committed. They change only with MayHaveChanged.
	Attestations []network.Attestation `json:"attestations"`
	// MayHaveChanged is set if the gateways may have lost attestations of the round, so that an earlier proof, which stays
	// valid, may have other signers and another opening time. Nobody signs it, so it is not part of saved evidence.
	MayHaveChanged bool `json:"-"`
	// LaterAttestations name further signers and do not affect OpenedAt.
	LaterAttestations []network.Attestation `json:"later_attestations,omitempty"`
	// Anchor is nil unless the round is known to be anchored. Like a later attestation, it changes nothing else in the proof.
	Anchor *Anchor `json:"anchor,omitempty"`
	// AnchorStatus and Denials are as in an Inclusion.
	AnchorStatus AnchorStatus `json:"-"`
	Denials      Denials      `json:"denials,omitempty"`
	// IncompleteRoot is set only if the round may lack acknowledged bids. It is the root that signs that mark.
	IncompleteRoot *BidRoot `json:"incomplete_root,omitempty"`
	// LostAnchor is as in an Inclusion, and needs IncompleteRoot.
	LostAnchor *Anchor `json:"lost_anchor,omitempty"`
}

// Opening is what a verified proof shows.
type Opening struct {
	network.Release
	TriggerTime time.Time `json:"trigger_time"`
	// OpenedAt is the median of the attested times. The round opened no later,
	// unless more than half of Signers lie.
	OpenedAt time.Time `json:"opened_at"`
	// Signers and LaterSigners are keypers' names, in the order of the proof.
	Signers      []string `json:"signers"`
	LaterSigners []string `json:"later_signers,omitempty"`
	// Anchored is true if BidSet, which is otherwise nil, was fixed before TriggerTime.
	Anchored bool    `json:"anchored"`
	BidSet   *BidSet `json:"bid_set,omitempty"`
	// AnchorStatus, MayBeIncomplete and LostAnchor are as in a Finding.
	AnchorStatus    AnchorStatus `json:"anchor_status"`
	MayBeIncomplete bool         `json:"may_be_incomplete,omitzero"`
	LostAnchor      *Anchor      `json:"lost_anchor,omitempty"`

	anchor *Anchor
}

// Verify checks the release, every attestation and any anchor or denials of a round that entry covers.
func (p *Proof) Verify(chain *network.Chain, entry *network.ScheduleEntry) (*Opening, error) {
	openings, err := VerifyProofs(chain, entry, []*Proof{p})
	if err != nil {
		return nil, err
	}
	return openings[0], nil
}

// VerifyProofs is Proof.Verify for rounds of one entry, with one pairing check for all of them.
func VerifyProofs(chain *network.Chain, entry *network.ScheduleEntry, proofs []*Proof) ([]*Opening, error) {
	releases, openings := make([]network.Release, len(proofs)), make([]*Opening, len(proofs))
	for i, proof := range proofs {
		releases[i] = proof.Release
	}
	err := VerifyReleases(chain, entry, releases)
	for i := 0; i < len(proofs) && err == nil; i++ {
		openings[i], err = proofs[i].verifyAttestations(chain.Genesis.GetTriggerTime(releases[i].Round), chain.ID, entry.Epoch.Roster)
		if anchor := proofs[i].Anchor; anchor != nil && err == nil {
			expected := anchor.BidSet
			expected.Round = releases[i].Round
			openings[i].Anchored, openings[i].BidSet, err = true, &expected, anchor.VerifyBidSet(chain, entry, expected)
		}
		if denials := proofs[i].Denials; len(denials) > 0 && err == nil {
			err = denials.Verify(chain, entry, releases[i].Round)
		}
		if err == nil {
			openings[i].AnchorStatus, openings[i].anchor = GetAnchorStatus(proofs[i].Anchor, proofs[i].Denials), proofs[i].Anchor
			openings[i].MayBeIncomplete, openings[i].LostAnchor = proofs[i].IncompleteRoot != nil, proofs[i].LostAnchor
			err = proofs[i].verifyIncompleteRoot(chain, entry)
		}
	}
	if err != nil {
		return nil, err
	}
	return openings, nil
}

func (p *Proof) verifyIncompleteRoot(chain *network.Chain, entry *network.ScheduleEntry) error {
	root, round := p.IncompleteRoot, p.Release.Round
	switch {
	case root == nil && p.LostAnchor == nil:
		return nil
	case root == nil || !root.MayBeIncomplete || root.Round != round:
		return fmt.Errorf("round %d: incomplete_root is not a marked root of that round", round)
	case p.Anchor != nil && !p.Anchor.HasRoot(*root):
		return fmt.Errorf("round %d: the anchor states other bids than incomplete_root", round)
	}
	if err := root.Verify(chain); err != nil || p.LostAnchor == nil {
		return err
	}
	return p.LostAnchor.VerifyLost(chain, entry, *root)
}

func (p *Proof) verifyAttestations(triggerTime time.Time, attestationID network.Hash, committee *network.Roster) (*Opening, error) {
	round, count := p.Release.Round, len(p.Attestations)
	if count != committee.Threshold {
		return nil, fmt.Errorf("round %d: %d attestations, expected %d", round, count, committee.Threshold)
	}
	var names []string
	var times []time.Time
	seen := make([]bool, len(committee.Keypers))
	attestations := slices.Concat(p.Attestations, p.LaterAttestations)
	releases := slices.Repeat([]*network.Release{&p.Release}, len(attestations))
	isValid := network.VerifyAttestations(attestationID, committee, releases, attestations)
	for i, attestation := range attestations {
		if int(attestation.Keyper) >= len(seen) {
			return nil, fmt.Errorf("round %d: keyper index %d is not below the committee size %d", round, attestation.Keyper, len(seen))
		}
		name := committee.Keypers[attestation.Keyper].Name
		if seen[attestation.Keyper] {
			return nil, fmt.Errorf("round %d: %s attested twice", round, name)
		}
		if !isValid[i] {
			return nil, fmt.Errorf("round %d: invalid attestation of %s", round, name)
		}
		seen[attestation.Keyper] = true
		names, times = append(names, name), append(times, attestation.GetHeldAt())
	}
	slices.SortFunc(times[:count], time.Time.Compare)
	return &Opening{
		Release: p.Release, TriggerTime: triggerTime, OpenedAt: times[count/2],
		Signers: names[:count:count], LaterSigners: names[count:],
	}, nil
}
