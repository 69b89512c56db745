package proof

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// FileFormatVersion is the version of the proof files that this package writes.
// Version 1, which it still reads, is the same without anchors.
const FileFormatVersion = 2

// record is one element of a file's "records" array, and has exactly one field set.
// A record follows those that its verification needs.
type record struct {
	RosterChange *network.RosterChange     `json:"roster_change,omitempty"`
	Epoch        *network.EndorsedEpoch    `json:"epoch,omitempty"`
	Assignment   *network.SignedAssignment `json:"assignment,omitempty"`
	Proof        *Proof                    `json:"proof,omitempty"`
}

// Writer streams a proof file: one JSON document that holds consecutive rounds
// and everything between them and the genesis. It does not verify the proofs.
type Writer struct {
	output     *bufio.Writer
	next, last network.Round
	separator  string

	rosterVersion uint64
	entry         *network.ScheduleEntry
}

// NewWriter starts the file for the rounds first to last, inclusive.
func NewWriter(output io.Writer, networkID network.Hash, first, last network.Round) (*Writer, error) {
	if first == 0 || first > last {
		return nil, fmt.Errorf("invalid round range %d to %d", first, last)
	}
	w := &Writer{output: bufio.NewWriter(output), next: first, last: last, separator: "\n"}
	_, err := fmt.Fprintf(w.output, `{"format_version":%d,"network_id":"%s","first_round":%d,"last_round":%d,"records":[`,
		FileFormatVersion, networkID, first, last)
	return w, err
}

// Add appends the proof of the next round. entry covers that round, and chain has verified entry and selects the market.
func (w *Writer) Add(chain *network.Chain, entry *network.ScheduleEntry, proof *Proof) error {
	if round := proof.Release.Round; round != w.next || round > w.last || !entry.Assignment.Contains(round) {
		return fmt.Errorf("proof is for round %d, expected round %d, at most round %d and a schedule entry that covers it", round, w.next, w.last)
	}
	// A market can be newer than the epoch and the assignment of its first rounds.
	neededVersion := max(entry.Epoch.Record.RosterVersion, entry.Assignment.RosterVersion)
	if chain.CheckMarket() == nil {
		neededVersion = max(neededVersion, chain.GetFoundingRoster().Version)
	}
	if proof.IncompleteRoot != nil {
		neededVersion = max(neededVersion, proof.IncompleteRoot.RosterVersion)
	}
	var records []record
	for _, change := range chain.GetChangesAfter(w.rosterVersion) {
		if change.Roster.Version <= neededVersion {
			records, w.rosterVersion = append(records, record{RosterChange: &change}), change.Roster.Version
		}
	}
	if w.entry == nil || w.entry.Epoch.Hash != entry.Epoch.Hash {
		records = append(records, record{Epoch: &entry.Epoch.EndorsedEpoch})
	}
	if w.entry == nil || w.entry.Assignment.Assignment != entry.Assignment.Assignment {
		records = append(records, record{Assignment: &entry.Assignment})
	}
	w.entry = entry
	for _, item := range append(records, record{Proof: proof}) {
		data, err := json.Marshal(item)
		if err == nil {
			_, err = fmt.Fprintf(w.output, "%s%s", w.separator, data)
		}
		if err != nil {
			return fmt.Errorf("write the proof of round %d: %w", w.next, err)
		}
		w.separator = ",\n"
	}
	w.next++
	return nil
}

// Close ends the document and flushes it. It does not close the output.
func (w *Writer) Close() error {
	if w.next <= w.last {
		return fmt.Errorf("proof file lacks the rounds %d to %d", w.next, w.last)
	}
	_, _ = w.output.WriteString("\n]}\n") // Flush returns the first error.
	return w.output.Flush()
}
