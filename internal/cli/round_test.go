package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"strconv"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func TestChunksOfBidsArePrintedInOrder(t *testing.T) {
	for _, bidCount := range []int{0, 1, chunkBidCount, 3*pendingChunkCount*chunkBidCount + 1} {
		bids, expected := make([]client.OpenedBid, bidCount), make([]string, bidCount)
		for index := range bids {
			bids[index].Payload = []byte(strconv.Itoa(index))
			expected[index] = "<" + describeBid(bids[index]).String() + ">"
		}
		var text strings.Builder
		output := bufio.NewWriter(&text)
		printBids(&cobra.Command{}, output, bids, "<", ">", ",")
		require.NoError(t, output.Flush())
		require.Equal(t, strings.Join(expected, ","), text.String())
	}
}

func TestAFailedWriteOfBidsIsReportedByFlush(t *testing.T) {
	reader, writer := io.Pipe()
	cause := errors.New("the reader has exited")
	reader.CloseWithError(cause)
	output := bufio.NewWriter(writer)
	printBids(&cobra.Command{}, output, make([]client.OpenedBid, 3*pendingChunkCount*chunkBidCount), "", "\n", "")
	require.ErrorIs(t, output.Flush(), cause)
}

func TestEachJSONLineShowsTheMark(t *testing.T) {
	for _, mayBeIncomplete := range []bool{false, true} {
		var output strings.Builder
		command := &cobra.Command{}
		command.Flags().Bool("json", true, "")
		command.SetOut(&output)
		require.NoError(t, printBidLines(command, make([]client.OpenedBid, 2), proof.BidRoot{MayBeIncomplete: mayBeIncomplete}))
		require.Equal(t, 2, strings.Count(output.String(), "\n"))
		for line := range strings.Lines(output.String()) {
			var fields map[string]any
			require.NoError(t, json.Unmarshal([]byte(line), &fields))
			require.Equal(t, mayBeIncomplete, fields["may_be_incomplete"] == true)
		}
	}
}
