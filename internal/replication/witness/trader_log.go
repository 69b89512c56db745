package witness

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// The list of revocations also holds a log of the latest changes of the traders, from which a recovery repeats enrolments.
// An enrolment has one entry for each trader, and a revocation one without a trader. A revision without an entry is a change that may be lost.
// Each entry has the form of an empty span, which a node of wire level 5 drops.

// maxLoggedChangeCount bounds a registry node's entries, and holds the largest request.
const maxLoggedChangeCount = 10_000

// Enrolment is the enrolment of one trader by the change with Revision.
type Enrolment struct {
	Identity      network.Identity
	BidsPerSecond uint32
	Revision      uint64
}

func isLoggedChange(entry *revocation) bool {
	return isSpan(entry) && entry.GetRevision() != 0 && entry.GetPreviousRevision() == entry.GetRevision()
}

// encodeChange returns the entries of the change with revision, which is a revocation unless it has enrolled traders.
func encodeChange(generation, revision uint64, enrolled map[network.Identity]uint32) (entries []*revocation) {
	for trader, bidsPerSecond := range enrolled {
		entries = append(entries, &revocation{
			Generation: generation, Revision: revision, PreviousRevision: revision, EnrolledTrader: trader[:], BidsPerSecond: bidsPerSecond,
		})
	}
	if len(entries) == 0 && revision != 0 {
		return []*revocation{{Generation: generation, Revision: revision, PreviousRevision: revision}}
	}
	return entries
}

// mergeChanges returns at most maxCount of the logged changes among entries, the latest first. It keeps all or none of a revision's.
func mergeChanges(entries []*revocation, maxCount int) []*revocation {
	changes := slices.DeleteFunc(slices.Clone(entries), func(entry *revocation) bool {
		size := len(entry.GetEnrolledTrader())
		return !isLoggedChange(entry) || size != 0 && size != len(network.Identity{})
	})
	compareKeys := func(a, b *revocation) int {
		return cmp.Or(cmp.Compare(b.GetRevision(), a.GetRevision()), bytes.Compare(a.GetEnrolledTrader(), b.GetEnrolledTrader()))
	}
	slices.SortFunc(changes, func(a, b *revocation) int {
		return cmp.Or(compareKeys(a, b), cmp.Compare(a.GetGeneration(), b.GetGeneration()), cmp.Compare(a.GetBidsPerSecond(), b.GetBidsPerSecond()))
	})
	changes = slices.CompactFunc(changes, func(a, b *revocation) bool { return compareKeys(a, b) == 0 })
	if len(changes) <= maxCount {
		return changes
	}
	evictedRevision := changes[maxCount].GetRevision()
	return slices.DeleteFunc(changes, func(entry *revocation) bool { return entry.GetRevision() <= evictedRevision })
}

// findLastUnlogged returns the highest known revision that the log lacks, or 0.
func (g Grant) findLastUnlogged() uint64 {
	revision := g.GetHighestRevision()
	for _, entry := range g.changes {
		if entry.GetRevision() == revision {
			revision--
		}
	}
	return revision
}

// ListLostEnrolments returns the last enrolment of each trader that the replica may lack, unless a revocation has followed it.
// It omits those before a lost revocation, which may have undone them. Any other change that the log lacks is an enrolment or
// was not acknowledged, so it undoes none. revisions is that of ListLostRevocations.
func (g Grant) ListLostEnrolments(revisions map[network.Identity]uint64) []Enrolment {
	return slices.SortedFunc(maps.Values(g.findLostEnrolments(revisions)), func(a, b Enrolment) int { return bytes.Compare(a.Identity[:], b.Identity[:]) })
}

func (g Grant) findLostEnrolments(revisions map[network.Identity]uint64) map[network.Identity]Enrolment {
	latest := map[network.Identity]*revocation{}
	for _, entry := range slices.Backward(g.changes) {
		if len(entry.GetEnrolledTrader()) > 0 && entry.GetRevision() > g.lastGapRevision {
			latest[network.Identity(entry.GetEnrolledTrader())] = entry
		}
	}
	for _, revoked := range g.revocations {
		if trader := network.Identity(revoked.GetSubject()); !revoked.GetIsCredential() && revoked.GetRevision() >= latest[trader].GetRevision() {
			delete(latest, trader)
		}
	}
	lost := map[network.Identity]Enrolment{}
	for trader, entry := range latest {
		// The replica's generation has already repeated those of earlier generations, or had a reason to omit them.
		if entry.GetRevision() > revisions[trader] && entry.GetGeneration() >= g.survivorNumber {
			lost[trader] = Enrolment{trader, entry.GetBidsPerSecond(), entry.GetRevision()}
		}
	}
	return lost
}

// FindUnloggedRevision is FindRequiredRevision for changes of any kind: unless the replica's log reaches the result, enrolments may be lost.
func (g Grant) FindUnloggedRevision(appliedRevision uint64) uint64 {
	return g.convertGap(g.findLastUnlogged(), appliedRevision)
}
