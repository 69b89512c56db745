package proof

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const exampleTime ReceiptTime = 1_800_000_000_123_456

func TestReceiptTimeTextIsExact(t *testing.T) {
	var parsed ReceiptTime
	require.NoError(t, parsed.UnmarshalText([]byte("2027-01-15T09:00:00.123456+01:00")))
	require.Equal(t, exampleTime, parsed)
	require.Equal(t, "2027-01-15T08:00:00.123456Z", parsed.String())
	for _, text := range []string{"2027-01-15T08:00:00.1234567Z", "1969-01-01T00:00:00Z", "1800000000"} {
		require.ErrorContains(t, parsed.UnmarshalText([]byte(text)), "expected a time after 1970", text)
	}
}

func TestReceiptTimeIsSignedAndCanBeRemoved(t *testing.T) {
	a := newAuction(t, 70)
	for _, count := range []int{1, 2, 33, 70} {
		receipts := make([]Receipt, count)
		for index := range receipts {
			receipts[index] = NewReceipt(a.bids[index])
			receipts[index].ReceivedAt = exampleTime + ReceiptTime(index)
		}
		receipts[count/2].ReceivedAt *= ReceiptTime(count % 2) // An old bid's duplicate has no time.
		SignReceipts(receipts, a.Gateways[0].Key, a.Chain.ID, 0)
		signatures := map[network.Signature]bool{}
		for index, receipt := range receipts {
			signatures[receipt.Signature] = true
			require.NoError(t, receipt.VerifyBid(a.Chain, a.bids[index]))
			_, err := a.verifyText(t, encodeJSON(receipt))
			require.NoError(t, err)
			receipt.ReceivedAt++
			require.ErrorContains(t, receipt.Verify(a.Chain), "has not signed that time")
			receipt.ReceivedAt = 0
			require.NoError(t, receipt.Verify(a.Chain))
		}
		require.Len(t, signatures, (count+31)/32)
	}
}

func TestExportHasSignedTimes(t *testing.T) {
	a := newAuction(t, 4)
	times := timesLine{TimeRange{FirstIndex: 1, SignedTimes: SignedTimes{ReceivedAt: []ReceiptTime{exampleTime, exampleTime + 1}}}}
	times.Times.Sign(a.Gateways[0].Key, a.Chain.ID, 0, listHashes(a.bids[1:3]))
	lines := strings.Split(a.exportBids(t, a.bids, a.anchor), "\n")
	insertLine := func(index int, line string) string {
		return strings.Join(slices.Insert(slices.Clone(lines), 1+index, line), "\n")
	}
	line := encodeJSON(times)
	var actual []ReceiptTime
	_, err := AuditRound(t.Context(), a.Genesis, strings.NewReader(insertLine(1, line)), func(audited AuditedBid) error {
		actual = append(actual, audited.ReceivedAt)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, []ReceiptTime{0, exampleTime, exampleTime + 1, 0}, actual)

	moveLine := func(index string) string { return strings.Replace(line, `"first_index":1`, `"first_index":`+index, 1) }
	for name, export := range map[string]string{
		"changed":      insertLine(1, strings.Replace(line, "123457Z", "123458Z", 1)),
		"removed":      strings.Replace(strings.Join(lines, "\n"), `"bid_set"`, `"has_receipt_times":true,"bid_set"`, 1),
		"misplaced":    insertLine(2, line),
		"moved":        insertLine(2, moveLine("2")),
		"past the end": insertLine(3, moveLine("3")),
		"repeated":     insertLine(1, line+"\n"+line),
	} {
		_, _, err := a.auditText(t, export)
		require.ErrorContains(t, err, "the export was altered", name)
	}
}
