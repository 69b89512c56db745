package proof

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxSavedObjectSize bounds one JSON object about bids. It allows the bid hashes of the largest round, and over 2,000 roster changes of 64 keypers.
const maxSavedObjectSize = 144 << 20

var errNoEvidence = errors.New("expected a proof file, a round export, an inclusion proof or a receipt")

// SavedBid is what a file states about one bid. None of it counts before Verify has accepted it.
type SavedBid struct {
	// Position counts the JSON objects of the file from 1. In JSON Lines without blank lines it is the line number.
	Position int
	fields   savedFields
}

// savedFields is the union of the forms in which the CLI, the SDKs and the HTTP API describe a bid.
type savedFields struct {
	// An SDK and the HTTP API give an inclusion proof by itself, and the CLI nests it.
	Inclusion
	Nested  *Inclusion    `json:"inclusion"`
	Receipt *Receipt      `json:"receipt"`
	Sealed  HexBytes      `json:"sealed"`
	Release *savedRelease `json:"release"`
	Auction *Auction      `json:"auction"`

	// These are the conclusions of whoever saved the file. A reader sees them first, so they must be right.
	BidHash  *network.Hash  `json:"bid_hash"`
	BidID    *bid.ID        `json:"bid_id"`
	Round    *network.Round `json:"round"`
	Epoch    *network.Epoch `json:"epoch"`
	Included *bool          `json:"included"`
	Anchored *bool          `json:"anchored"`
	Status   *BidStatus     `json:"status"`
	Payload  *HexBytes      `json:"payload"`

	// Nobody signs these parts of a lookup, of a verdict and of a line of "bid stream".
	ClosedRound  *network.Round `json:"closed_round"`
	ExpiredRound *network.Round `json:"expired_round"`
	Refusal      map[string]any `json:"refusal"`
	Error        *string        `json:"error"`
	Reason       *string        `json:"reason"`
	Line         *uint64        `json:"line"`
	ClientID     *string        `json:"client_id"`
	// These are set for the verdicts of a response that warns of marked rounds, or of marked auctions.
	hasIncompleteRounds, hasIncompleteAuctions bool
}

type savedRelease struct {
	network.Release
	TriggerTime string `json:"trigger_time"`
}

// ReadSavedBids calls visit for each bid that input describes. input is any number of receipts, verdicts, lookups
// and inclusion proofs of the CLI, either SDK or the HTTP API, such as the JSON Lines of "bid stream" or "bid check".
//
// A crash of the writer can leave a torn line. That is an error, but the lines after it are still visited.
func ReadSavedBids(input io.Reader, visit func(*SavedBid) error) error {
	return readSavedObjects(input, visit, func(position int, _ *savedRounds) error {
		return addPosition(position, errors.New("found a statement about rounds, expected a receipt or an inclusion proof"))
	})
}

// readSavedObjects is ReadSavedBids for input that may also hold objects about rounds.
func readSavedObjects(input io.Reader, visit func(*SavedBid) error, visitRounds func(position int, saved *savedRounds) error) error {
	stream := newJSONStream(input, maxSavedObjectSize)
	var tornLineErr error
	for position := 1; position == 1 || !stream.isAtEnd(); position++ {
		bids, rounds, err := readSavedObject(stream)
		if (errors.As(err, new(*json.SyntaxError)) || errors.Is(err, io.ErrUnexpectedEOF)) && stream.skipLine() {
			tornLineErr = cmp.Or(tornLineErr, addPosition(position, err))
		} else if err != nil {
			return cmp.Or(tornLineErr, addPosition(position, err))
		}
		if rounds != nil {
			if err := visitRounds(position, rounds); err != nil {
				return errors.Join(tornLineErr, err)
			}
		}
		for _, fields := range bids {
			if err := visit(&SavedBid{Position: position, fields: fields}); err != nil {
				return errors.Join(tornLineErr, err)
			}
		}
	}
	return tornLineErr
}

