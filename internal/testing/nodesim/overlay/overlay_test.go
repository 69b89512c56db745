package overlay

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEditMustFindItsTextOnce(t *testing.T) {
	root := t.TempDir()
	path := filepath.Join(root, "source.go")
	require.NoError(t, os.WriteFile(path, []byte("first twice twice"), 0o600))

	sources, err := editSources(root, []edit{insertAfter("source.go", "first", "!"), {pattern: "*.go", old: "twice", new: "2", isRepeated: true}})
	require.NoError(t, err)
	require.Equal(t, "first! 2 2", sources[path])

	_, err = editSources(root, []edit{insertAfter("source.go", "absent", "!")})
	require.ErrorContains(t, err, `source.go contains "absent" 0 times`)
	_, err = editSources(root, []edit{insertAfter("source.go", "twice", "!")})
	require.ErrorContains(t, err, `source.go contains "twice" 2 times`)
}
