package witness

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// reservationsTimeout is how long a recovery waits for a silent registry node that could spare it some marks.
const reservationsTimeout = 2 * time.Second

// ErrSuperseded means that a concurrent recovery has claimed a higher generation.
var ErrSuperseded = errors.New(`another recovery has superseded this one; follow it with "tuvalo status"`)

// Claim is a generation that is to be rebuilt from this gateway's replica.
type Claim struct {
	Generation replication.Generation
	// survivorNumber is that of the replica's generation.
	survivorNumber uint64
	// firstUncertainRound is the first round for which the replica may lack an acknowledged bid.
	firstUncertainRound network.Round
	// hasUsableTail is set if the replica has unapplied entries, and they are from the leader of the recorded entry.
	// Those of a deposed leader can have other changes of the traders under the same revisions.
	hasUsableTail bool
	// previousVoters are the keys of the record's Synced before the claim. If no rebuild follows, the next recovery must ask them.
	previousVoters []string
}

func (c Claim) newRecord() *record {
	claimed := newRecord(replication.Checkpoint{Generation: c.Generation})
	claimed.Starts = []*peerpb.GenerationStart{{Number: c.Generation.Number, FirstRound: uint64(c.firstUncertainRound)}}
	for _, voter := range c.previousVoters {
		claimed.Synced[voter] = &peerpb.LogPosition{}
	}
	return claimed
}

// newClaimRequest returns a claim of what this gateway knows and of claimed, which may be nil, that has a small response.
func (c *Client) newClaimRequest(claimed *record) *record {
	request := mergeRecords(c.getRecord(), claimed)
	request.OmitsRevocations, request.MaxFormat = true, replication.CurrentFormat
	return request
}

// checkClaimFormat refuses a gateway that cannot read its group's data. Its upgraded peers ignore it,
// so it would take them for unreachable, and recover without their bids.
func checkClaimFormat(known, claimed *record) error {
	if maxFormat := claimed.GetMaxFormat(); maxFormat < known.GetFormat() {
		return fmt.Errorf("the market has data format %d, but this gateway reads at most format %d; upgrade it before a recovery", known.GetFormat(), maxFormat)
	}
	return nil
}

// PrepareClaim returns a claim above every generation that a registry majority knows, and changes nothing.
// firstOpen is the first round whose close the replica does not know to be committed.
func (c *Client) PrepareClaim(ctx context.Context, firstOpen network.Round) (Claim, error) {
	// The registry refuses such a claim too, but only this error names the cause.
	if err := checkClaimFormat(c.getRecord(), c.newClaimRequest(nil)); err != nil {
		return Claim{}, err
	}
	if _, err := c.callMajority(ctx, transport.KindGenerationClaim, c.newClaimRequest(nil)); err != nil {
		return Claim{}, err
	}
	applied, err := c.group.GetCheckpoint(ctx)
	last, lastErr := c.group.GetLastEntry(ctx)
	known, survivorNumber := c.getRecord(), applied.Generation.Number
	return Claim{
		Generation: replication.NewGeneration(max(known.GetNumber(), survivorNumber)), survivorNumber: survivorNumber,
		firstUncertainRound: findFirstUncertainRound(known, survivorNumber, firstOpen),
		hasUsableTail:       last.Index > applied.Committed.Index && applied.Generation == getGeneration(known) && last.Term == known.GetTerm(),
		previousVoters:      slices.Collect(maps.Keys(known.GetSynced())),
	}, errors.Join(err, lastErr)
}

// Grant is a committed claim, with what the earlier generations may have acknowledged.
type Grant struct {
	Claim
	// UncertainRounds holds the rounds for which the replica may lack a bid. It can reach beyond the schedule,
	// and has the set keys of auctions, also of those that do not exist.
	UncertainRounds roundset.Set
	revocations     []*revocation
	// changes is a result of mergeChanges.
	changes []*revocation
	// lastGapRevision is the highest revision at which revocations may lack one, or 0.
	lastGapRevision uint64
	// known is the registry's record after the claim.
	known *record
}

// setRevocations takes a result of mergeRevocations.
func (g *Grant) setRevocations(entries []*revocation) {
	g.revocations, g.lastGapRevision = slices.DeleteFunc(slices.Clone(entries), isSpan), findLastGap(entries, g.known.GetRevocationRevision())
	g.changes = mergeChanges(entries, maxLoggedChangeCount)
}

