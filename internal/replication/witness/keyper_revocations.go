package witness

import (
	"context"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// MaxKeyperRevocationCount keeps the register below 20 KB, because each change of the traders sends all of it to every keyper.
// It bounds the revocations and the logged changes separately.
const MaxKeyperRevocationCount = 128

// keyperRevocations keeps the latest revocations of traders at the keypers, for a recovery whose registry has lost them.
// Safety does not depend on it: a recovery that finds no copy of a revocation revokes every trader.
type keyperRevocations struct {
	keypers  *quorum.Client
	register *quorum.Register[*peerpb.Revocations]
	// confirmed holds nil before the first successful write.
	confirmed atomic.Pointer[peerpb.Revocations]
}

func newKeyperRevocations(keypers *quorum.Client, market network.Hash) *keyperRevocations {
	config := quorum.Config[*peerpb.Revocations]{Group: quorum.Group(market), Name: "revocations", Merge: mergeLatestRevocations}
	return &keyperRevocations{keypers: keypers, register: quorum.NewRegister(keypers, config)}
}

// mergeLatestRevocations omits credentials, which a recovery ends anyway. No span of its result covers an evicted revocation.
func mergeLatestRevocations(a, b *peerpb.Revocations) *peerpb.Revocations {
	var kept, spans, changes []*revocation
	var evictedRevision uint64
	for _, entry := range mergeRevocations(a.GetRevocations(), b.GetRevocations()) {
		switch {
		case isLoggedChange(entry):
			changes = append(changes, entry)
		case isSpan(entry):
			spans = append(spans, &revocation{PreviousRevision: max(entry.GetPreviousRevision(), evictedRevision), Revision: entry.GetRevision()})
		case entry.GetIsCredential():
		case len(kept) < MaxKeyperRevocationCount:
			kept = append(kept, entry)
		default:
			evictedRevision = max(evictedRevision, entry.GetRevision())
		}
	}
	return &peerpb.Revocations{Revocations: slices.Concat(kept, mergeSpans(spans), mergeChanges(changes, MaxKeyperRevocationCount))}
}

// writeCopies makes one attempt, unless the keypers have confirmed copies before.
func (k *keyperRevocations) writeCopies(ctx context.Context, copies *peerpb.Revocations) error {
	confirmed := k.confirmed.Load()
	merged := mergeLatestRevocations(confirmed, copies)
	if len(merged.GetRevocations()) == 0 || proto.Equal(merged, confirmed) {
		return nil
	}
	if err := k.keypers.CheckMinimum(); err != nil {
		return err
	}
	_, err := k.register.Write(ctx, merged, quorum.Synced)
	if err == nil && !k.keypers.IsLifted() {
		k.confirmed.Store(merged)
	}
	return err
}

// fillGaps adds the keypers' logged changes to grant, and their revocations if the registry's list has a gap.
func (k *keyperRevocations) fillGaps(ctx context.Context, grant *Grant, registryList []*revocation) error {
	if grant.lastGapRevision == 0 && grant.findLastUnlogged() == 0 {
		return nil
	}
	fetched, err := k.register.Fetch(ctx)
	merged := mergeRevocations(registryList, fetched.GetRevocations())
	if grant.changes = mergeChanges(merged, maxLoggedChangeCount); grant.lastGapRevision != 0 {
		grant.setRevocations(merged)
	}
	return err
}
