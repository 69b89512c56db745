package quorum

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func FuzzParseEntry(f *testing.F) {
	f.Add(encodeEntries([]*entry{{Group: make([]byte, 32), Signer: make([]byte, 32), Signature: make([]byte, 64), Name: "position", Value: []byte{1}}})[0])
	f.Fuzz(func(t *testing.T, payload []byte) {
		parsed, err := parseEntry(payload)
		if err != nil {
			return
		}
		reparsed, err := parseEntry(encodeEntries([]*entry{parsed})[0])
		require.NoError(t, err)
		require.True(t, proto.Equal(parsed, reparsed))
	})
}