// CommitClaim returns once the keypers and a registry majority have synced claim, and the latter knows no higher generation. From then on no
// older generation acknowledges a bid or a revocation. It may have that effect after an error too.
func (c *Client) CommitClaim(ctx context.Context, claim Claim) (Grant, error) {
	grant := Grant{Claim: claim, UncertainRounds: setkey.AddAuctions(roundset.New(claim.firstUncertainRound, setkey.MaxRound))}
	responses, err := c.sendClaim(ctx, claim)
	gathered := c.gathered
	if c.gathered = (gatheredRevocations{}); err == nil {
		err = c.fetchRevocations(ctx, responses, &gathered)
	}
	if err != nil {
		return grant, err
	}
	grant.known = c.getRecord()
	grant.setRevocations(gathered.revocations)
	// Revocation files of format 3 have no spans.
	if len(mergeSpans(gathered.revocations)) == 0 && grant.getHighestCopiedRevision() >= grant.lastGapRevision {
		grant.lastGapRevision = 0
	}
	termStarts, witnessed, err := c.exchangeWithKeypers(ctx)
	// The claim's own responses decide, because a gateway that has just started may not have had a report answered yet.
	if slices.ContainsFunc(responses, registryAnswer.GetIsMinimumLifted) {
		witnessed = nil
	}
	if err == nil {
		err = c.keyperRevocations.fillGaps(ctx, &grant, gathered.revocations)
	}
	if err != nil && !c.keypers.IsLifted() {
		return grant, err
	}
	c.group.SetWitnessedTermStarts(decodeTermStarts(slices.Concat(termStarts.GetStarts(), gathered.termStarts, grant.known.GetTermStarts())))
	if reserved, isKnown := c.findReservations(ctx, responses, witnessed); isKnown {
		// A report repeats only the reservations of open sets. Those of the closed rounds stand for the auctions that have closed in them.
		grant.UncertainRounds = grant.UncertainRounds.Intersect(setkey.AddAuctions(reserved))
	}
	return grant, nil
}

// exchangeWithKeypers follows a claim at the registry. It confirms that claim, and returns what the earlier generations have confirmed.
// It needs no fence: they wrote those registers before the registry let them answer.
func (c *Client) exchangeWithKeypers(ctx context.Context) (termStarts *peerpb.TermStarts, witnessed *reservations, err error) {
	var calls errgroup.Group
	calls.Go(func() error { return c.positions.confirmRecord(ctx, c.getRecord(), c.group.ListTermStarts()) })
	calls.Go(func() (err error) {
		termStarts, err = c.positions.termStarts.Fetch(ctx)
		return err
	})
	calls.Go(func() (err error) {
		if witnessed, err = c.keyperReserver.register.Fetch(ctx); err != nil {
			witnessed = nil
		}
		return err
	})
	err = calls.Wait()
	return termStarts, witnessed, err
}

// findReservations takes the responses to a claim and the keypers' register. It prefers the
// registry's memory, which no restore can have rolled back.
func (c *Client) findReservations(ctx context.Context, responses []registryAnswer, witnessed *reservations) (reserved roundset.Set, isKnown bool) {
	roster := c.follower.GetChain().GetLatestRoster()
	if reserved, isKnown = uniteReservations(slices.Values(responses), roster.GetRegistryMajority()); isKnown {
		return reserved, true
	}
	// The fastest majority includes a restarted node, but another majority may not.
	ctx, cancel := context.WithTimeout(ctx, reservationsTimeout)
	defer cancel()
	all := c.callRegistry(ctx, roster, transport.KindGenerationClaim, c.newClaimRequest(nil))
	if reserved, isKnown = uniteReservations(all, roster.GetRegistryMajority()); isKnown {
		return reserved, true
	}
	known := c.getRecord()
	// Rounds close without a reservation, also during an outage of the keypers.
	unreserved := roundset.New(1, network.Round(min(max(known.GetUnwitnessedRound(), known.GetClosedRound()), uint64(roundset.MaxRound))))
	return unreserved.Union(decodeRounds(witnessed.GetRounds())), witnessed.GetIsComplete() && !c.keypers.IsLifted()
}

