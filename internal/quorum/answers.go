package quorum

import (
	"cmp"
	"context"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A lying keyper can forge no entry, but it can pad its answer, and replay every entry that it has ever held.
// This file bounds what that costs the caller in memory and in signature checks.

// newCall returns a call of request whose answer has only entries that a correct keyper could return.
func (c *Client) newCall(request *peerpb.QuorumRequest) transport.CallFunc[*peerpb.QuorumResponse] {
	call := transport.NewCall[peerpb.QuorumResponse](c.mesh, transport.KindRegister, request)
	return func(ctx context.Context, keyper network.Identity) (*peerpb.QuorumResponse, error) {
		answer, err := call(ctx, keyper)
		if err != nil {
			return nil, err
		}
		var entries []*entry
		for _, e := range answer.GetEntries() {
			if len(entries) < maxRegisterCount*maxEntryCount && checkEntry(e) == nil && isRequested(request, answer, e) {
				entries = append(entries, e)
			}
		}
		answer.Entries = entries
		return answer, nil
	}
}

// isRequested reports whether Store.serveCall would put e into answer.
func isRequested(request *peerpb.QuorumRequest, answer *peerpb.QuorumResponse, e *entry) bool {
	written, query := request.GetEntry(), request.GetQuery()
	if query != nil && !answer.GetIsFull() {
		return matchesQuery(query, e)
	}
	return written != nil && matchesQuery(&peerpb.QuorumQuery{Group: written.GetGroup(), Name: written.GetName()}, e) &&
		(answer.GetIsFull() || slices.Compare(e.GetFence(), written.GetFence()) > 0)
}

// candidate is an entry with the answers that have it.
type candidate struct {
	*entry
	digest        network.Hash
	answerIndexes []int
}

func (c *Client) listCandidates(answers []*peerpb.QuorumResponse) (candidates []*candidate) {
	type copyKey struct {
		digest    network.Hash
		signature network.Signature
	}
	known := map[copyKey]*candidate{}
	for answerIndex, answer := range answers {
		for _, e := range answer.GetEntries() {
			key := copyKey{computeDigest(c.networkID, e), network.Signature(e.GetSignature())}
			if known[key] == nil {
				known[key] = &candidate{entry: e, digest: key.digest}
				candidates = append(candidates, known[key])
			}
			if copies := known[key]; !slices.Contains(copies.answerIndexes, answerIndex) {
				copies.answerIndexes = append(copies.answerIndexes, answerIndex)
			}
		}
	}
	return candidates
}

// selectTrusted takes answers of newCall. It returns each session's latest entry that a member has signed or
// that more keypers return than may be lying, in ascending order of their numbers of copies.
// It checks at most one valid signature for each session, and one invalid signature for each answer.
func (c *Client) selectTrusted(committee *network.Roster, answers []*peerpb.QuorumResponse) []*entry {
	candidates := c.listCandidates(answers)
	slices.SortStableFunc(candidates, func(a, b *candidate) int {
		return cmp.Compare(b.GetVersion().GetSequence(), a.GetVersion().GetSequence())
	})
	var trusted []*candidate
	hasForgery, isTrustedSession := make([]bool, len(answers)), map[uint64]bool{}
	for _, next := range candidates {
		session, signer := next.GetVersion().GetSession(), network.Identity(next.GetSigner())
		switch {
		case isTrustedSession[session]:
			continue
		case len(next.answerIndexes) >= getMinimum(committee):
		case !slices.ContainsFunc(next.answerIndexes, func(index int) bool { return !hasForgery[index] }),
			!c.topology.IsMember(Group(next.GetGroup()), signer):
			continue
		case !signer.Verify(next.digest, network.Signature(next.GetSignature())):
			for _, index := range next.answerIndexes {
				hasForgery[index] = true
			}
			continue
		}
		trusted, isTrustedSession[session] = append(trusted, next), true
	}
	slices.SortStableFunc(trusted, func(a, b *candidate) int { return cmp.Compare(len(a.answerIndexes), len(b.answerIndexes)) })
	return convert.Map(trusted, func(selected *candidate) *entry { return selected.entry })
}
