package archive

import (
	"context"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBucketStoreBehindAProxy(t *testing.T) {
	store := openMockBucket(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		_ = http.NewResponseController(writer).Flush() // The response is then chunked.
		_, _ = io.WriteString(writer, "contents")
	})
	t.Run("a write needs an ETag", func(t *testing.T) {
		require.ErrorContains(t, store.Create(t.Context(), headName, []byte("head")), "no ETag")
	})
	t.Run("a response may be chunked", func(t *testing.T) {
		data, size, err := store.ReadRange(t.Context(), headName, 0, 100)
		require.NoError(t, err)
		require.Equal(t, "contents", string(data))
		require.EqualValues(t, len(data), size)
	})
}

func openMockBucket(t *testing.T, handler http.HandlerFunc) *bucketStore {
	t.Setenv("AWS_ACCESS_KEY_ID", "archiver")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test-secret")
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return requireValue(OpenStore("s3://records?region=us-east-1&endpoint=" + server.URL)).(*bucketStore)
}

func TestPageOfAProxyIsNeitherAnObjectNorAListing(t *testing.T) {
	proxy := openMockBucket(t, func(writer http.ResponseWriter, request *http.Request) {
		http.ServeContent(writer, request, "maintenance.html", time.Now(), strings.NewReader("<html><body>Back soon</body></html>\n"))
	})
	_, _, err := proxy.ReadRange(t.Context(), headName, 0, 100)
	assert.ErrorContains(t, err, "text/html")

	f := newFixture(t, false)
	f.writeArchive(f.store, f.listEntries(2)...)
	opened := requireValue(f.openArchive(f.store))
	opened.store = proxy
	_, err = opened.FindMissingFiles(t.Context(), startRound)
	require.ErrorContains(t, err, "listing")
}

func TestStalledListingFails(t *testing.T) {
	store := openMockBucket(t, func(writer http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	})
	store.listTimeout = 10 * time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	require.ErrorContains(t, store.ListNames(ctx, func(string) {}), "has stalled")
}

// returningStore denies the first read, as a proxy does until its backend returns.
type returningStore struct {
	*memoryStore
	hasReturned bool
}

func (s *returningStore) ReadRange(ctx context.Context, name string, offset, size int64) ([]byte, int64, error) {
	if !s.hasReturned {
		s.hasReturned = true
		return nil, 0, fs.ErrNotExist
	}
	return s.memoryStore.ReadRange(ctx, name, offset, size)
}

func TestHeadIsMissingOnlyIfTheStoreDeniesItAfterAListing(t *testing.T) {
	f := newFixture(t, false)
	f.writeArchive(f.store, f.listEntries(2)...)
	_, err := f.openArchive(&returningStore{memoryStore: f.store})
	require.NoError(t, err)
}
