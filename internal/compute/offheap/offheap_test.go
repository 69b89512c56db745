package offheap

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopiesOutliveTheirBuffer(t *testing.T) {
	for _, size := range []int{0, 5, minMappedSize} {
		middle := bytes.Repeat([]byte{7}, size)
		buffer := Concat([][]byte{{1}, middle, {2, 3}})
		copied := buffer.CopyRange(1, size+1)
		require.GreaterOrEqual(t, buffer.EstimateMemory(), size+3)
		buffer.Free()
		buffer.Free()
		require.Equal(t, append(middle, 2), copied)
		require.Zero(t, buffer.EstimateMemory())
	}
}
