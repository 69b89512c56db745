package proxyerror

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The TypeScript SDK's tests read the same table.
func TestOnlyANodesErrorPassesTheFilter(t *testing.T) {
	var cases []struct {
		Name, Body string
		IsFromNode bool `json:"from_node"`
		Status     int
		Headers    map[string]string
	}
	data, err := os.ReadFile("../../../testdata/vectors/proxy_errors.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &cases))
	for _, test := range cases {
		response := &http.Response{StatusCode: test.Status, Header: http.Header{}, Body: io.NopCloser(strings.NewReader(test.Body))}
		for name, value := range test.Headers {
			response.Header.Set(name, value)
		}
		response, err := FilterResponse(response)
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
