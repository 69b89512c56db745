package witness

import (
	"context"
	"errors"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ErrSuperseded means that a concurrent recovery has claimed a higher generation.
var ErrSuperseded = errors.New("another recovery has superseded this one")

// Claim is a generation that is to be rebuilt from this gateway's replica.
type Claim struct {
	Generation replication.Generation
	// survivorNumber is that of the replica's generation.
	survivorNumber uint64
	// firstUncertainRound is the first round for which the replica may lack an acknowledged bid.
	firstUncertainRound network.Round
}

func (c Claim) newRecord() *record {
	claimed := newRecord(replication.Checkpoint{Generation: c.Generation})
	claimed.Starts = []*peerpb.GenerationStart{{Number: c.Generation.Number, FirstRound: uint64(c.firstUncertainRound)}}
	return claimed
}

// PrepareClaim returns a claim above every generation that a registry majority knows, and changes nothing.
// firstOpen is the first round whose close the replica does not know to be committed.
func (c *Client) PrepareClaim(ctx context.Context, firstOpen network.Round) (Claim, error) {
	if _, err := c.callMajority(ctx, transport.KindGenerationClaim, c.getRecord(), false); err != nil {
		return Claim{}, err
	}
	applied, err := c.group.GetCheckpoint(ctx)
	known, survivorNumber := c.getRecord(), applied.Generation.Number
	return Claim{
		Generation: replication.NewGeneration(max(known.GetNumber(), survivorNumber)), survivorNumber: survivorNumber,
		firstUncertainRound: findFirstUncertainRound(known, survivorNumber, firstOpen),
	}, err
}

// Grant is a committed claim, with what the earlier generations may have acknowledged.
type Grant struct {
	Claim
	// UncertainRounds holds the rounds for which the replica may lack a bid. It can reach beyond the schedule.
	UncertainRounds roundset.Set
	revocations     []*revocation
}

// CommitClaim returns once a registry majority has synced claim and knows no higher generation. From then on no
// older generation acknowledges a bid or a revocation. It may be repeated, and may have that effect after an error too.
func (c *Client) CommitClaim(ctx context.Context, claim Claim) (Grant, error) {
	grant := Grant{Claim: claim}
	responses, err := c.callMajority(ctx, transport.KindGenerationClaim, mergeRecords(c.getRecord(), claim.newRecord()), false)
	if err != nil {
		return grant, err
	}
	if c.isSuperseded(claim.Generation) {
		return grant, ErrSuperseded
	}
	open := roundset.New(claim.firstUncertainRound, roundset.MaxRound)
	for _, response := range responses {
		reserved := open
		if response.GetHasAllReservations() {
			reserved = open.Intersect(decodeRounds(response.GetReservedRounds()))
		}
		grant.UncertainRounds = grant.UncertainRounds.Union(reserved)
		grant.revocations = mergeRevocations(grant.revocations, response.GetRevocations())
	}
	return grant, nil
}

// ListLostRevocations returns the traders whose revocation the replica may lack.
// revisions holds the revision of each trader's last change that the replica knows to be committed.
func (g Grant) ListLostRevocations(revisions map[network.Identity]uint64) (traders []network.Identity) {
	for _, copied := range g.revocations {
		trader := network.Identity(copied.GetSubject())
		if !copied.GetIsCredential() && isMissing(copied, g.survivorNumber, revisions[trader]) {
			traders = append(traders, trader)
		}
	}
	return traders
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