// addPosition leaves the error of a file with a single object short.
func addPosition(position int, err error) error {
	if err == nil || position <= 1 {
		return err
	}
	return fmt.Errorf("object %d: %w", position, err)
}

func readSavedObject(stream *jsonStream) ([]savedFields, *savedRounds, error) {
	var raw json.RawMessage
	if err := stream.readValue(&raw); err != nil {
		return nil, nil, err
	}
	object, err := parseObject(raw)
	if err != nil {
		return nil, nil, err
	}
	if rounds, err := decodeSavedRounds(object); rounds != nil || err != nil {
		return nil, rounds, err
	}
	bids, err := decodeSavedBids(object)
	return bids, nil, err
}

func decodeSavedBids(object map[string]any) ([]savedFields, error) {
	switch {
	case object["genesis_time"] != nil:
		return nil, errNetworkFile
	case object["records"] != nil && object["identity"] != nil:
		object = map[string]any{"auction": object}
	case object["verdicts"] != nil:
		var response struct {
			Verdicts         []savedFields   `json:"verdicts"`
			IncompleteRounds []network.Round `json:"incomplete_rounds"`
			// IncompleteAuctionVerdicts has indexes of Verdicts.
			IncompleteAuctionVerdicts []int `json:"incomplete_auction_verdicts"`
		}
		err := decodeObject(object, &response)
		for index := range response.Verdicts {
			response.Verdicts[index].hasIncompleteRounds = len(response.IncompleteRounds) > 0
			response.Verdicts[index].hasIncompleteAuctions = len(response.IncompleteAuctionVerdicts) > 0
		}
		return response.Verdicts, err
	case object["bid_id"] != nil && object["signature"] != nil:
		sealed := object["sealed"]
		delete(object, "sealed")
		object = map[string]any{"receipt": object, "sealed": sealed}
	}
	flattenAnchor(object, "anchor")
	if err := removeAnchorStatus(object); err != nil {
		return nil, err
	}
	bids := make([]savedFields, 1)
	return bids, decodeObject(object, &bids[0])
}

// GetReceipt returns the unverified receipt, or nil.
func (s *SavedBid) GetReceipt() *Receipt { return s.fields.Receipt }

// Verify checks every signature, and every other field against the signed data. The fields that no signature
// covers are named in the result. It fails with network.ErrUnknownRoster if neither chain nor the file has a roster.
func (s *SavedBid) Verify(chain *network.Chain) (Finding, error) {
	finding, err := s.fields.verify(chain)
	return finding, addPosition(s.Position, err)
}

func (s *savedFields) verify(chain *network.Chain) (Finding, error) {
	evidence := BidEvidence{Receipt: s.Receipt, Sealed: s.Sealed, Auction: s.Auction}
	var err error
	if evidence.Inclusion, err = s.extractInclusion(chain); err != nil {
		return Finding{}, err
	}
	if s.Release != nil {
		evidence.Release = &s.Release.Release
	}
	finding, err := evidence.Verify(chain)
	if AssumeSortedLeaves(err) != nil {
		return Finding{}, err
	}
	finding.Unsigned = s.listUnsignedFields()
	if finding.Kind == FindingUnsigned && finding.Sealed == nil && s.Round != nil {
		finding.Round = *s.Round
	}
	return finding, cmp.Or(s.checkClaims(chain.Genesis, finding), err)
}

