package proof

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"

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
	// postponedRounds holds the releases and proofs that need later rosters, or one of entries.
	postponedRounds []postponedRounds
	// entries are the schedule records of the saved responses.
	entries    []*network.ScheduleEntry
	hasFinding bool
	// rounds is nil if no round can occur twice, so that a single proof file takes constant memory.
	rounds map[network.Round]statedBids
	// memberships holds what receipts and inclusion proofs state about single bids.
	memberships map[network.Round]map[network.Hash]statedMembership
	// exports holds the bid hashes of the exports with which a statement may still have to be compared.
	exports         map[network.Round]exportedBids
	hasAllSavedBids bool
	absences        absenceTracker
	// auctions has a set for the statements about each auction, whose closing rounds are not the rounds of those numbers.
	auctions map[network.Hash]*EvidenceSet
	// finalAuction is such a set's first finding that shows a lock or a cancellation.
	finalAuction *statedAuction
}

type statedAuction struct {
	fileName string
	*Auction
}

type postponedBid struct {
	fileName string
	saved    *SavedBid
}

type statedBids struct {
	fileName        string
	root, orderHash network.Hash
	bidCount        uint64
	mayBeIncomplete bool
}

type statedMembership struct {
	fileName   string
	isIncluded bool
	// receipt is set if the statement is only that.
	receipt *Receipt
}

type exportedBids struct {
	fileName string
	audit    *Audit
}

// NewEvidenceSet returns a set for fileCount files of the market that chain selects. It calls visit for each
// finding. The evidence is valid only if every AddFile, and then Finish, returns nil.
func NewEvidenceSet(chain *network.Chain, fileCount int, visit func(fileName string, finding Finding) error) *EvidenceSet {
	set := &EvidenceSet{chain: chain, longestChain: chain, visit: visit, absences: absenceTracker{}, auctions: map[network.Hash]*EvidenceSet{}}
	set.memberships, set.exports = map[network.Round]map[network.Hash]statedMembership{}, map[network.Round]exportedBids{}
	if fileCount > 1 {
		set.rounds = map[network.Round]statedBids{}
	}
	return set
}

// IsRoundEvidence reports whether a file that begins with start is a proof file or a round export.
func IsRoundEvidence(start []byte) bool {
	return proofFilePattern.Match(start) || exportPattern.Match(start)
}

// EndSavedBids states that all further files satisfy IsRoundEvidence. Until then the set keeps each export's bid hashes.
func (s *EvidenceSet) EndSavedBids() { s.hasAllSavedBids = true }

// AddFile verifies a proof file, a round export, responses about rounds, or what ReadSavedBids reads. Errors start with fileName, if it is set.
func (s *EvidenceSet) AddFile(ctx context.Context, fileName string, input io.Reader) (err error) {
	pinned, err := pinMarket(s.chain)
	if err != nil {
		return err
	}
	s.chain, s.longestChain = pinned, s.longestChain.SelectMarketID(pinned.MarketID)
	buffered := bufio.NewReader(input)
	start, _ := buffered.Peek(buffered.Size()) // A lasting error recurs below.
	switch {
	case proofFilePattern.Match(start):
		_, err = verifyProofFile(ctx, s.longestChain, buffered, func(chain *network.Chain, opening *Opening, _ Progress) error {
			return s.addFinding(fileName, newRoundFinding(FindingProof, chain, opening, opening.BidSet))
		})
	case exportPattern.Match(start):
		err = s.addExport(ctx, fileName, buffered)
	case auctionExportPattern.Match(start):
		err = s.addAuctionExport(ctx, fileName, buffered)
	default:
		err = s.addSavedBids(ctx, fileName, buffered)
	}
	return addFileName(fileName, err)
}

// Finish verifies what has waited for the rosters, the schedule records or the bid hashes of other files.
func (s *EvidenceSet) Finish() error {
	if err := s.verifyPostponedRounds(); err != nil {
		return err
	}
	for _, waiting := range s.postponed {
		finding, err := waiting.saved.Verify(s.longestChain)
		if AssumeSortedLeaves(err) == nil {
			err = s.addFinding(waiting.fileName, finding)
		}
		if err != nil {
			return addFileName(waiting.fileName, err)
		}
	}
	s.postponed = nil
	if len(s.entries) > 0 && !s.hasFinding {
		return errNoEvidence
	}
	err := s.absences.checkAbsences()
	for _, subset := range s.auctions {
		err = cmp.Or(err, subset.absences.checkAbsences())
	}
	return err
}

