package proxyerror

import (
	"cmp"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type responseHead struct {
	Status  int
	Headers map[string]string
}

func (h responseHead) newResponse(body string) *http.Response {
	response := &http.Response{StatusCode: cmp.Or(h.Status, http.StatusOK), Header: http.Header{}, Body: io.NopCloser(strings.NewReader(body))}
	for name, value := range h.Headers {
		response.Header.Set(name, value)
	}
	return response
}

type mockClient func(*http.Request) *http.Response

func (c mockClient) Do(request *http.Request) (*http.Response, error) { return c(request), nil }

// The TypeScript SDK's tests read the same table.
func TestOnlyANodesErrorPassesTheFilter(t *testing.T) {
	var cases []struct {
		Name, Body string
		IsFromNode bool `json:"from_node"`
		responseHead
	}
	data, err := os.ReadFile("../../../testdata/vectors/proxy_errors.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &cases))
	for _, test := range cases {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://gateway.test/prefix/tuvalo.v1.RoundService/GetRound", nil)
		require.NoError(t, err)
		response, err := Client{mockClient(func(*http.Request) *http.Response {
			return test.newResponse(test.Body)
		})}.Do(request)
		if !test.IsFromNode {
			require.Equal(t, &Error{Status: test.Status, Body: []byte(test.Body)}, err, test.Name)
			continue
		}
		require.NoError(t, err, test.Name)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, test.Body, string(body), test.Name)
	}
}
