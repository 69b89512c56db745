package cli

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestExportDirectoryHoldsTenThousandRounds(t *testing.T) {
	require.Equal(t, "evidence/0000010000/round-19999.jsonl", getExportPath("evidence", 19_999))
	require.Equal(t, "evidence/0000020000/round-20000.jsonl", getExportPath("evidence", 20_000))
}

func TestExportIsPrivateFromItsCreation(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, writePrivateOutput(&cobra.Command{}, filepath.Join(directory, "round-1.jsonl"), func(io.Writer) error {
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Len(t, entries, 1, "the pending file must not be in the shared temporary directory")
		info, err := entries[0].Info()
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), info.Mode())
		return nil
	}))
}
