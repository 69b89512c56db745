package node

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAdminClientReachesAListenerWithThePublicCertificate(t *testing.T) {
	server := httptest.NewTLSServer(guardAdmin(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(writer, request.Body)
	})))
	defer server.Close()
	for _, url := range []string{server.URL, strings.Replace(server.URL, "https", "http", 1)} {
		response, err := NewAdminClient().Post(url+"/call", "", strings.NewReader("body"))
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		require.NoError(t, err)
		require.Equal(t, "body", string(body))
	}
}
