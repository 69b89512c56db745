package opener

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/proxyerror"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestOnlyAGatewaysOwnRefusalEndsACredential(t *testing.T) {
	refuseWith := func(body string) http.HandlerFunc {
		return func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "application/json")
			writer.WriteHeader(http.StatusUnauthorized)
			_, _ = io.WriteString(writer, body)
		}
	}
	askGateway := func(handler http.Handler) error {
		server := httptest.NewServer(handler)
		defer server.Close()
		var checked holder
		checked.ended, checked.end = context.WithCancelCause(t.Context())
		checked.askGateways(t.Context(), server.Client(), []network.Member{{URL: server.URL}})
		return context.Cause(checked.ended)
	}
	const refusal = `{"code":"unauthenticated","message":"revoked"}`
	require.NoError(t, askGateway(refuseWith(`{"message":"Unauthorized"}`)))
	require.NoError(t, askGateway(refuseWith(refusal)))
	require.ErrorContains(t, askGateway(proxyerror.MarkResponses(refuseWith(refusal))), "revoked")
}
