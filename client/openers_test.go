package client

import (
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzLoadOpeners(f *testing.F) {
	path := filepath.Join(f.TempDir(), "openers.json")
	f.Add([]byte(`{"openers": [{"url": "https://127.0.0.1:7500", "identity": "` + strings.Repeat("09", 32) + `"}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		require.NoError(t, os.WriteFile(path, data, 0o600))
		openers, err := LoadOpeners(path)
		if err != nil {
			require.ErrorContains(t, err, path)
		}
		for _, opener := range openers {
			require.NoError(t, opener.Identity.Validate())
			parsed, err := url.Parse(opener.URL)
			require.NoError(t, err)
			require.Equal(t, "https", parsed.Scheme)
		}
	})
}
