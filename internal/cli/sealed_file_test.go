package cli

import (
	"encoding/base64"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
)

func FuzzParseSealedFile(f *testing.F) {
	n := networktest.New(f, networktest.Options{})
	sealer, err := bid.NewSealer(bid.NewTarget(n.Chain.ID, n.GetEntry(2).Epoch, 2))
	require.NoError(f, err)
	seed, err := sealer.Encapsulate(n.Gateways[0].Key).Seal(bid.ID{}, []byte("1250"))
	require.NoError(f, err)
	listForms := func(sealed *bid.Sealed) []string {
		return []string{
			base64.StdEncoding.EncodeToString(sealed.Bytes()) + "\r\n",
			fmt.Sprintf(`%s{"sealed": "%X"}`, byteOrderMark, sealed.Bytes()),
		}
	}
	for _, text := range listForms(seed) {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		sealed, err := parseSealedFile([]byte(text))
		if err != nil {
			require.NotContains(t, listForms(seed), text)
			return
		}
		for _, form := range listForms(sealed) {
			reparsed, err := parseSealedFile([]byte(form))
			require.NoError(t, err)
			require.Equal(t, sealed.Bytes(), reparsed.Bytes())
		}
	})
}
