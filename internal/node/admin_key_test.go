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

// lateReader refuses the first request, and reads its body only once the second has begun, as net/http may.
type lateReader struct{ firstBody io.Reader }

func (r *lateReader) RoundTrip(request *http.Request) (*http.Response, error) {
	if r.firstBody == nil {
		r.firstBody = request.Body
		return &http.Response{StatusCode: http.StatusBadRequest, Proto: "HTTP/1.0", Body: http.NoBody}, nil
	}
	_, err := io.Copy(io.Discard, r.firstBody)
	return &http.Response{StatusCode: http.StatusOK, Body: request.Body}, err
}

func TestRepeatedAdminRequestHasItsOwnBody(t *testing.T) {
	body := strings.NewReader("body")
	request := httptest.NewRequest(http.MethodPost, "http://127.0.0.1:1/call", body)
	// Connect's GetBody rewinds and returns the reader of the first attempt.
	request.GetBody = func() (io.ReadCloser, error) {
		body.Reset("body")
		return io.NopCloser(body), nil
	}
	response, err := adminTransport{loopback: &lateReader{}}.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	received, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, "body", string(received))
}
