package drandapi

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
)

func TestUnknownChainHashReadsABoundedPartOfTheSchedule(t *testing.T) {
	const entryCount = 2 * 8760
	g := newTestGateway(t, networktest.Options{}, entryCount, 10*entryCount)
	g.requireAnswer(t, strings.Repeat("1", 64)+"/info", 404, "")
	knownbug.ExpectFailure(t, "the first unknown chain hash after a start reads the whole schedule", func(t require.TestingT) {
		require.Less(t, g.readCount, entryCount/2)
	})
}
