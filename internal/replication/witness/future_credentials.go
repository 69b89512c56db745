package witness

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A recovery ends a credential whose time of issue is in the future by its ID. The registry's revocations have that ID,
// but do not outlast a restore of both groups. So the record, which the keypers hold too, has it until that time has passed.

// maxFutureCredentialCount bounds a record. Those with the earliest time of issue give way.
const maxFutureCredentialCount = 32

type futureCredential = peerpb.FutureCredential

func mergeFutureCredentials(closedRound uint64, lists ...[]*futureCredential) []*futureCredential {
	merged := slices.DeleteFunc(slices.Concat(lists...), func(entry *futureCredential) bool {
		return entry.GetLastRound() <= closedRound || len(entry.GetId()) != len(credential.ID{})
	})
	compare := func(a, b *futureCredential) int {
		return cmp.Or(cmp.Compare(b.GetLastRound(), a.GetLastRound()), bytes.Compare(a.GetId(), b.GetId()))
	}
	slices.SortFunc(merged, compare)
	merged = slices.CompactFunc(merged, func(a, b *futureCredential) bool { return compare(a, b) == 0 })
	return merged[:min(len(merged), maxFutureCredentialCount)]
}

// GetLastEvictedCredentialRound returns a bound on the lastRound of each future credential that the record may have had no room for, or 0.
func (g Grant) GetLastEvictedCredentialRound() network.Round {
	if recorded := g.known.GetFutureCredentials(); len(recorded) == maxFutureCredentialCount {
		return network.Round(recorded[len(recorded)-1].GetLastRound())
	}
	return 0
}

// RecordFutureCredential returns once the keypers have id. lastRound must not close before the credential's time of issue.
func (c *Client) RecordFutureCredential(ctx context.Context, id credential.ID, lastRound network.Round) error {
	c.learnRecord(&record{FutureCredentials: []*futureCredential{{Id: id[:], LastRound: uint64(lastRound)}}})
	return waitForKeyperCopy(ctx, c.keyperPacer.requestCopy())
}

// selectSupportedCredentials returns the future credentials that supporterCount of records have.
func selectSupportedCredentials(records []*record, supporterCount int) (supported []*futureCredential) {
	type key struct {
		id        credential.ID
		lastRound uint64
	}
	holderCounts := map[key]int{}
	for _, copied := range records {
		for _, entry := range mergeFutureCredentials(0, copied.GetFutureCredentials()) {
			held := key{credential.ID(entry.GetId()), entry.GetLastRound()}
			if holderCounts[held]++; holderCounts[held] == supporterCount {
				supported = append(supported, entry)
			}
		}
	}
	return supported
}
