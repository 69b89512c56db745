package registry_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoredRegistryIsReadyOnlyWithTheBoards(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	registry := c.registries[0]
	c.startAll()
	before := c.waitForSecondEpoch()
	restoreBackup := c.backUpNodes(registry)
	startNodes(registry)
	entry := c.requestEpochAfter(before)
	c.waitForBoardCopies(entry, c.keypers...)
	c.restartKeypers(true) // A passive keyper serves the schedule, but no board.
	restoreBackup()
	startNodes(registry)
	c.WaitUntil("the restore", func() bool { return registry.runtime.GetStatus().GetDkg().GetEpoch() > 1000 })
	c.waitForLeaderRounds(10)
	require.True(t, registry.hasProblem(fmt.Sprintf("has not stored the board of epoch %d", entry.Assignment.Epoch)))

	c.restartKeypers(false)
	c.waitUntilReady(registry)
	_, err := registry.runtime.Data.ReadFile(fmt.Sprintf("boards/%d", entry.Assignment.Epoch))
	require.NoError(t, err)
}
