package drandapi

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
)

func TestUnknownChainHashReadsABoundedPartOfTheSchedule(t *testing.T) {
	const entryCount = 2 * 8760
	g := newTestGateway(t, networktest.Options{}, entryCount, 10*entryCount)
	require.NoError(t, g.buildIndex(t.Context()))
	g.readCount = 0
	g.entryCount++
	g.requireAnswer(t, strings.Repeat("1", 64)+"/info", 404, "")
	require.Equal(t, 1, g.readCount)
}
