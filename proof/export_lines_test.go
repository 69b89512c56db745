package proof

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
)

func TestExportKeepsTheOrderOfBidsAndTimesAcrossTasks(t *testing.T) {
	const bidCount = 2*exportTaskBidCount + 1
	bids := newAuction(t, bidCount).bids
	var round RoundExport
	round.BidSet.BidCount = bidCount
	expected := bytes.NewBufferString("null\n")
	for index, sealed := range bids {
		if index%exportTaskBidCount == 0 || index == exportTaskBidCount-1 {
			times := TimeRange{FirstIndex: uint64(index), SignedTimes: SignedTimes{ReceivedAt: []ReceiptTime{1}}}
			round.Times = append(round.Times, times)
			require.NoError(t, json.NewEncoder(expected).Encode(timesLine{times}))
		}
		fmt.Fprintf(expected, "%q\n", base64.StdEncoding.EncodeToString(sealed.Bytes()))
	}
	errMissing := errors.New("missing bid")
	for _, round.IsGetBidConcurrent = range []bool{false, true} {
		nextIndex := 0
		round.GetBid = func(index int) (*bid.Sealed, error) {
			if !round.IsGetBidConcurrent {
				if nextIndex++; index != nextIndex-1 {
					return nil, fmt.Errorf("index is %d, expected %d", index, nextIndex-1)
				}
			}
			return bids[index], nil
		}
		var output bytes.Buffer
		require.NoError(t, round.writeLines(&output, nil))
		require.Equal(t, expected.String(), output.String())
		round.GetBid = func(int) (*bid.Sealed, error) { return nil, errMissing }
		require.ErrorIs(t, round.writeLines(io.Discard, nil), errMissing)
	}
}
