package witness

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func TestPositionBelowAFenceOrOfAnOlderGenerationIsRefused(t *testing.T) {
	position := Position{&record{Number: 3, GroupId: 1, Term: 5, Index: 100}}
	require.NoError(t, position.check(nil))
	require.NoError(t, position.check(&record{Number: 3, GroupId: 1, Term: 6, Index: 101, FenceTerm: 5}))
	require.NoError(t, position.check(&record{Number: 2, GroupId: 1, FenceTerm: 9}))
	require.ErrorIs(t, position.check(&record{Number: 3, GroupId: 1, FenceTerm: 6}), errBelowFence)
	require.ErrorIs(t, position.check(&record{Number: 4, GroupId: 1}), errObsolete)
	require.Error(t, Position{&record{}}.check(nil))
}

func FuzzParsePrefix(f *testing.F) {
	f.Add(Position{&record{Number: 3, GroupId: 1, Term: 5, Index: 100, ClosedRound: 7}}.Prepend([]byte("offer")))
	f.Add([]byte{0xff})
	f.Fuzz(func(t *testing.T, payload []byte) {
		position, message, err := parsePrefix(payload)
		if err != nil {
			return
		}
		again, sameMessage, err := parsePrefix(position.Prepend(message))
		require.NoError(t, err)
		require.True(t, proto.Equal(position.record, again.record))
		require.Equal(t, message, sameMessage)
	})
}
