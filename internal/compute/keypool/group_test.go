package keypool

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/bid"
)

// joinGroup also passes all values.
func (f *roundFixture) joinGroup(ctx context.Context, groups *CheckGroups) *Verifier {
	v := f.newVerifier()
	v.JoinGroup(ctx, groups, f.opener, true)
	require.NoError(f, v.DeriveKeys(0, f.values, 1, func(int, bid.Key) bool { return true }))
	return v
}

// useOtherKey gives the round the values of a key that the other fixtures do not have.
func (f *roundFixture) useOtherKey() {
	var err error
	f.opener, err = bid.NewOpener(f.target, f.network.ComputeRelease(3).Key)
	require.NoError(f, err)
	var points []byte
	for _, sealed := range f.bids {
		points = append(points, sealed.Point[:]...)
	}
	f.values, err = f.pool.ComputeValues(f.Context(), livePriority, points, f.waitOpener)
	require.NoError(f, err)
}

// verifyTogether returns the corrected positions of each round, and the verdict of their group.
func verifyTogether(t *testing.T, rounds ...*roundFixture) (corrected [][]int, hasPassed bool) {
	var groups CheckGroups
	var verifiers []*Verifier
	for _, f := range rounds {
		verifiers = append(verifiers, f.joinGroup(t.Context(), &groups))
	}
	var calls errgroup.Group
	corrected = make([][]int, len(rounds))
	for index, v := range verifiers {
		assert.Same(t, verifiers[0].group, v.group)
		calls.Go(func() error {
			corrections, err := v.Verify(t.Context(), livePriority)
			for _, correction := range corrections {
				corrected[index] = append(corrected[index], correction.Position)
			}
			return err
		})
	}
	require.NoError(t, calls.Wait())
	require.Nil(t, groups.open)
	return corrected, verifiers[0].group.hasPassed
}

func TestRoundsWithDifferentKeysShareACheck(t *testing.T) {
	first, second, third := newRoundFixture(t, 1, 70), newRoundFixture(t, 1, 3), newRoundFixture(t, 1, 9)
	second.useOtherKey()
	corrected, hasPassed := verifyTogether(t, first, second, third)
	require.True(t, hasPassed)
	require.Equal(t, make([][]int, 3), corrected)

	// These errors cancel in an unweighted product.
	swapped := [ValueSize]byte(first.getValue(66))
	copy(first.getValue(66), third.getValue(2))
	copy(third.getValue(2), swapped[:])
	corrected, hasPassed = verifyTogether(t, first, second, third)
	require.False(t, hasPassed)
	require.Equal(t, [][]int{{66}, nil, {2}}, corrected)
}

func TestARefusedValueFailsItsGroup(t *testing.T) {
	first, second := newRoundFixture(t, 1, 3), newRoundFixture(t, 1, 3)
	clear(second.getValue(1))
	corrected, hasPassed := verifyTogether(t, first, second)
	require.False(t, hasPassed)
	require.Equal(t, [][]int{nil, {1}}, corrected)
}

func TestACancelledMemberDoesNotBlockItsGroup(t *testing.T) {
	f := newRoundFixture(t, 1, 5)
	copy(f.getValue(4), f.getValue(0))
	var groups CheckGroups
	ctx, cancel := context.WithCancel(t.Context())
	f.newVerifier().JoinGroup(ctx, &groups, f.opener, true)
	v := f.joinGroup(t.Context(), &groups)
	cancel()
	corrections, err := v.Verify(t.Context(), livePriority)
	require.NoError(t, err)
	require.Len(t, corrections, 1)
}
