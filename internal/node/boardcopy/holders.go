package boardcopy

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// No node can verify a copy, because a dealer can sign other ciphertexts that leave the epoch's record unchanged.
// A copy is therefore correct only if more keypers have it than may lie.

const callTimeout = 10 * time.Second

// Holders is what the keypers of a committee say about their copies of one board.
type Holders struct {
	epoch     network.Epoch
	committee *network.Roster
	// Hash is the canonical hash of the correct copy, and Keypers its holders. Both are empty if too few agree.
	Hash    network.Hash
	Keypers []network.Identity
	// AnswerCount includes DenialCount, the keypers that have no copy or cannot name its hash.
	AnswerCount, DenialCount int
}

// GetRequiredCount returns the number of keypers that includes a correct one.
func (h *Holders) GetRequiredCount() int { return len(h.committee.Keypers) - h.committee.Threshold + 1 }

// FindHolders asks every keyper of committee for the hash of its copy, with requests of kind.
func FindHolders(ctx context.Context, mesh transport.Caller, kind transport.Kind, epoch network.Epoch, committee *network.Roster) *Holders {
	request, _ := proto.Marshal(&peerpb.BoardRequest{Epoch: uint64(epoch)}) // It has only a number.
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	keypers := convert.Map(committee.Keypers, func(member network.Member) network.Identity { return member.Identity })
	found, keypersByHash := &Holders{epoch: epoch, committee: committee}, map[network.Hash][]network.Identity{}
	for result := range transport.CallAll(ctx, keypers, func(ctx context.Context, peer network.Identity) ([]byte, error) {
		return mesh.Call(ctx, peer, kind, request)
	}) {
		if _, isDenial := errors.AsType[transport.RemoteError](result.Err); isDenial || errors.Is(result.Err, transport.ErrUnsupportedKind) {
			found.AnswerCount, found.DenialCount = found.AnswerCount+1, found.DenialCount+1
		} else if result.Err == nil && len(result.Value) == len(network.Hash{}) {
			hash := network.Hash(result.Value)
			found.AnswerCount, keypersByHash[hash] = found.AnswerCount+1, append(keypersByHash[hash], result.Peer)
			if len(keypersByHash[hash]) == found.GetRequiredCount() {
				found.Hash, found.Keypers = hash, keypersByHash[hash]
				break
			}
		}
	}
	return found
}

// FetchCanonical returns the encoding of the correct copy, which it fetches with requests of kind.
func (h *Holders) FetchCanonical(ctx context.Context, mesh transport.Caller, kind transport.Kind) ([]byte, error) {
	if len(h.Keypers) == 0 {
		return nil, fmt.Errorf("epoch %d: fewer than %d keypers have the same copy of the board", h.epoch, h.GetRequiredCount())
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	fetch := NewFetch(mesh, kind, h.epoch, len(h.committee.Keypers))
	for result := range transport.CallHedged(ctx, h.Keypers, callTimeout/time.Duration(len(h.Keypers)+1), fetch) {
		if encoded, hash, err := EncodeCanonical(result.Value); result.Err == nil && err == nil && hash == h.Hash {
			return encoded, nil
		}
	}
	return nil, fmt.Errorf("epoch %d: none of %d keypers supplied the board with hash %s", h.epoch, len(h.Keypers), h.Hash)
}
