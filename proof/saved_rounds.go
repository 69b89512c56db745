package proof

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// savedRounds is a GetProofs, GetRound or GetAssignment response, or a release as the CLI and the SDKs give it.
type savedRounds struct {
	Proofs   []*Proof       `json:"proofs"`
	Release  *savedRelease  `json:"release"`
	Schedule *savedSchedule `json:"schedule"`
	// Nobody signs when the CLI has received a release.
	ReceivedAt *string `json:"received_at"`
}

type savedSchedule struct {
	RosterChanges []network.RosterChange `json:"roster_changes"`
	Entries       []savedEntry           `json:"entries"`
}

type savedEntry struct {
	Assignment network.SignedAssignment `json:"assignment"`
	Epoch      network.EndorsedEpoch    `json:"epoch"`
}

// decodeSavedRounds returns nil if object, a result of parseObject, is about a bid.
func decodeSavedRounds(object map[string]any) (*savedRounds, error) {
	switch {
	case object["assignment"] != nil:
		object = map[string]any{"schedule": map[string]any{"entries": []any{object}}}
	case object["key"] != nil && object["signature"] != nil:
		receivedAt := object["received_at"]
		delete(object, "received_at")
		object = map[string]any{"release": object, "received_at": receivedAt}
	case object["proofs"] != nil:
	case object["release"] == nil || object["sealed"] != nil || object["receipt"] != nil || object["inclusion"] != nil || object["root"] != nil:
		return nil, nil
	}
	for _, proof := range listObjects(object["proofs"]) {
		flattenAnchor(proof, "anchor")
		flattenAnchor(proof, "lost_anchor")
		if err := removeAnchorStatus(proof); err != nil {
			return nil, err
		}
	}
	schedule, _ := object["schedule"].(map[string]any)
	for _, entry := range listObjects(schedule["entries"]) {
		// The HTTP API puts an epoch's record beside its endorsements.
		if record, isObject := entry["epoch"].(map[string]any); isObject && record["record"] == nil {
			entry["epoch"] = map[string]any{"record": record, "endorsements": record["endorsements"]}
			delete(record, "endorsements")
		}
	}
	var saved savedRounds
	if err := decodeObject(object, &saved); err != nil {
		return nil, err
	}
	if index := slices.Index(saved.Proofs, nil); index >= 0 {
		return nil, fmt.Errorf("proof %d is null", index+1)
	}
	return &saved, nil
}

func listObjects(list any) (objects []map[string]any) {
	elements, _ := list.([]any)
	for _, element := range elements {
		if object, isObject := element.(map[string]any); isObject {
			objects = append(objects, object)
		}
	}
	return objects
}

// flattenAnchor converts the anchor at key from the HTTP API's form, which nests its bid set.
func flattenAnchor(holder map[string]any, key string) {
	anchor, _ := holder[key].(map[string]any)
	if set, isNested := anchor["bid_set"].(map[string]any); isNested && len(anchor) == 2 && set["signatures"] == nil {
		set["signatures"], holder[key] = anchor["signatures"], set
	}
}

func (s *savedRounds) hasStatement() bool { return len(s.Proofs) > 0 || s.Release != nil }

// verifySchedule returns chain with the saved roster changes, and the saved entries.
func (s *savedRounds) verifySchedule(chain *network.Chain) (_ *network.Chain, entries []*network.ScheduleEntry, err error) {
	if s.Schedule == nil {
		return chain, nil, nil
	}
	if chain, err = (&ScheduleRecords{RosterChanges: s.Schedule.RosterChanges}).extendChain(chain); err != nil {
		return nil, nil, err
	}
	for _, saved := range s.Schedule.Entries {
		_, entry, err := (&ScheduleRecords{Epoch: saved.Epoch, Assignment: saved.Assignment}).Verify(chain)
		if err != nil {
			return nil, nil, err
		}
		entries = append(entries, entry)
	}
	return chain, entries, nil
}

var errNoScheduleEntry = errors.New("no file has its signed epoch and assignment; add the response of GetAssignment for that round")

func findEntry(entries []*network.ScheduleEntry, round network.Round) (*network.ScheduleEntry, error) {
	for _, entry := range entries {
		if entry.Assignment.Contains(round) {
			return entry, nil
		}
	}
	return nil, fmt.Errorf("round %d: %w", round, errNoScheduleEntry)
}

// verifyStatements checks the proofs and the release against entries, which are verified.
func (s *savedRounds) verifyStatements(chain *network.Chain, entries []*network.ScheduleEntry) (findings []Finding, err error) {
	for _, proof := range s.Proofs {
		entry, err := findEntry(entries, proof.Release.Round)
		if err != nil {
			return nil, err
		}
		opening, err := proof.Verify(chain, entry)
		if err != nil {
			return nil, err
		}
		findings = append(findings, newRoundFinding(FindingProof, chain, opening, opening.BidSet))
	}
	if s.Release != nil {
		release := &s.Release.Release
		entry, err := findEntry(entries, release.Round)
		if err == nil {
			err = errors.Join(VerifyRelease(chain, entry, release), checkTriggerTime(chain.Genesis, release.Round, s.Release.TriggerTime))
		}
		if err != nil {
			return nil, err
		}
		findings = append(findings, Finding{Kind: FindingRelease, Round: release.Round, Release: release, chain: chain})
	}
	for index := 0; index < len(findings) && s.ReceivedAt != nil; index++ {
		findings[index].Unsigned = []string{"received_at"}
	}
	return findings, nil
}

type postponedRounds struct {
	fileName string
	position int
	saved    *savedRounds
}

// addSavedRounds postpones saved if it needs another file's rosters or schedule records.
func (s *EvidenceSet) addSavedRounds(fileName string, position int, saved *savedRounds) error {
	chain, entries, err := saved.verifySchedule(s.chain)
	var findings []Finding
	if err == nil {
		findings, err = saved.verifyStatements(chain, entries)
	}
	if errors.Is(err, network.ErrUnknownRoster) || errors.Is(err, errNoScheduleEntry) {
		s.postponedRounds = append(s.postponedRounds, postponedRounds{fileName, position, saved})
		return nil
	} else if err != nil {
		return addPosition(position, err)
	}
	s.addEntries(entries)
	return s.addFindings(fileName, findings)
}

func (s *EvidenceSet) addEntries(entries []*network.ScheduleEntry) {
	for _, entry := range entries {
		if _, err := findEntry(s.entries, entry.Assignment.FirstRound); err != nil {
			s.entries = append(s.entries, entry)
		}
	}
}

func (s *EvidenceSet) addFindings(fileName string, findings []Finding) (err error) {
	for index := 0; index < len(findings) && err == nil; index++ {
		err = s.addFinding(fileName, findings[index])
	}
	return err
}

func (s *EvidenceSet) verifyPostponedRounds() error {
	for _, waiting := range s.postponedRounds {
		chain, entries, err := waiting.saved.verifySchedule(s.longestChain)
		if err != nil {
			return addFileName(waiting.fileName, addPosition(waiting.position, err))
		}
		s.longestChain = chain
		s.addEntries(entries)
	}
	for _, waiting := range s.postponedRounds {
		findings, err := waiting.saved.verifyStatements(s.longestChain, s.entries)
		if err == nil {
			err = s.addFindings(waiting.fileName, findings)
		}
		if err != nil {
			return addFileName(waiting.fileName, addPosition(waiting.position, err))
		}
	}
	s.postponedRounds = nil
	return nil
}