// extractInclusion returns a copy of the inclusion proof that names its bid, or nil if there is none.
func (s *savedFields) extractInclusion(chain *network.Chain) (*Inclusion, error) {
	isFlat := s.Root != (BidRoot{}) || s.Leaves != nil || s.BidHashes != nil || s.Anchor != nil || s.Denials != nil || s.LostAnchor != nil || s.Schedule != nil
	switch {
	case isFlat && s.Nested != nil:
		return nil, errors.New("found two inclusion proofs, expected 1")
	case !isFlat && s.Nested == nil:
		return nil, nil
	}
	inclusion := *cmp.Or(s.Nested, &s.Inclusion)
	if inclusion.BidHash == (network.Hash{}) && s.Receipt == nil && s.Sealed == nil {
		switch {
		case s.BidHash != nil:
			inclusion.BidHash = *s.BidHash
		case len(inclusion.Leaves) == 1 && s.Included != nil && *s.Included:
			inclusion.BidHash = inclusion.Leaves[0].BidHash
		default:
			// A leaf may be only the neighbour of an absent bid.
			return nil, errors.New(`the inclusion proof does not name its bid; add the field "bid_hash" with the queried hash`)
		}
	}
	if inclusion.Schedule == nil && (inclusion.Anchor != nil || inclusion.Denials != nil) {
		if err := inclusion.checkUnscheduledAnchor(chain); err != nil {
			return nil, err
		}
		inclusion.Anchor, inclusion.Denials = nil, nil
	}
	return &inclusion, nil
}

func (s *savedFields) listUnsignedFields() (names []string) {
	for _, field := range []struct {
		name  string
		isSet bool
	}{
		{"closed_round", s.ClosedRound != nil}, {"expired_round", s.ExpiredRound != nil}, {"refusal", s.Refusal != nil},
		{"error", s.Error != nil}, {"reason", s.Reason != nil}, {"line", s.Line != nil}, {"incomplete_rounds", s.hasIncompleteRounds},
		{"incomplete_auction_verdicts", s.hasIncompleteAuctions},
		{"client_id", s.ClientID != nil || (s.Receipt != nil && s.Receipt.ClientID != "")},
	} {
		if field.isSet {
			names = append(names, field.name)
		}
	}
	return names
}

func (s *savedFields) checkClaims(genesis *network.Genesis, finding Finding) error {
	var shown savedFields
	if described := finding.Receipt; described != nil || finding.Sealed != nil {
		if described == nil {
			described = new(NewReceipt(finding.Sealed))
		}
		shown.BidID, shown.Epoch, shown.BidHash = &described.BidID, &described.Epoch, &described.BidHash
	}
	if finding.Kind == FindingInclusion {
		shown.BidHash, shown.Anchored = &finding.BidHash, &finding.Anchored
	}
	var otherErr error
	if s.Release != nil {
		otherErr = checkTriggerTime(genesis, finding.Round, s.Release.TriggerTime)
	}
	if finding.Status != "" {
		shown.Status = &finding.Status
	}
	if s.AuctionIdentity != (network.Hash{}) {
		otherErr = errors.Join(otherErr, checkClaim("auction_identity", &s.AuctionIdentity, &finding.AuctionIdentity))
	}
	return errors.Join(otherErr,
		checkClaim("bid_hash", s.BidHash, shown.BidHash), checkClaim("bid_id", s.BidID, shown.BidID),
		checkClaim("round", s.Round, &finding.Round), checkClaim("epoch", s.Epoch, shown.Epoch),
		checkClaim("included", s.Included, finding.Included), checkClaim("anchored", s.Anchored, shown.Anchored),
		checkClaim("status", s.Status, shown.Status), checkClaim("payload", formatOptional(s.Payload), formatOptional(finding.Payload)))
}

func formatOptional(data *HexBytes) *string {
	if data == nil {
		return nil
	}
	return new(fmt.Sprintf("%x", []byte(*data)))
}

func checkClaim[T comparable](field string, claimed, shown *T) error {
	switch {
	case claimed == nil:
		return nil
	case shown == nil:
		return fmt.Errorf("field %q is %.80s, but no signed data shows that", field, fmt.Sprint(*claimed))
	case *claimed != *shown:
		return fmt.Errorf("field %q is %.80s, but the signed data shows %.80s", field, fmt.Sprint(*claimed), fmt.Sprint(*shown))
	}
	return nil
}
