package archive

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

func FuzzDecodeEntries(f *testing.F) {
	compressor, err := zstd.NewWriter(nil)
	require.NoError(f, err)
	decodeBlock := func(block []byte) ([]*entry, error) {
		file := &storedFile{}
		file.FirstRound, file.LastRound, file.Entries = 5, 6, (&blockWriter{output: io.Discard}).writeBlock(block)
		return file.decodeEntries(io.NewSectionReader(bytes.NewReader(block), 0, int64(len(block))))
	}
	valid := fmt.Appendf(nil, `{"kind":%q,"round":5}{"kind":%q,"round":5}{"kind":%[1]q,"round":6}`, kindRound, kindAuction)
	_, err = decodeBlock(compressor.EncodeAll(valid, nil))
	require.NoError(f, err)
	f.Add(valid)
	f.Add(compressor.EncodeAll(valid, nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, block := range [][]byte{data, compressor.EncodeAll(data, nil)} {
			entries, err := decodeBlock(block)
			if err != nil {
				continue
			}
			var rounds []network.Round
			for _, next := range entries {
				if next.Kind == kindRound {
					rounds = append(rounds, next.Round)
				}
			}
			require.Equal(t, []network.Round{5, 6}, rounds)
		}
	})
}
