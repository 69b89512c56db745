package knownbug_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
)

type countingTest struct {
	*testing.T
	errorCount int
}

func (c *countingTest) Errorf(string, ...any) { c.errorCount++ }

func TestOnlyAFailedAssertionPasses(t *testing.T) {
	counted := &countingTest{T: t}
	knownbug.ExpectFailure(counted, "1 is not 2", func(t require.TestingT) { require.Equal(t, 1, 2) })
	require.Zero(t, counted.errorCount)
	knownbug.ExpectFailure(counted, "1 is not 1", func(t require.TestingT) { require.Equal(t, 1, 1) })
	require.Equal(t, 1, counted.errorCount)
}
