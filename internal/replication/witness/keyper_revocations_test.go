package witness

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestRevocationsThatTheKeypersEvictLeaveAGap(t *testing.T) {
	var register *peerpb.Revocations
	for revision := uint64(1); revision <= MaxKeyperRevocationCount+3; revision++ {
		trader := network.Identity{byte(revision), byte(revision >> 8)}
		copies := &peerpb.Revocations{Revocations: []*revocation{{Subject: trader[:], Revision: revision}, {PreviousRevision: revision - 1, Revision: revision}}}
		register = mergeLatestRevocations(register, copies)
		keptCount := min(revision, MaxKeyperRevocationCount)
		require.Len(t, register.GetRevocations(), int(keptCount)+1, "the revocations and one span")
		require.Equal(t, revision-keptCount, findLastGap(register.GetRevocations(), revision))
		require.True(t, proto.Equal(register, mergeLatestRevocations(copies, register)))
	}
}
