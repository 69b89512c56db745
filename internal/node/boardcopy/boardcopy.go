// Package boardcopy transfers and compares the copies of DKG boards that nodes store outside the registry's log.
// A copy is an encoded peerpb.BoardResponse. Nothing here verifies its entries.
package boardcopy

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// pageSize is the size at which a response gets no further entry.
	pageSize = 1 << 20
	// maxSizePerPair covers one keyper's dealt share, commitment and complaint for another.
	maxSizePerPair = 512
	// maxSharingSize is above the largest board of a long-term key with its coverage proofs, and below the limit of a file.
	maxSharingSize = 192 << 20
)

// appendEntry copies one entry of source, with its proof if source has proofs, and returns their size.
func appendEntry(target, source *peerpb.BoardResponse, index int) int {
	entry := source.GetEntries()[index]
	target.Entries = append(target.Entries, entry)
	if index >= len(source.GetEntryProofs()) {
		return len(entry)
	}
	target.EntryProofs = append(target.EntryProofs, source.GetEntryProofs()[index])
	return len(entry) + len(source.GetEntryProofs()[index])
}

// AppendPage appends the entries and proofs of page to board.
func AppendPage(board, page *peerpb.BoardResponse) {
	for index := range page.GetEntries() {
		appendEntry(board, page, index)
	}
}

// EncodePage returns the response that starts at entry firstIndex of a stored copy. It has no entry after the last.
func EncodePage(stored []byte, firstIndex uint64) ([]byte, error) {
	board := &peerpb.BoardResponse{}
	if err := proto.Unmarshal(stored, board); err != nil {
		return nil, err
	}
	page, entries, size := &peerpb.BoardResponse{Coverage: board.GetCoverage()}, board.GetEntries(), 0
	for index := firstIndex; index < uint64(len(entries)) && size < pageSize; index++ {
		size += appendEntry(page, board, int(index))
	}
	return proto.Marshal(page)
}

// NewFetch returns a call that fetches all pages of the board of epoch with requests of kind.
func NewFetch(mesh transport.Caller, kind transport.Kind, epoch network.Epoch, keyperCount int) transport.CallFunc[*peerpb.BoardResponse] {
	return func(ctx context.Context, peer network.Identity) (*peerpb.BoardResponse, error) {
		board, maxSize := &peerpb.BoardResponse{}, pageSize+keyperCount*keyperCount*maxSizePerPair
		if epoch >= auction.FirstEpoch {
			maxSize = maxSharingSize
		}
		for proto.Size(board) <= maxSize {
			request := &peerpb.BoardRequest{Epoch: uint64(epoch), FirstIndex: uint64(len(board.GetEntries()))}
			page, err := transport.NewCall[peerpb.BoardResponse](mesh, kind, request)(ctx, peer)
			if err != nil || len(page.GetEntries()) == 0 {
				return board, err
			}
			board.Coverage = page.GetCoverage()
			AppendPage(board, page)
		}
		return nil, fmt.Errorf("the board of epoch %d exceeds %d bytes", epoch, maxSize)
	}
}

// EncodeCanonical returns a copy with only the dealings and reviews of board, and its hash. Those entries determine
// the shares, and are the same in every correct copy. The later ones depend on when a keyper fetched the board.
func EncodeCanonical(board *peerpb.BoardResponse) ([]byte, network.Hash, error) {
	canonical := &peerpb.BoardResponse{}
	for index, entry := range board.GetEntries() {
		if _, kind, err := dkg.ParseHeader(entry); err == nil && (kind == dkg.KindDealing || kind == dkg.KindReview) {
			appendEntry(canonical, board, index)
		}
	}
	if coverage := board.GetCoverage(); coverage != nil {
		canonical.Coverage = &peerpb.BoardCoverage{KeyperIndexes: coverage.GetKeyperIndexes()}
	}
	encoded, err := proto.Marshal(canonical)
	return encoded, digest.New("tuvalo/board-copy/v1").AddVariable(encoded).Sum(), err
}
