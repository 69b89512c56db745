package releasedriver

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestArchiveChecksAreLimitedForEachKeyper(t *testing.T) {
	releaser := newIdleReleaser(t, networktest.New(t, networktest.Options{}), make(logLines, 16))
	request, err := proto.Marshal(&peerpb.RoundRangeRequest{FirstRound: 1, Count: 1})
	require.NoError(t, err)
	// No budget is refilled in the bubble, whose clock stands still.
	synctest.Test(t, func(t *testing.T) {
		for _, keyper := range []network.Identity{{1}, {2}} {
			for index := range 16 {
				if _, err := releaser.admitArchiveCheck(keyper, request); errors.Is(err, errSyncBudget) != (index == 15) {
					t.Fatalf("check %d: error %v, expected a refusal only after 15 checks", index, err)
				}
			}
		}
	})
}
