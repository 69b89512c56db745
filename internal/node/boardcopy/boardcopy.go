// Package boardcopy transfers and compares the copies of DKG boards that nodes store outside the registry's log.
// A copy is an encoded peerpb.BoardResponse. Nothing here verifies its entries.
package boardcopy

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// pageSize is the size at which a response gets no further entry.
	pageSize = 1 << 20
	// maxSizePerPair covers one keyper's dealt share, commitment and complaint for another.
	maxSizePerPair = 512
)

// EncodePage returns the response that starts at entry firstIndex of a stored copy. It has no entry after the last.
func EncodePage(stored []byte, firstIndex uint64) ([]byte, error) {
	board := &peerpb.BoardResponse{}
	if err := proto.Unmarshal(stored, board); err != nil {
		return nil, err
	}
	page, entries, size := &peerpb.BoardResponse{Coverage: board.GetCoverage()}, board.GetEntries(), 0
	for index := firstIndex; index < uint64(len(entries)) && size < pageSize; index++ {
		page.Entries, size = append(page.Entries, entries[index]), size+len(entries[index])
	}
	return proto.Marshal(page)
}

// NewFetch returns a call that fetches all pages of the board of epoch with requests of kind.
func NewFetch(mesh transport.Caller, kind transport.Kind, epoch network.Epoch, keyperCount int) transport.CallFunc[*peerpb.BoardResponse] {
	return func(ctx context.Context, peer network.Identity) (*peerpb.BoardResponse, error) {
		board, maxSize := &peerpb.BoardResponse{}, pageSize+keyperCount*keyperCount*maxSizePerPair
		for proto.Size(board) <= maxSize {
			request := &peerpb.BoardRequest{Epoch: uint64(epoch), FirstIndex: uint64(len(board.GetEntries()))}
			page, err := transport.NewCall[peerpb.BoardResponse](mesh, kind, request)(ctx, peer)
			if err != nil || len(page.GetEntries()) == 0 {
				return board, err
			}
			board.Coverage, board.Entries = page.GetCoverage(), append(board.Entries, page.GetEntries()...)
		}
		return nil, fmt.Errorf("the board of epoch %d exceeds %d bytes", epoch, maxSize)
	}
}

// EncodeCanonical returns a copy with only the dealings and reviews of board, and its hash. Those entries determine
// the shares, and are the same in every correct copy. The later ones depend on when a keyper fetched the board.
func EncodeCanonical(board *peerpb.BoardResponse) ([]byte, network.Hash, error) {
	canonical := &peerpb.BoardResponse{Entries: slices.DeleteFunc(slices.Clone(board.GetEntries()), func(entry []byte) bool {
		_, kind, err := dkg.ParseHeader(entry)
		return err != nil || kind != dkg.KindDealing && kind != dkg.KindReview
	})}
	if coverage := board.GetCoverage(); coverage != nil {
		canonical.Coverage = &peerpb.BoardCoverage{KeyperIndexes: coverage.GetKeyperIndexes()}
	}
	encoded, err := proto.Marshal(canonical)
	return encoded, digest.New("tuvalo/board-copy/v1").AddVariable(encoded).Sum(), err
}
