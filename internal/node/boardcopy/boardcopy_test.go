package boardcopy

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// repeatingPeer returns page remainingCount times, and then the end of the board.
type repeatingPeer struct {
	page           []byte
	remainingCount int
}

func (p *repeatingPeer) Call(context.Context, network.Identity, transport.Kind, []byte) ([]byte, error) {
	if p.remainingCount--; p.remainingCount < 0 {
		return nil, nil
	}
	return p.page, nil
}

// An empty entry takes 2 bytes on the wire, and 24 in memory.
func TestFetchRefusesAPageOfEmptyEntries(t *testing.T) {
	emptyEntry, err := proto.Marshal(&peerpb.BoardResponse{Entries: [][]byte{{}}})
	require.NoError(t, err)
	peer := &repeatingPeer{bytes.Repeat(emptyEntry, (2<<20)/len(emptyEntry)), 12}
	_, err = NewFetch(peer, transport.KindBoardFetch, auction.FirstEpoch, 64)(t.Context(), network.Identity{})
	require.ErrorContains(t, err, "list elements")
}
