package dkg

import (
	"errors"
	"fmt"
	"slices"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// Phase is the state of a board.
type Phase uint8

// The phases in order. PhaseActive and PhaseAborted are final.
const (
	PhaseDealing Phase = iota
	PhaseComplaints
	PhaseEndorsing
	PhaseActive
	PhaseAborted
)

func (p Phase) String() string {
	return [...]string{"dealing", "complaints", "endorsing", "active", "aborted"}[p]
}

// acceptingPhases is the transition table's first half: when each kind is accepted.
var acceptingPhases = map[Kind][]Phase{
	KindDealing:         {PhaseDealing},
	KindCloseDealing:    {PhaseDealing},
	KindReview:          {PhaseComplaints},
	KindCloseComplaints: {PhaseComplaints},
	KindEndorsement:     {PhaseEndorsing},
	KindActivate:        {PhaseEndorsing},
	KindLateComplaint:   {PhaseEndorsing, PhaseActive},
	KindRepair:          {PhaseEndorsing, PhaseActive},
	KindAbort:           {PhaseDealing, PhaseComplaints, PhaseEndorsing},
}

// nextPhases is its second half: the phase that each leader entry starts.
var nextPhases = map[Kind]Phase{
	KindCloseDealing:    PhaseComplaints,
	KindCloseComplaints: PhaseEndorsing,
	KindActivate:        PhaseActive,
	KindAbort:           PhaseAborted,
}

// Refusals that honest retries and races cause. Any other refusal marks a faulty author.
var (
	// ErrDuplicate means that the board already has the entry, or another that makes it redundant.
	ErrDuplicate = errors.New("duplicate entry")
	// ErrWrongPhase means that the board's phase does not accept the entry's kind.
	ErrWrongPhase = errors.New("wrong phase")
	// ErrBelowThreshold means that too few dealers or endorsements exist to end the phase.
	ErrBelowThreshold = errors.New("below the threshold")
	// ErrMissingReview means that the complaint phase cannot end, because a dealer may have cheated a member.
	ErrMissingReview = errors.New("neither covered nor reviewed")
)

// dealerState is what the board knows of one member as a dealer.
type dealerState struct {
	// dealing is nil if the member has not dealt, is excluded, or is left out of the combination.
	dealing *dealing
	// excluded is set by a complaint before close_complaints.
	excluded bool
	// repairs is non-nil once a late complaint has exposed the dealer. It holds at
	// most a threshold of verified shares.
	repairs map[network.KeyperIndex]fr.Element
}

// Board is the state of one DKG. To rebuild it, apply GetEntries to a new board.
// Apply needs exclusive access; the other methods only read.
type Board struct {
	// Yield is called between the parts of the epoch record's computation, and may block. The default does nothing.
	Yield func()

	session *Session
	phase   Phase
	entries []*Entry
	// unverified is set once an entry from Session.Parse has been applied.
	unverified bool
	// answered marks the members that have posted the current phase's answer.
	answered []bool
	dealers  []dealerState
	// The remaining fields are set by close_complaints.
	combination *combination
	outcome     network.EndorsedEpoch
	epochHash   network.Hash
}

// NewBoard returns an empty board.
func NewBoard(session *Session) *Board {
	dealerCount := len(session.GetAuthors(KindDealing).Keypers)
	authorCount := max(dealerCount, len(session.roster.Keypers))
	return &Board{Yield: func() {}, session: session, answered: make([]bool, authorCount), dealers: make([]dealerState, dealerCount)}
}

// GetSession returns the board's session.
func (b *Board) GetSession() *Session { return b.session }

// GetPhase returns the current phase.
func (b *Board) GetPhase() Phase { return b.phase }

// GetEntries returns the accepted entries in order. Later calls of Apply do not change the slice.
func (b *Board) GetEntries() []*Entry { return slices.Clip(b.entries) }

// HasAnswered reports whether a member has posted the dealing, review or
// endorsement that the current phase asks for. index is as Entry.Author of that kind.
func (b *Board) HasAnswered(index network.KeyperIndex) bool { return b.answered[index] }

// GetAnswerCount returns the number of members for which HasAnswered is true.
func (b *Board) GetAnswerCount() (count int) {
	for _, answered := range b.answered {
		if answered {
			count++
		}
	}
	return count
}

// GetQualifiedDealers returns the members that have dealt and are not excluded.
// From PhaseEndorsing on, a resharing keeps only the first threshold of them.
func (b *Board) GetQualifiedDealers() (dealers []network.KeyperIndex) {
	for i := range b.dealers {
		if b.dealers[i].dealing != nil {
			dealers = append(dealers, network.KeyperIndex(i))
		}
	}
	return dealers
}

// ListMissingReviews returns the members without whose reviews the complaint phase cannot end.
// It is empty in other phases and on a board of VersionRepair.
func (b *Board) ListMissingReviews() (members []network.KeyperIndex) {
	if b.phase != PhaseComplaints || b.session.version == VersionRepair {
		return nil
	}
	for i, hasReviewed := range b.answered[:len(b.session.roster.Keypers)] {
		if member := network.KeyperIndex(i); !hasReviewed && !b.session.IsCovered(member) {
			members = append(members, member)
		}
	}
	return members
}

// GetRecord returns the epoch record and its hash. They exist in PhaseEndorsing and PhaseActive.
func (b *Board) GetRecord() (record network.EpochRecord, hash network.Hash, exists bool) {
	return b.outcome.Record, b.epochHash, b.phase == PhaseEndorsing || b.phase == PhaseActive
}

// GetEndorsedEpoch returns the record with the first threshold of its endorsements. It exists in PhaseActive.
func (b *Board) GetEndorsedEpoch() (endorsed network.EndorsedEpoch, exists bool) {
	return b.outcome, b.phase == PhaseActive
}

// GetClosingEntry returns the leader entry that ends the current phase with
// success, or nil if the board would not accept it now.
func (b *Board) GetClosingEntry() *Entry {
	for _, kind := range []Kind{KindCloseDealing, KindCloseComplaints, KindActivate} {
		if entry := b.session.NewLeaderEntry(kind); b.Check(entry) == nil {
			return entry
		}
	}
	return nil
}

// Check returns the error with which Apply would refuse entry. It evaluates one
// polynomial for each complaint or repair share, and is otherwise trivial.
func (b *Board) Check(entry *Entry) error {
	if entry.sessionID != b.session.id {
		return fmt.Errorf("epoch %d: %s belongs to another session", b.session.epoch, entry.Kind)
	}
	if err := b.checkEntry(entry); err != nil {
		return b.session.wrapError(entry, err)
	}
	return nil
}

func (b *Board) checkEntry(entry *Entry) error {
	if !slices.Contains(acceptingPhases[entry.Kind], b.phase) {
		return fmt.Errorf("%w %s", ErrWrongPhase, b.phase)
	}
	if isAnswer(entry.Kind) && b.answered[entry.Author] {
		return ErrDuplicate
	}
	switch entry.Kind {
	case KindCloseDealing, KindCloseComplaints:
		if err := checkThreshold(len(b.GetQualifiedDealers()), "qualified dealers", b.session.GetAuthors(KindDealing)); err != nil {
			return err
		}
		if missing := b.ListMissingReviews(); len(missing) > 0 {
			return fmt.Errorf("the shares of keypers %v are %w", missing, ErrMissingReview)
		}
	case KindActivate:
		return checkThreshold(len(b.outcome.Endorsements), "endorsements", b.session.roster)
	case KindEndorsement:
		if entry.epochHash != b.epochHash {
			return fmt.Errorf("endorses epoch hash %s, expected %s", entry.epochHash, b.epochHash)
		}
	}
	for i := range entry.complaints {
		if err := b.checkComplaint(entry, &entry.complaints[i]); err != nil {
			return fmt.Errorf("complaint against dealer %d: %w", entry.complaints[i].dealer, err)
		}
	}
	for i := range entry.repairs {
		if err := b.checkRepair(entry.Author, &entry.repairs[i]); err != nil {
			return fmt.Errorf("share from dealer %d: %w", entry.repairs[i].dealer, err)
		}
	}
	return nil
}

func isAnswer(kind Kind) bool {
	return kind == KindDealing || kind == KindReview || kind == KindEndorsement
}

func checkThreshold(count int, name string, roster *network.Roster) error {
	if count < roster.Threshold {
		return fmt.Errorf("%d %s are %w %d", count, name, ErrBelowThreshold, roster.Threshold)
	}
	return nil
}

func (b *Board) checkComplaint(entry *Entry, c *complaint) error {
	dealer := &b.dealers[c.dealer]
	switch {
	case dealer.excluded && entry.Kind == KindReview:
		return nil // Another review came first. This one still counts as an answer.
	case dealer.dealing == nil:
		return errors.New("dealer is not qualified")
	case dealer.repairs != nil:
		return ErrDuplicate
	case c.ephemeralKey != dealer.dealing.ephemeralKey:
		return errors.New("ephemeral key is not that of the dealing")
	}
	if _, valid := b.session.decryptShare(c.dealer, entry.Author, dealer.dealing, c.sharedPoint); valid {
		return errors.New("share matches the commitments")
	}
	return nil
}

func (b *Board) checkRepair(author network.KeyperIndex, r *repair) error {
	dealer := &b.dealers[r.dealer]
	switch {
	case dealer.repairs == nil:
		return errors.New("no late complaint has exposed the dealer")
	case !b.needsRepair(r.dealer, author):
		return ErrDuplicate
	case !dealer.dealing.commitments.verifyShare(author, &r.share):
		return errors.New("share does not match the commitments")
	}
	return nil
}

// needsRepair reports whether the board would accept a member's share from dealer.
func (b *Board) needsRepair(dealer, member network.KeyperIndex) bool {
	repairs := b.dealers[dealer].repairs
	_, posted := repairs[member]
	return repairs != nil && !posted && len(repairs) < b.session.roster.Threshold
}

// Apply appends entry. If it returns an error, the board is unchanged.
func (b *Board) Apply(entry *Entry) error {
	if err := b.Check(entry); err != nil {
		return err
	}
	b.entries = append(b.entries, entry)
	b.unverified = b.unverified || !entry.verified
	if isAnswer(entry.Kind) {
		b.answered[entry.Author] = true
	}
	switch entry.Kind {
	case KindDealing:
		b.dealers[entry.Author].dealing = entry.dealing
	case KindReview:
		for i := range entry.complaints {
			b.dealers[entry.complaints[i].dealer] = dealerState{excluded: true}
		}
	case KindCloseComplaints:
		b.computeRecord()
	case KindEndorsement:
		if len(b.outcome.Endorsements) < b.session.roster.Threshold {
			b.outcome.Endorsements = append(
				b.outcome.Endorsements,
				network.Vote{Index: uint16(entry.Author), Signature: entry.endorsement},
			)
		}
	case KindLateComplaint:
		for i := range entry.complaints {
			b.dealers[entry.complaints[i].dealer].repairs = map[network.KeyperIndex]fr.Element{}
		}
	case KindRepair:
		for _, r := range entry.repairs {
			b.dealers[r.dealer].repairs[entry.Author] = r.share
		}
	}
	if entry.Kind.IsLeaderKind() {
		b.phase = nextPhases[entry.Kind]
		clear(b.answered)
	}
	return nil
}

func (b *Board) computeRecord() {
	session := b.session
	b.combination = session.newCombination(b.GetQualifiedDealers())
	clear(b.dealers[slices.Max(b.combination.dealers)+1:])
	var polynomials []commitments
	for _, dealer := range b.combination.dealers {
		polynomials = append(polynomials, b.dealers[dealer].dealing.commitments)
	}
	sum := b.combination.combineCommitments(polynomials, b.Yield)
	record := network.EpochRecord{
		Epoch:         session.epoch,
		RosterVersion: session.roster.Version,
		RosterHash:    session.rosterHash,
		PublicKey:     sum[0].Bytes(),
	}
	for index := range session.roster.Keypers {
		b.Yield()
		value := sum.evaluate(network.KeyperIndex(index))
		record.VerificationKeys = append(record.VerificationKeys, new(bls12381.G1Affine).FromJacobian(&value).Bytes())
	}
	b.outcome.Record, b.epochHash = record, record.ComputeHash(session.networkID)
}
