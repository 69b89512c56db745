package proof

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// The first field tells the two streamed formats from the others.
var (
	exportPattern    = regexp.MustCompile(`^\x{feff}?\s*\{\s*"round_export"`)
	proofFilePattern = regexp.MustCompile(`^\x{feff}?\s*\{\s*"(format_version|network_id|first_round|last_round|records)"`)
)

// EvidenceSet verifies several files together, in any order: they must
// agree on the bids of each round, and one may hold the rosters that another needs.
type EvidenceSet struct {
	chain *network.Chain
	visit func(fileName string, finding Finding) error
	// longestChain has the most rosters that any file has shown.
	longestChain *network.Chain
	// postponed holds the receipts that name a roster beyond chain.
	postponed []postponedBid
	// rounds is nil if no round can occur twice, so that a single proof file takes constant memory.
	rounds map[network.Round]statedBids
}

type postponedBid struct {
	fileName string
	saved    *SavedBid
}

type statedBids struct {
	fileName        string
	root, orderHash network.Hash
}

// NewEvidenceSet returns a set for fileCount files of the market that chain selects. It calls visit for each
// finding. The evidence is valid only if every AddFile, and then Finish, returns nil.
func NewEvidenceSet(chain *network.Chain, fileCount int, visit func(fileName string, finding Finding) error) *EvidenceSet {
	set := &EvidenceSet{chain: chain, longestChain: chain, visit: visit}
	if fileCount > 1 {
		set.rounds = map[network.Round]statedBids{}
	}
	return set
}

// AddFile verifies a proof file, a round export, or what ReadSavedBids reads. Errors start with fileName, if it is set.
func (s *EvidenceSet) AddFile(ctx context.Context, fileName string, input io.Reader) (err error) {
	buffered := bufio.NewReader(input)
	start, _ := buffered.Peek(buffered.Size()) // A lasting error recurs below.
	switch {
	case proofFilePattern.Match(start):
		_, err = verifyProofFile(ctx, s.chain, buffered, func(chain *network.Chain, opening *Opening, _ Progress) error {
			return s.addFinding(fileName, newRoundFinding(FindingProof, chain, opening, opening.BidSet))
		})
	case exportPattern.Match(start):
		err = s.addExport(ctx, fileName, buffered)
	default:
		err = s.addSavedBids(ctx, fileName, buffered)
	}
	return addFileName(fileName, err)
}

// Finish verifies the receipts that have waited for the rosters of other files.
func (s *EvidenceSet) Finish() error {
	for _, waiting := range s.postponed {
		finding, err := waiting.saved.Verify(s.longestChain)
		if err == nil {
			err = s.addFinding(waiting.fileName, finding)
		}
		if err != nil {
			return addFileName(waiting.fileName, err)
		}
	}
	s.postponed = nil
	return nil
}

func addFileName(fileName string, err error) error {
	if err == nil || fileName == "" {
		return err
	}
	return fmt.Errorf("%s: %w", fileName, err)
}

func (s *EvidenceSet) addExport(ctx context.Context, fileName string, input io.Reader) error {
	audit, err := AuditMarketRound(ctx, s.chain, input, func(AuditedBid) error { return nil })
	if err != nil {
		return err
	}
	finding := newRoundFinding(FindingExport, audit.chain, audit.Opening, &audit.BidSet)
	finding.MayBeIncomplete, finding.LostAnchor = audit.SignedRoot.MayBeIncomplete, audit.LostAnchor
	return s.addFinding(fileName, finding)
}

func (s *EvidenceSet) addSavedBids(ctx context.Context, fileName string, input io.Reader) error {
	if s.rounds == nil {
		s.rounds = map[network.Round]statedBids{}
	}
	hasSignature := false
	err := ReadSavedBids(input, func(saved *SavedBid) error {
		finding, err := saved.Verify(s.chain)
		hasSignature = hasSignature || finding.Kind != FindingUnsigned
		if errors.Is(err, network.ErrUnknownRoster) {
			s.postponed, err = append(s.postponed, postponedBid{fileName, saved}), nil
		} else if err == nil {
			err = s.addFinding(fileName, finding)
		}
		return cmp.Or(err, context.Cause(ctx))
	})
	if err == nil && !hasSignature {
		return errNoEvidence
	}
	return err
}

func (s *EvidenceSet) addFinding(fileName string, finding Finding) error {
	if finding.chain.GetLatestRoster().Version > s.longestChain.GetLatestRoster().Version {
		s.longestChain = finding.chain
	}
	if err := s.visit(fileName, finding); err != nil || finding.BidCount == nil || s.rounds == nil {
		return err
	}
	other, found := s.rounds[finding.Round]
	hasOrder, otherHasOrder := finding.orderHash != network.Hash{}, other.orderHash != network.Hash{}
	switch {
	case found && other.root != finding.BidRoot:
		return fmt.Errorf("contradicts %s: both are validly signed, but round %d has the bid roots %s and %s",
			cmp.Or(other.fileName, "an earlier object"), finding.Round, finding.BidRoot, other.root)
	case hasOrder && otherHasOrder && other.orderHash != finding.orderHash:
		return fmt.Errorf("contradicts %s: both are validly signed, but the bids of round %d are in different orders",
			cmp.Or(other.fileName, "an earlier object"), finding.Round)
	case !otherHasOrder:
		s.rounds[finding.Round] = statedBids{fileName, finding.BidRoot, finding.orderHash}
	}
	return nil
}
