package livepage

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/proof"
)

func TestReceiptOfAnUnknownRosterIsWorthARetry(t *testing.T) {
	g := newTestGateway(t)
	receipt := proof.Receipt{Round: 7, Epoch: 1}
	receipt.Sign(g.Gateways[0].Key, g.Chain.ID, 1)
	body, err := json.Marshal(receipt)
	require.NoError(t, err)
	recorder := httptest.NewRecorder()
	g.mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/live/receipt", bytes.NewReader(body)))
	require.Equal(t, http.StatusServiceUnavailable, recorder.Code, recorder.Body.String())
}

// The output of "bid check" holds the largest bid and its payload in hexadecimal, and the schedule records.
func TestLargeEvidenceOfOneBidIsRead(t *testing.T) {
	g := newTestGateway(t)
	recorder := httptest.NewRecorder()
	body := append(bytes.Repeat([]byte(" "), 128<<10), `{"verdicts":[]}`...)
	g.mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/live/receipt", bytes.NewReader(body)))
	require.Contains(t, recorder.Body.String(), "found 0 receipts")
}