// selectStatements returns the set that compares the statements about the auction with identity, or about rounds if that is zero.
func (s *EvidenceSet) selectStatements(identity network.Hash) *EvidenceSet {
	if identity == (network.Hash{}) {
		return s
	}
	if s.auctions[identity] == nil {
		s.auctions[identity] = NewEvidenceSet(s.chain, 2, nil)
	}
	return s.auctions[identity]
}

func (s *EvidenceSet) addAuctionExport(ctx context.Context, fileName string, input io.Reader) error {
	audit, err := AuditAuction(ctx, s.chain, input, func(AuditedBid) error { return nil })
	if err != nil {
		return err
	}
	opened := audit.Auction
	err = s.addFinding(fileName, Finding{Kind: FindingAuction, Round: opened.OpeningRound, AuctionIdentity: opened.Identity, Auction: opened, chain: audit.chain})
	for index := 0; index < len(audit.Sets) && err == nil; index++ {
		err = s.addAudit(fileName, audit.chain, audit.Sets[index])
	}
	return err
}

// addAuction fails if the auction is shown to have ended in two ways.
func (s *EvidenceSet) addAuction(fileName string, added *Auction) error {
	if added == nil || added.IsPending() {
		return nil
	}
	other := cmp.Or(s.finalAuction, &statedAuction{fileName, added})
	if s.finalAuction = other; other.Status != added.Status || other.Version != added.Version {
		return newContradictionError(other.fileName, "auction %q is %s at version %d and %s at version %d",
			added.Name, added.Status, added.Version, other.Status, other.Version)
	}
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
	return s.addAudit(fileName, audit.chain, audit)
}

// addAudit takes the chain that selects the market of audit.
func (s *EvidenceSet) addAudit(fileName string, chain *network.Chain, audit *Audit) error {
	finding := newRoundFinding(FindingExport, chain, audit.Opening, &audit.BidSet)
	finding.Round, finding.AuctionIdentity = audit.Round, audit.auctionIdentity
	finding.MayBeIncomplete, finding.LostAnchor, finding.hasAllLeaves = audit.SignedRoot.MayBeIncomplete, audit.LostAnchor, true
	if err := s.addFinding(fileName, finding); err != nil {
		return err
	}
	statements := s.selectStatements(audit.auctionIdentity)
	for bidHash, stated := range statements.memberships[audit.Round] {
		if err := stated.checkAgainst(statedMembership{isIncluded: audit.HasBid(bidHash)}, stated.fileName, audit.Round, bidHash); err != nil {
			return err
		}
	}
	if !s.hasAllSavedBids || slices.ContainsFunc(s.postponed, func(waiting postponedBid) bool { return waiting.mayBeAbout(audit.Round) }) {
		statements.exports[audit.Round] = exportedBids{fileName, audit}
	}
	return nil
}

func (p postponedBid) mayBeAbout(round network.Round) bool {
	receipt := p.saved.GetReceipt()
	return receipt == nil || receipt.Round == round
}

func (s *EvidenceSet) addSavedBids(ctx context.Context, fileName string, input io.Reader) error {
	if s.hasAllSavedBids {
		return errors.New("expected a proof file or a round export")
	}
	if s.rounds == nil {
		s.rounds = map[network.Round]statedBids{}
	}
	hasSignature := false
	err := readSavedObjects(input, func(saved *SavedBid) error {
		finding, err := saved.Verify(s.chain)
		hasSignature = hasSignature || finding.Kind != FindingUnsigned
		if errors.Is(err, network.ErrUnknownRoster) {
			s.postponed, err = append(s.postponed, postponedBid{fileName, saved}), nil
		} else if AssumeSortedLeaves(err) == nil {
			err = s.addFinding(fileName, finding)
		}
		return cmp.Or(err, context.Cause(ctx))
	}, func(position int, saved *savedRounds) error {
		hasSignature = hasSignature || saved.hasStatement() || (saved.Schedule != nil && len(saved.Schedule.Entries) > 0)
		return cmp.Or(s.addSavedRounds(fileName, position, saved), context.Cause(ctx))
	})
	if err == nil && !hasSignature {
		return errNoEvidence
	}
	return err
}

