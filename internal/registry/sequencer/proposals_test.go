package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction/auctiontest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
)

func TestLaterProposalSupersedesEarlierOnesInEitherOrder(t *testing.T) {
	first, second := &ballot{Number: 1, Nonce: 9}, &ballot{Number: 2, Nonce: 3}
	ascending := []*proposal{
		{Fence: first},
		{Fence: first, Ballot: first},
		{Fence: first, Ballot: first, Index: 7, Record: []byte("z")},
		{Fence: first, Ballot: first, Index: 8, Record: []byte("y")},
		{Fence: second, Ballot: first, Index: 8, Record: []byte("y")},
		// The second leader has missed record 8, so that cannot have been signed.
		{Fence: second, Ballot: second},
		{Fence: second, Ballot: second, Index: 8, Record: []byte("x")},
	}
	for index, later := range ascending {
		for _, earlier := range append(ascending[:index:index], nil) {
			require.True(t, proto.Equal(later, mergeProposals(earlier, later)) && proto.Equal(later, mergeProposals(later, earlier)), "%v and %v", earlier, later)
		}
	}
}

func TestProposalNeedsAProbedRecordOfItsIndex(t *testing.T) {
	log := auctiontest.New(t, networktest.New(t, networktest.Options{}))
	claimed, record := &ballot{Number: 1}, *log.Records[0]
	require.NoError(t, checkProposal(log.Chain, &proposal{Fence: claimed, Ballot: claimed, Index: 1, Record: record.Encode()}))
	require.Error(t, checkProposal(log.Chain, &proposal{Fence: claimed, Ballot: claimed, Index: 2, Record: record.Encode()}))
	require.Error(t, checkProposal(log.Chain, &proposal{Fence: claimed, Ballot: claimed, Index: 2}))
	require.Error(t, checkProposal(log.Chain, &proposal{Ballot: claimed}))
	require.Error(t, checkProposal(log.Chain, &proposal{Fence: &ballot{Number: maxBallotNumber + 1}}))
	record.ProbeVotes = record.ProbeVotes[1:]
	require.Error(t, checkProposal(log.Chain, &proposal{Fence: claimed, Ballot: claimed, Index: 1, Record: record.Encode()}))
}
