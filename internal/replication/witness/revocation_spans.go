package witness

import (
	"cmp"
	"slices"
)

// A registry node can miss one revocation and store the next. So each copy comes with a span: an entry without a subject,
// which names the revisions whose revocations the list has. A recovery finds a lost revocation as a gap between the spans.

// maxSpanCount bounds a list's spans. The oldest give way, which can only add a gap.
const maxSpanCount = 256

func isSpan(entry *revocation) bool { return len(entry.GetSubject()) == 0 }

// mergeSpans returns the union of the spans among entries, the latest first.
func mergeSpans(entries []*revocation) (merged []*revocation) {
	spans := slices.DeleteFunc(slices.Clone(entries), func(entry *revocation) bool {
		return !isSpan(entry) || entry.GetPreviousRevision() >= entry.GetRevision()
	})
	slices.SortFunc(spans, func(a, b *revocation) int { return cmp.Compare(b.GetRevision(), a.GetRevision()) })
	for _, span := range spans {
		if last := len(merged) - 1; last >= 0 && span.GetRevision() >= merged[last].GetPreviousRevision() {
			merged[last].PreviousRevision = min(merged[last].GetPreviousRevision(), span.GetPreviousRevision())
		} else {
			merged = append(merged, &revocation{PreviousRevision: span.GetPreviousRevision(), Revision: span.GetRevision()})
		}
	}
	return merged[:min(len(merged), maxSpanCount)]
}

// findLastGap returns the highest revision through lastRevision that no span among entries has, or 0.
func findLastGap(entries []*revocation, lastRevision uint64) uint64 {
	for _, span := range mergeSpans(entries) {
		if span.GetRevision() >= lastRevision {
			lastRevision = min(lastRevision, span.GetPreviousRevision())
		}
	}
	return lastRevision
}