// uniteReservations returns the reserved rounds of the first majorityCount responses that have all reservations.
func uniteReservations(responses iter.Seq[registryAnswer], majorityCount int) (reserved roundset.Set, isKnown bool) {
	completeCount := 0
	for response := range responses {
		if !response.GetHasAllReservations() {
			continue
		}
		reserved = reserved.Union(decodeRounds(response.GetReservedRounds()))
		if completeCount++; completeCount == majorityCount {
			return reserved, true
		}
	}
	return nil, false
}

// ConfirmClaim fails unless a registry majority still knows no higher generation than that of a committed claim.
func (c *Client) ConfirmClaim(ctx context.Context, claim Claim) error {
	_, err := c.sendClaim(ctx, claim)
	return err
}

func (c *Client) sendClaim(ctx context.Context, claim Claim) ([]registryAnswer, error) {
	responses, err := c.callMajority(ctx, transport.KindGenerationClaim, c.newClaimRequest(claim.newRecord()))
	if err == nil && c.isSuperseded(claim.Generation) {
		return nil, ErrSuperseded
	}
	return responses, err
}

// ListLostRevocations returns the traders whose revocation the replica may lack, except those of ListLostEnrolments.
// revisions holds the revision of each trader's last change that the replica knows to be committed.
func (g Grant) ListLostRevocations(revisions map[network.Identity]uint64) (traders []network.Identity) {
	enrolments := g.findLostEnrolments(revisions)
	for _, copied := range g.revocations {
		trader := network.Identity(copied.GetSubject())
		if _, isEnrolled := enrolments[trader]; !isEnrolled && !copied.GetIsCredential() && isMissing(copied, g.survivorNumber, revisions[trader]) {
			traders = append(traders, trader)
		}
	}
	return traders
}

// FindRequiredRevision returns 0 if the replica and the registry together have every trader's revocation. Otherwise the registry
// has evicted or lost one, and the replica lacks it too unless its unapplied entries reach the result.
// revisions is that of ListLostRevocations.
func (g Grant) FindRequiredRevision(revisions map[network.Identity]uint64) uint64 {
	survivorRevision := findSurvivorRevision(revisions)
	if len(g.revocations) == maxRevocationCount && isMissing(g.revocations[maxRevocationCount-1], g.survivorNumber, survivorRevision) {
		return math.MaxUint64
	}
	return g.convertGap(g.lastGapRevision, survivorRevision)
}

// FindRequiredRevisionOf is FindRequiredRevision for a replica that must itself have the last revocation of trader.
func (g Grant) FindRequiredRevisionOf(trader network.Identity, revisions map[network.Identity]uint64) (required uint64) {
	for _, copied := range g.revocations {
		if !copied.GetIsCredential() && network.Identity(copied.GetSubject()) == trader {
			required = max(required, g.convertGap(copied.GetRevision(), findSurvivorRevision(revisions)))
		}
	}
	return required
}

func findSurvivorRevision(revisions map[network.Identity]uint64) (survivorRevision uint64) {
	for _, revision := range revisions {
		survivorRevision = max(survivorRevision, revision)
	}
	return survivorRevision
}

// convertGap returns the revision that the replica's unapplied entries must reach for it to have the change with gapRevision, or 0 if it has applied that.
func (g Grant) convertGap(gapRevision, survivorRevision uint64) uint64 {
	switch {
	case gapRevision <= survivorRevision:
		return 0
	case g.hasUsableTail:
		return gapRevision
	}
	return math.MaxUint64
}

// ListFullRounds returns the open rounds for which any earlier generation has refused a bid because they were full.
func (g Grant) ListFullRounds() []network.Round {
	return convert.Map(g.known.GetFullRounds(), func(round uint64) network.Round { return network.Round(round) })
}

// GetHighestRevision returns the highest revision of the traders that any earlier generation is known to have reached.
func (g Grant) GetHighestRevision() uint64 {
	revision := max(g.known.GetTraderRevision(), g.getHighestCopiedRevision())
	if len(g.changes) > 0 {
		return max(revision, g.changes[0].GetRevision())
	}
	return revision
}

func (g Grant) getHighestCopiedRevision() (revision uint64) {
	for _, copied := range g.revocations {
		revision = max(revision, copied.GetRevision())
	}
	return revision
}

// ListRevokedCredentials returns the credentials that any earlier generation has revoked.
func (g Grant) ListRevokedCredentials() (ids []credential.ID) {
	for _, copied := range g.revocations {
		if copied.GetIsCredential() {
			ids = append(ids, credential.ID(copied.GetSubject()))
		}
	}
	return ids
}
