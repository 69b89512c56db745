package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExportDirectoryHoldsTenThousandRounds(t *testing.T) {
	require.Equal(t, "evidence/0000010000/round-19999.jsonl", getExportPath("evidence", 19_999))
	require.Equal(t, "evidence/0000020000/round-20000.jsonl", getExportPath("evidence", 20_000))
}
