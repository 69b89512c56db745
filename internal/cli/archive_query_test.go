package cli

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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
