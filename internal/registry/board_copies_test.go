package registry_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/boardcopy"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (n *testNode) readBoardCopy(epoch network.Epoch) (*peerpb.BoardResponse, network.Hash) {
	board := &peerpb.BoardResponse{}
	data, err := keystore.NewBoardStore(n.runtime.Data).LoadBoard(epoch)
	require.NoError(n.fixture.t, errors.Join(err, proto.Unmarshal(data, board)))
	_, hash, err := boardcopy.EncodeCanonical(board)
	require.NoError(n.fixture.t, err)
	return board, hash
}

// servePages makes the node answer each fetch with board once isServing is true.
func (n *testNode) servePages(board *peerpb.BoardResponse, isServing func() bool) {
	stored, err := proto.Marshal(board)
	require.NoError(n.fixture.t, err)
	n.runtime.Mesh.HandleCall(transport.KindBoardFetch, func(_ context.Context, _ network.Identity, encoded []byte) ([]byte, error) {
		var request peerpb.BoardRequest
		if err := proto.Unmarshal(encoded, &request); err != nil || !isServing() {
			return nil, errors.New("the board is not served yet")
		}
		return boardcopy.EncodePage(stored, request.GetFirstIndex())
	})
}

func TestWipedKeyperStoresNoBoardThatOnlyALiarHas(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	registry, wiped, liar := c.registries[0], c.keypers[0], c.keypers[1]
	c.startAll()
	before := c.waitForSecondEpoch()
	restoreBackup := c.backUpNodes(registry)
	startNodes(registry)
	entry := c.requestEpochAfter(before)
	epoch := entry.Assignment.Epoch
	c.waitForBoardCopies(entry, c.keypers...)
	restoreBackup()
	startNodes(registry)
	c.waitForBoardCopies(entry, registry)

	// The altered board still yields the wiped keyper's share, and is the only one that it gets until then.
	board, expected := liar.readBoardCopy(epoch)
	altered := proto.CloneOf(board)
	altered.Entries[0][len(altered.GetEntries()[0])-1] ^= 1
	liar.servePages(altered, func() bool { return true })
	hasShare := make(chan struct{})
	for _, n := range append(c.keypers[2:4:4], registry) {
		n.servePages(board, func() bool {
			select {
			case <-hasShare:
				return true
			default:
				return false
			}
		})
	}
	wipeNodes(wiped)
	startNodes(wiped)
	c.waitForShares(entry, wiped)
	close(hasShare)
	c.waitForBoardCopies(entry, wiped)
	_, actual := wiped.readBoardCopy(epoch)
	require.Equal(t, expected, actual)
}
