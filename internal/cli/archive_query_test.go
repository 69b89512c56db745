package cli

import (
	"bytes"
	"encoding/base64"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
)

func TestPayloadCellStaysText(t *testing.T) {
	for _, payload := range []string{"", "007", "1e5", "=1+1", "-1", "@A1", "1/2", "a;=1", "a\t=1\r\n=2", `",=1`, "Zürich"} {
		cell := formatPayloadCell([]byte(payload))
		require.Regexp(t, `^"[^;\t\r\n]*$`, cell)
		decoded, err := strconv.Unquote(cell)
		require.NoError(t, err)
		require.Equal(t, payload, decoded)
	}
	require.Equal(t, "0xff3d31", formatPayloadCell([]byte("\xff=1")))
	require.Regexp(t, `^0x[0-9a-f]+$`, formatPayloadCell([]byte(strings.Repeat("\x00=", 8000))))
}

func TestLargestPayloadFitsInACell(t *testing.T) {
	for size := bid.MaxPayloadSize - 3; size <= bid.MaxPayloadSize; size++ {
		require.LessOrEqual(t, len(formatPayloadCell(bytes.Repeat([]byte{0xff}, size))), maxCellSize)
	}
	payload := bytes.Repeat([]byte{0xfb}, bid.MaxPayloadSize)
	require.Equal(t, "base64:"+base64.StdEncoding.EncodeToString(payload), formatPayloadCell(payload))
}
