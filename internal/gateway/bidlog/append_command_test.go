package bidlog

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
)

func TestProposerReusesItsParsedBidsAndAgreesWithOtherReplicas(t *testing.T) {
	createSubmission := func(round uint64) *Submission {
		data := make([]byte, bid.MinSealedSize)
		binary.BigEndian.AppendUint64(append(data[:0], 1), round)
		sealed, err := bid.Parse(data)
		require.NoError(t, err)
		return &Submission{Sealed: sealed, Point: bid.Point{pointSize - 1: byte(round)}, absence: absence{sequence: round}}
	}
	var proposer, other ownAppends
	decodeAtBoth := func(command []byte) []appendItem {
		sequence, items := proposer.decodeCommand(slices.Clone(command[1:]))
		expectedSequence, expectedItems := other.decodeCommand(command[1:])
		require.Equal(t, expectedSequence, sequence)
		require.Equal(t, expectedItems, items)
		return items
	}

	submissions := []*Submission{createSubmission(7), createSubmission(8)}
	command, forget := proposer.encodeCommand(submissions, false)
	require.Same(t, submissions[1].Sealed, decodeAtBoth(command)[1].sealed)

	similar := slices.Clone(command)
	similar[len(similar)-1]++
	require.Len(t, decodeAtBoth(similar), 2)

	forget()
	require.Empty(t, proposer.pending)
	require.Len(t, decodeAtBoth(command), 2, "a proposal can commit after it has failed")

	command, _ = proposer.encodeCommand([]*Submission{createSubmission(7), createSubmission(1<<64 - 1)}, false)
	require.Empty(t, decodeAtBoth(command))
}
