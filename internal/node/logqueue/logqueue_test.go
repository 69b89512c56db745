package logqueue

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestBlockedOutputLosesOnlyTheLinesBeyondTheQueueAndSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		writer := NewWriter(output)
		var expected strings.Builder
		for index := range 1 + maxQueuedLines + 7 {
			fmt.Fprintln(writer, index)
			if index <= maxQueuedLines {
				fmt.Fprintln(&expected, index)
			}
			synctest.Wait()
		}
		require.EqualValues(t, 7, writer.GetDroppedCount())

		go func() { output.CloseWithError(writer.Close()) }()
		actual, err := io.ReadAll(reader)
		require.NoError(t, err)
		notice, found := strings.CutPrefix(string(actual), expected.String())
		require.True(t, found)
		require.Contains(t, notice, `"line_count":7}`)
	})
}
