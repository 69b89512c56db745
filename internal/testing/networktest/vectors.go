package networktest

import (
	"bytes"
	"encoding/json"
	"os"

	"github.com/stretchr/testify/require"
)

// CheckVectors compares value, as JSON, with the committed file at path.
// With UPDATE_VECTORS=1 in the environment it writes the file first.
func (n *Network) CheckVectors(path string, value any) {
	n.t.Helper()
	actual, err := json.MarshalIndent(value, "", "  ")
	require.NoError(n.t, err)
	actual = append(actual, '\n')
	if os.Getenv("UPDATE_VECTORS") == "1" {
		require.NoError(n.t, os.WriteFile(path, actual, 0o644))
	}
	expected, err := os.ReadFile(path)
	require.NoError(n.t, err)
	if !bytes.Equal(actual, bytes.ReplaceAll(expected, []byte("\r\n"), []byte("\n"))) {
		n.t.Errorf("the computed vectors differ from %s: a format has changed", path)
	}
}
