package client

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func TestLaterRoundsShareAByteBudget(t *testing.T) {
	const mebibyte = 1 << 20
	listFetchedSizes := func(isLive bool, sizes ...uint64) (fetched []uint64) {
		var pending []*pendingRound
		for _, size := range sizes {
			round := &pendingRound{throttle: newThrottle(allowance{})}
			round.byteCount.Store(size * mebibyte)
			round.isLive.Store(isLive)
			pending = append(pending, round)
		}
		divideAllowances(pending)
		for index, round := range pending {
			fetched = append(fetched, min(round.allowance.Load().byteCount/mebibyte, sizes[index]))
		}
		return fetched
	}
	require.Equal(t, []uint64{2000, 60, 36, 0}, listFetchedSizes(false, 2000, 60, 2000, 1))
	require.Equal(t, []uint64{2000, 4, 700, 320, 0}, listFetchedSizes(true, 2000, 4, 700, 700, 4))
	require.Equal(t, []uint64{4, 700, 700, 644, 0}, listFetchedSizes(true, 4, 700, 700, 700, 4))
}

func TestARoundLearnsAtOnceThatItsTurnIsNear(t *testing.T) {
	pending := make([]*pendingRound, workingRoundCount+1)
	for index := range pending {
		pending[index] = &pendingRound{throttle: newThrottle(allowance{})}
	}
	isLastNear := func() bool {
		select {
		case <-pending[workingRoundCount].turnIsNear:
			return true
		default:
			return false
		}
	}
	divideAllowances(pending)
	require.False(t, isLastNear())
	divideAllowances(pending[1:])
	require.True(t, isLastNear())
}

func FuzzParseRange(f *testing.F) {
	smallest := append([]byte{1}, make([]byte, 462)...)
	f.Add(bytes.Repeat(smallest, 2), uint32(len(smallest)), uint32(len(smallest)))
	f.Fuzz(func(t *testing.T, data []byte, firstSize, secondSize uint32) {
		if parsed, err := parseRange(&bid.Target{}, data, []uint32{firstSize, secondSize}); err == nil {
			table := newBidTable()
			table.appendRange(parsed)
			require.Equal(t, bid.Buffer(data), append(table.getBuffer(0), table.getBuffer(1)...))
			_, err := table.getBuffer(1).Decrypt(bid.Key{})
			require.ErrorIs(t, err, bid.ErrInvalid)
		}
	})
}

func TestALargeRoundDecodesItsPointsLongBeforeItsTurn(t *testing.T) {
	pending := make([]*pendingRound, 2*workingRoundCount)
	for index := range pending {
		pending[index] = &pendingRound{throttle: newThrottle(allowance{})}
	}
	small, large := pending[len(pending)-2], pending[len(pending)-1]
	large.byteCount.Store(maxWorkingBytes)
	divideAllowances(pending)
	require.False(t, small.allowance.Load().mayDeriveKeys)
	require.True(t, large.allowance.Load().mayDeriveKeys)
}

// A misplaced coordinate would only cost time, so no test of outcomes notices it.
func TestCoordinatesFollowTheKeySources(t *testing.T) {
	table := newBidTable()
	newCoordinates := func(markers ...byte) (coordinates []byte) {
		for _, marker := range markers {
			coordinates = append(coordinates, bytes.Repeat([]byte{marker}, keypool.CoordinateSize)...)
		}
		return coordinates
	}
	appendBids := func(coordinates []byte, markers ...byte) {
		added := bidRange{coordinates: coordinates}
		for _, marker := range markers {
			added.data, added.sizes = append(added.data, bytes.Repeat([]byte{marker}, bid.MinSealedSize)...), append(added.sizes, uint32(bid.MinSealedSize))
		}
		table.appendRange(added)
	}
	appendBids(newCoordinates(1, 1, 2), 1, 1, 2)
	appendBids(nil, 3)
	appendBids(newCoordinates(2, 4), 2, 4)
	require.Equal(t, newCoordinates(1), table.takeCoordinates(1))
	appendBids(nil, 5, 6)
	require.Equal(t, newCoordinates(2, 0, 4), table.takeCoordinates(5))
	appendBids(newCoordinates(7), 7)
	require.Equal(t, newCoordinates(0, 7), table.takeCoordinates(7))

	require.True(t, table.needsCoordinates())
	appendBids(nil, bytes.Repeat([]byte{7}, 64)...)
	require.False(t, table.needsCoordinates())
}

func TestOnlyThePreparedBidsOfTheSameSetSkipTheTree(t *testing.T) {
	prepared, other := []network.Hash{{1}, {2}}, []network.Hash{{2}, {1}}
	skipsTree := func(signed, fetched []network.Hash) bool {
		o := opening{preparedSet: proof.ComputeBidSet(7, prepared), bidSet: &proof.SignedBidSet{BidSet: proof.ComputeBidSet(7, signed)}, table: &bidTable{hashes: fetched}}
		return o.hasPreparedBids()
	}
	require.True(t, skipsTree(prepared, prepared))
	require.False(t, skipsTree(prepared, other))
	require.False(t, skipsTree(other, prepared))
	require.False(t, skipsTree(other, other))
}
