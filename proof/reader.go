package proof

import (
	"errors"
	"fmt"
	"io"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxRecordSize is several times the size of the largest roster, also if it is indented.
const maxRecordSize = 8 << 20

// fileReader parses a proof file, and verifies every record except the proofs.
type fileReader struct {
	*jsonStream

	chain *network.Chain
	// callerChain supplies the market to a file of an earlier version, which may lack the roster that created it.
	callerChain *network.Chain
	epoch       *network.VerifiedEpoch
	entry       *network.ScheduleEntry
	// declared is the range in the header, and found is that of the proofs so far.
	declared, found Range
	handleProof     func(*Proof) error
	version         int
	hasAnchor       bool
}

// newFileReader takes only the genesis and the expected market from chain, because a file holds its own rosters.
func newFileReader(chain *network.Chain, input io.Reader) *fileReader {
	return &fileReader{jsonStream: newJSONStream(input, maxRecordSize), chain: chain.Rewind(), callerChain: chain}
}

// getProofChain returns the chain against which the next proof is verified.
func (r *fileReader) getProofChain() *network.Chain {
	if r.chain.CheckMarket() != nil && r.callerChain.CheckMarket() == nil {
		return r.callerChain
	}
	return r.chain
}

var errNetworkFile = errors.New("found a network file, which is not evidence")

// newUnknownFieldError names the files that are easily passed instead of a proof file.
func newUnknownFieldError(name string) error {
	switch name {
	case "round_export":
		return errors.New(`found a round export, which "tuvalo verify" and "tuvalo round audit" read`)
	case "genesis_time":
		return errNetworkFile
	}
	return fmt.Errorf("unknown or repeated field %.64q", name)
}

// readFile accepts the fields in any order, because JSON tools reorder them.
func (r *fileReader) readFile() error {
	fields := map[string]func() error{
		"format_version": r.readFormatVersion,
		"network_id":     r.readNetworkID,
		"first_round":    func() error { return r.readValue(&r.declared.First) },
		"last_round":     func() error { return r.readValue(&r.declared.Last) },
		"records":        r.readRecords,
	}
	if err := r.readDelimiter('{'); err != nil {
		return err
	}
	for r.decoder.More() {
		token, err := r.decoder.Token()
		if err != nil {
			return r.wrapSyntaxError(err)
		}
		name, _ := token.(string)
		readField := fields[name]
		if readField == nil {
			return newUnknownFieldError(name)
		}
		delete(fields, name)
		if err := readField(); err != nil {
			return err
		}
	}
	if err := r.readDelimiter('}'); err != nil {
		return err
	}
	if !r.isAtEnd() {
		return r.wrapSyntaxError(errors.New("unexpected data after the document"))
	}
	for name := range fields {
		return fmt.Errorf("field %q is missing", name)
	}
	if r.hasAnchor && r.version == 1 {
		return errors.New("format_version is 1, but an anchor needs version 2")
	}
	if r.found.First == 0 || r.found != r.declared {
		return fmt.Errorf("holds %d proofs from round %d, but declares the rounds %d to %d", r.found.GetCount(), r.found.First, r.declared.First, r.declared.Last)
	}
	return nil
}

func (r *fileReader) readFormatVersion() error {
	if err := r.readValue(&r.version); err != nil {
		return err
	}
	if r.version < 1 || r.version > FileFormatVersion {
		return fmt.Errorf("format_version is %d, expected 1 to %d", r.version, FileFormatVersion)
	}
	return nil
}

func (r *fileReader) readNetworkID() error {
	var id network.Hash
	if err := r.readValue(&id); err != nil || id == r.chain.ID {
		return err
	}
	return fmt.Errorf("network_id is %s, but the genesis has ID %s", id, r.chain.ID)
}

func (r *fileReader) readRecords() error {
	if err := r.readDelimiter('['); err != nil {
		return err
	}
	for index := 0; r.decoder.More(); index++ {
		var item record
		if err := r.readValue(&item); err != nil {
			return err
		}
		if err := r.applyRecord(item); err != nil {
			return fmt.Errorf("record %d: %w", index, err)
		}
	}
	return r.readDelimiter(']')
}

func (r *fileReader) applyRecord(item record) (err error) {
	switch {
	case item.RosterChange != nil && item == record{RosterChange: item.RosterChange}:
		r.chain, err = r.chain.Extend(*item.RosterChange)
	case item.Epoch != nil && item == record{Epoch: item.Epoch}:
		r.epoch, err = r.chain.VerifyEpoch(*item.Epoch)
	case item.Assignment != nil && item == record{Assignment: item.Assignment}:
		if r.epoch == nil {
			return errors.New("assignment precedes the first epoch")
		}
		r.entry, err = r.chain.VerifyAssignment(*item.Assignment, r.epoch)
	case item.Proof != nil && item == record{Proof: item.Proof}:
		err = r.applyProof(item.Proof)
	default:
		err = errors.New("expected exactly one of roster_change, epoch, assignment and proof")
	}
	return err
}

func (r *fileReader) applyProof(proof *Proof) error {
	round := proof.Release.Round
	switch {
	case r.entry == nil || !r.entry.Assignment.Contains(round):
		return fmt.Errorf("the preceding assignment does not cover round %d", round)
	case r.found.First == 0:
		r.found.First = round
	case round != r.found.Last+1:
		return fmt.Errorf("round %d follows round %d, expected consecutive rounds", round, r.found.Last)
	}
	r.found.Last, r.hasAnchor = round, r.hasAnchor || proof.Anchor != nil
	return r.handleProof(proof)
}
