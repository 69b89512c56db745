package witness

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The revocation of a trader or a credential is acknowledged only after a registry majority has synced a copy, and
// a recovery repeats those that its survivor lacks. A trader can be enrolled again, so a copy says in which
// generation and at which revision of the traders it was made.

const (
	// maxRevocationCount bounds one market's copies, so that they fit into one message. The oldest give way,
	// and a recovery that may lack those revokes every trader.
	maxRevocationCount = 100_000
	maxRevocationsSize = 64 * maxRevocationCount
)

type revocation = peerpb.Revocation

// Revocations is what a gateway copies to the registry.
type Revocations struct {
	// Traders maps each trader to the revision of its revocation.
	Traders     map[network.Identity]uint64
	Credentials []credential.ID
	// Traders has every revocation after PreviousRevision that is in force, up to the latest one that it has.
	PreviousRevision uint64
	// ChangeRevision is that of a change to log, or 0. If that is an enrolment, Enrolled maps its traders to their rate limits.
	ChangeRevision uint64
	Enrolled       map[network.Identity]uint32
}

// compareRevocations puts the latest first. A credential's has no end, and counts as later than any trader's.
func compareRevocations(a, b *revocation) int {
	return cmp.Or(cmp.Compare(b.GetGeneration(), a.GetGeneration()), cmp.Compare(b.GetRevision(), a.GetRevision()),
		bytes.Compare(a.GetSubject(), b.GetSubject()))
}

// mergeRevocations returns the latest revocation of each subject, and then the spans and the logged changes. It omits malformed entries.
func mergeRevocations(lists ...[]*revocation) []*revocation {
	type subject struct {
		id           network.Identity
		isCredential bool
	}
	latest := map[subject]*revocation{}
	all := slices.Concat(lists...)
	for _, next := range all {
		if len(next.GetSubject()) != len(network.Identity{}) {
			continue
		}
		key := subject{network.Identity(next.GetSubject()), next.GetIsCredential()}
		if latest[key] == nil || compareRevocations(next, latest[key]) < 0 {
			latest[key] = next
		}
	}
	kept := slices.SortedFunc(maps.Values(latest), compareRevocations)[:min(len(latest), maxRevocationCount)]
	return slices.Concat(kept, mergeSpans(all), mergeChanges(all, maxLoggedChangeCount))
}

// isMissing reports whether a survivor, whose last change of the trader has traderRevision, may lack copied.
// Its generation has repeated the revocations of the earlier ones when it started.
func isMissing(copied *revocation, survivorNumber, traderRevision uint64) bool {
	return cmp.Or(cmp.Compare(copied.GetGeneration(), survivorNumber), cmp.Compare(copied.GetRevision(), traderRevision)) > 0
}

// CopyRevocations stores the result of list at a registry majority, and offers it to the keypers. It fails if a recovery may have missed them.
func (c *Client) CopyRevocations(ctx context.Context, list func() (Revocations, error)) error {
	before, err := c.group.GetCheckpoint(ctx)
	if err != nil {
		return err
	}
	listed, err := list()
	var copies []*revocation
	var highestRevision uint64
	for trader, revision := range listed.Traders {
		highestRevision = max(highestRevision, revision)
		copies = append(copies, &revocation{Subject: trader[:], Generation: before.Generation.Number, Revision: revision})
	}
	for _, id := range listed.Credentials {
		copies = append(copies, &revocation{Subject: id[:], IsCredential: true, Generation: math.MaxUint64})
	}
	if err != nil {
		return err
	}
	changes := encodeChange(before.Generation.Number, listed.ChangeRevision, listed.Enrolled)
	if len(copies) == 0 {
		c.copyChanges(ctx, changes)
		return nil
	}
	span := &revocation{PreviousRevision: listed.PreviousRevision, Revision: highestRevision}
	request := &peerpb.Revocations{Revocations: mergeRevocations(append(copies, span), changes)}
	if _, err := c.callMajority(ctx, transport.KindRevocations, request); err != nil {
		return err
	}
	if c.isSuperseded(before.Generation) {
		return errors.New("the gateways were recovered during the revocation")
	}
	// The keypers get the copies before the revision that makes a recovery look for them. A full report repeats a failed write.
	if err := c.keyperRevocations.writeCopies(ctx, request); err != nil {
		c.runtime.Log.Debug("revocations not copied to the keypers", "error", err)
	}
	c.learnRecord(&record{RevocationRevision: highestRevision})
	return nil
}

// GetRevocationRevision returns a revision through which a registry majority has stored every revocation of a trader.
func (c *Client) GetRevocationRevision() uint64 { return c.getRecord().GetRevocationRevision() }

// RecordTraderRevision makes the next confirmation store revision, which a recovery then does not use again.
func (c *Client) RecordTraderRevision(revision uint64) {
	c.learnRecord(&record{TraderRevision: revision})
}

// gatheredRevocations is the union of some registry nodes' revocations.
type gatheredRevocations struct {
	revocations []*revocation
	termStarts  []*peerpb.TermStart
	// hashes has the hash of each list that revocations includes.
	hashes []string
}

// GatherRevocations precedes a claim. Any node of the majority that stored a revocation may have a restored disk, unless
// it has run since a full report. So it reads a majority of such nodes, or else all nodes.
func (c *Client) GatherRevocations(ctx context.Context, ignoreUnreachable bool) error {
	roster := c.follower.GetChain().GetLatestRoster()
	var answers []registryAnswer
	intactCount := 0
	for answer := range c.callRegistry(ctx, roster, transport.KindGenerationClaim, c.newClaimRequest(nil)) {
		answers = append(answers, answer)
		if answer.GetHasAllReservations() && !answer.GetHasLostRevocations() {
			intactCount++
		}
		if intactCount == roster.GetRegistryMajority() {
			break
		}
	}
	if intactCount < roster.GetRegistryMajority() && len(answers) < len(roster.Registries) && !ignoreUnreachable {
		return fmt.Errorf("%d of %d registry nodes answered, and some of them have restarted or lost a file, so another "+
			"may hold the only copy of a revocation; start the others, or pass --ignore-unreachable", len(answers), len(roster.Registries))
	}
	return c.fetchRevocations(ctx, answers, &c.gathered)
}

// fetchRevocations adds the lists of the nodes that gave answers to gathered. It transfers equal lists only once.
func (c *Client) fetchRevocations(ctx context.Context, answers []registryAnswer, gathered *gatheredRevocations) error {
	request := c.newClaimRequest(nil)
	request.OmitsRevocations = false
	fetch := transport.NewCall[response](c.runtime.Mesh, transport.KindGenerationClaim, request)
	for _, answer := range answers {
		if hash := string(answer.GetRevocationsHash()); !slices.Contains(gathered.hashes, hash) {
			ctx, cancel := context.WithTimeout(ctx, getCallTimeout(maxRevocationsSize))
			fetched, err := fetch(ctx, answer.registry)
			if cancel(); err != nil {
				return fmt.Errorf("fetch the revocations: %w", err)
			}
			gathered.hashes = append(gathered.hashes, string(fetched.GetRevocationsHash()))
			gathered.revocations = mergeRevocations(gathered.revocations, fetched.GetRevocations())
			gathered.termStarts = append(gathered.termStarts, fetched.GetTermStarts()...)
		}
	}
	return nil
}