func (s *EvidenceSet) addFinding(fileName string, finding Finding) error {
	s.hasFinding = s.hasFinding || finding.Kind != FindingUnsigned
	if finding.chain.GetLatestRoster().Version > s.longestChain.GetLatestRoster().Version {
		s.longestChain = finding.chain
	}
	if err := s.visit(fileName, finding); err != nil {
		return err
	}
	return s.selectStatements(finding.AuctionIdentity).compareFinding(fileName, finding)
}

func (s *EvidenceSet) compareFinding(fileName string, finding Finding) error {
	if err := s.addAuction(fileName, finding.Auction); err != nil || s.rounds == nil || (finding.BidCount == nil && finding.Receipt == nil) {
		return err
	}
	s.absences.addFinding(finding)
	if err := s.addBidSet(fileName, finding); err != nil {
		return err
	}
	return s.addMembership(fileName, finding)
}

func describeFile(fileName string) string { return cmp.Or(fileName, "an earlier object") }

func newContradictionError(otherFileName, format string, values ...any) error {
	return fmt.Errorf("contradicts %s: both are validly signed, but %s", describeFile(otherFileName), fmt.Sprintf(format, values...))
}

func (s *EvidenceSet) addBidSet(fileName string, finding Finding) error {
	if finding.BidCount == nil {
		return nil
	}
	other, found := s.rounds[finding.Round]
	hasOrder, otherHasOrder := finding.orderHash != network.Hash{}, other.orderHash != network.Hash{}
	switch {
	case found && other.root != finding.BidRoot && (other.mayBeIncomplete || finding.MayBeIncomplete):
		return newContradictionError(other.fileName, "round %d has the bid roots %s and %s; it is marked as incomplete, so a recovery may have changed it",
			finding.Round, finding.BidRoot, other.root)
	case found && other.root != finding.BidRoot:
		return newContradictionError(other.fileName, "round %d has the bid roots %s and %s", finding.Round, finding.BidRoot, other.root)
	case found && other.bidCount != *finding.BidCount:
		return newContradictionError(other.fileName, "round %d has %d and %d bids", finding.Round, *finding.BidCount, other.bidCount)
	case hasOrder && otherHasOrder && other.orderHash != finding.orderHash:
		return newContradictionError(other.fileName, "the bids of round %d are in different orders", finding.Round)
	case !otherHasOrder:
		s.rounds[finding.Round] = statedBids{fileName, finding.BidRoot, finding.orderHash, *finding.BidCount, finding.MayBeIncomplete}
	}
	return nil
}

// addMembership takes a receipt beside its own proof of absence for that proof, which is valid evidence of a missing bid.
func (s *EvidenceSet) addMembership(fileName string, finding Finding) error {
	stated, round, bidHash := statedMembership{fileName: fileName, isIncluded: true, receipt: finding.Receipt}, finding.Round, finding.BidHash
	if finding.Included != nil {
		stated.isIncluded, stated.receipt = *finding.Included, nil
	} else if finding.Receipt == nil {
		return nil
	}
	if export, found := s.exports[round]; found {
		return stated.checkAgainst(statedMembership{isIncluded: export.audit.HasBid(bidHash)}, export.fileName, round, bidHash)
	}
	if other, found := s.memberships[round][bidHash]; found {
		return stated.checkAgainst(other, other.fileName, round, bidHash)
	}
	if s.memberships[round] == nil {
		s.memberships[round] = map[network.Hash]statedMembership{}
	}
	s.memberships[round][bidHash] = stated
	return nil
}

// checkAgainst fails if the two statements disagree. earlierFileName is the file of the one that was added first.
func (m statedMembership) checkAgainst(other statedMembership, earlierFileName string, round network.Round, bidHash network.Hash) error {
	if m.isIncluded == other.isIncluded {
		return nil
	} else if receipt := cmp.Or(m.receipt, other.receipt); receipt != nil {
		return newContradictionError(earlierFileName, "round %d lacks the acknowledged bid %s", round, receipt.BidID)
	}
	return newContradictionError(earlierFileName, "round %d both holds and lacks the bid hash %s", round, bidHash)
}
