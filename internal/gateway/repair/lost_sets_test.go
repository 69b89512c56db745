package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// newGroupWithLostSet returns two members that have stored one set of an auction. The first has lost
// its file, and lists the set as lost, as after a pass in which the second supplied no copy.
func newGroupWithLostSet(t *testing.T) (g *testGroup, key network.Round) {
	g = newTestGroup(t, 0)
	submission := g.SealMany(g.NewAuctionSealer(1, 500).Encapsulate(g.DeriveKey("trader")), 1)[0]
	g.Submit(submission)
	g.CloseRounds(700, 700)
	key = submission.GetSetKey()
	g.addMembers(2)
	g.members[0].loseSet(key)
	g.members[0].service.lostRounds.Store(new(roundset.New(key, key)))
	return g, key
}

func (m *testMember) loseSet(key network.Round) {
	require.NoError(m.group.t, m.Directory.RemoveFile(segment.GetBidsID(key).String()))
	require.NoError(m.group.t, m.History.ScrubUnsettledRounds(m.group.t.Context()))
	require.True(m.group.t, m.History.GetMissing().Bids.Contains(key))
}

func (m *testMember) requireSetIsKept(key network.Round) {
	isLost, err := m.service.IsSetLost(m.group.t.Context(), key)
	require.False(m.group.t, isLost)
	require.Error(m.group.t, err)
}

func (m *testMember) requireSetIsRepaired(key network.Round) {
	isLost, err := m.service.IsSetLost(m.group.t.Context(), key)
	require.NoError(m.group.t, err)
	require.False(m.group.t, isLost)
	hashes, err := m.ReadBidHashes(key, 0)
	require.NoError(m.group.t, err)
	require.Len(m.group.t, hashes, 1)
}

func TestSetIsLostIfEveryGatewayLacksIt(t *testing.T) {
	g, key := newGroupWithLostSet(t)
	g.members[1].loseSet(key)
	isLost, err := g.members[0].service.IsSetLost(t.Context(), key)
	require.NoError(t, err)
	require.True(t, isLost)
}

func TestSetIsNotLostWhileAGatewayIsSilent(t *testing.T) {
	g, key := newGroupWithLostSet(t)
	g.members[1].isDown = true
	g.members[0].requireSetIsKept(key)
	g.members[1].isDown = false
	g.members[0].requireSetIsRepaired(key)
}

func TestSetIsNotLostWhileItsOnlyCopyHasAReadError(t *testing.T) {
	for name, holderIndex := range map[string]int{"local": 0, "at a peer": 1} {
		t.Run(name, func(t *testing.T) {
			g, key := newGroupWithLostSet(t)
			if holderIndex == 0 {
				g.members[0].requireSetIsRepaired(key)
				g.members[1].loseSet(key)
			}
			disk := g.members[holderIndex].breakBlock(segment.GetBidsID(key), 0)
			_ = g.members[holderIndex].History.ScrubUnsettledRounds(t.Context()) // It records the unreadable set as missing.
			require.True(t, g.members[0].service.GetLostRounds().Contains(key))
			g.members[0].requireSetIsKept(key)
			disk.HealBlocks()
			g.members[0].requireSetIsRepaired(key)
		})
	}
}
