package sequencer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// signatureRequest is a call that the nodes of role answer with their signature on digest.
type signatureRequest struct {
	kind    transport.Kind
	payload []byte
	role    network.Role
	digest  network.Hash
}

// voteList receives the votes of one roster version.
type voteList struct {
	version uint64
	votes   *[]network.Vote
}

func listIdentities(members []network.Member) []network.Identity {
	return convert.Map(members, func(member network.Member) network.Identity { return member.Identity })
}

// collect calls each member of the lists' rosters once, and returns nil when every list has exactly a quorum.
func (r signatureRequest) collect(ctx context.Context, mesh transport.Caller, chain *network.Chain, lists ...voteList) error {
	var rosters []*network.Roster
	var signers []network.Identity
	for _, list := range lists {
		roster, err := chain.GetRoster(list.version)
		if err != nil {
			return err
		}
		added := slices.DeleteFunc(listIdentities(roster.GetMembers(r.role)), func(signer network.Identity) bool { return slices.Contains(signers, signer) })
		rosters, signers = append(rosters, roster), append(signers, added...)
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	var shortage, cause error
	for result := range transport.CallAll(ctx, signers, func(ctx context.Context, signer network.Identity) (network.Signature, error) {
		return r.fetchSignature(ctx, mesh, signer)
	}) {
		if shortage = nil; result.Err != nil {
			cause = result.Err
		}
		for i, roster := range rosters {
			votes, size := lists[i].votes, auction.GetQuorumSize(roster, r.role)
			if index, isMember := roster.FindMember(r.role, result.Peer); isMember && result.Err == nil && len(*votes) < size {
				*votes = append(*votes, network.Vote{Index: uint16(index), Signature: result.Value})
			}
			if len(*votes) < size {
				shortage = fmt.Errorf("%s: %d %s nodes of roster version %d have signed, expected %d", r.kind, len(*votes), r.role, roster.Version, size)
			}
		}
		if shortage == nil {
			return nil
		}
	}
	return fmt.Errorf("%w; one failed with %.200q", shortage, fmt.Sprint(cause))
}

func (r signatureRequest) fetchSignature(ctx context.Context, mesh transport.Caller, signer network.Identity) (signature network.Signature, err error) {
	response, err := mesh.Call(ctx, signer, r.kind, r.payload)
	if copy(signature[:], response); err == nil && !signer.Verify(r.digest, signature) {
		err = errors.New("the signature is invalid")
	}
	return signature, err
}
