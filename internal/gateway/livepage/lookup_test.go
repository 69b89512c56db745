package livepage

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// testHistory stores only the bids of round 7, and has no released round.
type testHistory struct {
	History
	gateway *testGateway
}

func (h testHistory) FindBid(_ context.Context, auctionName string, receipt *proof.Receipt) (isStored, mayBeIncomplete bool, err error) {
	return receipt.Round == 7 || auctionName == "tender", false, h.gateway.probeRegistry()
}

func (g *testGateway) signReceiptLine(t *testing.T, round network.Round, rosterVersion uint64) string {
	receipt := proof.Receipt{Round: round, Epoch: 1}
	receipt.Sign(g.Gateways[0].Key, g.Chain.ID, rosterVersion)
	line, err := json.Marshal(receipt)
	require.NoError(t, err)
	return string(line) + "\n"
}

func (g *testGateway) postReceipts(t *testing.T, text string, expectedStatus int) string {
	t.Helper()
	recorder := httptest.NewRecorder()
	g.mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/live/receipt", strings.NewReader(text)))
	require.Equal(t, expectedStatus, recorder.Code, recorder.Body.String())
	return recorder.Body.String()
}

func TestUnknownRosterIsRetryableOnlyWhileTheScheduleCannotSync(t *testing.T) {
	g := newTestGateway(t)
	line := g.signReceiptLine(t, 7, 1)
	g.isRegistryDown = true
	g.postReceipts(t, line, http.StatusServiceUnavailable)
	g.isRegistryDown = false
	require.Contains(t, g.postReceipts(t, line, http.StatusBadRequest), "unknown roster version 1")
}

func TestEachOfSeveralReceiptsGetsAVerdict(t *testing.T) {
	g := newTestGateway(t)
	stored, missing := g.signReceiptLine(t, 7, 0), g.signReceiptLine(t, 8, 0)
	var verdicts []receiptVerdict
	require.NoError(t, json.Unmarshal([]byte(g.postReceipts(t, stored+missing, http.StatusOK)), &verdicts))
	require.Len(t, verdicts, 2)
	require.Equal(t, []string{statePending, stateMissing}, []string{verdicts[0].State, verdicts[1].State})

	altered := strings.Replace(missing, `"round":8`, `"round":9`, 1)
	require.Contains(t, g.postReceipts(t, stored+altered, http.StatusBadRequest), "signature")
}

func TestTooManyReceiptsAreNotCalledInvalid(t *testing.T) {
	g := newTestGateway(t)
	line := g.signReceiptLine(t, 7, 0)
	answer := g.postReceipts(t, strings.Repeat(line, 11), http.StatusBadRequest)
	require.Contains(t, answer, "11 receipts, and this page checks at most 10")
	require.NotContains(t, answer, "valid")
	g.postReceipts(t, strings.Repeat(line, 10), http.StatusOK)
}

func TestLookupNamesARegistryOutage(t *testing.T) {
	g := newTestGateway(t)
	g.isRegistryDown = true
	require.Regexp(t, `reaches 0 of \d registry nodes`, g.postReceipts(t, g.signReceiptLine(t, 7, 0), http.StatusServiceUnavailable))
}

func TestMalformedReceiptGetsNoGoParserError(t *testing.T) {
	g := newTestGateway(t)
	line := g.signReceiptLine(t, 7, 0)
	for text, expected := range map[string]string{
		line[:len(line)/2]: "truncated or malformed",
		"$ " + line:        "truncated or malformed",
		strings.Replace(line, `"round":7`, `"round":-7`, 1):        `round\" has the wrong type or is out of range`,
		strings.Replace(line, `"bid_hash":"0`, `"bid_hash":"?`, 1): "not a hexadecimal digit",
		strings.Replace(line, `{`, `{"note":1,`, 1):                `unknown field \"note\"`,
	} {
		answer := g.postReceipts(t, text, http.StatusBadRequest)
		assert.Contains(t, answer, expected)
		assert.NotRegexp(t, `json:|Go struct|EOF|invalid character|encoding/|UTF-8`, answer)
	}
}

// The output of "bid check" holds the largest bid and its payload in hexadecimal, and the schedule records.
func TestLargeEvidenceOfOneBidIsRead(t *testing.T) {
	text := strings.Repeat(" ", 128<<10) + `{"verdicts":[]}`
	require.Contains(t, newTestGateway(t).postReceipts(t, text, http.StatusBadRequest), "found 0 receipts")
}
