package jsonfields

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// hasRepeatedName consumes one value of decoder.
func hasRepeatedName(t *testing.T, decoder *json.Decoder) (isRepeated bool) {
	readToken := func() json.Token {
		token, err := decoder.Token()
		require.NoError(t, err)
		return token
	}
	delimiter, isComposite := readToken().(json.Delim)
	if !isComposite {
		return false
	}
	var names []string
	for decoder.More() {
		if delimiter == '{' {
			name := readToken().(string)
			isRepeated = isRepeated || slices.ContainsFunc(names, func(other string) bool { return strings.EqualFold(name, other) })
			names = append(names, name)
		}
		isRepeated = hasRepeatedName(t, decoder) || isRepeated
	}
	readToken()
	return isRepeated
}

func FuzzCheckNamesAgreesWithTheTokenizer(f *testing.F) {
	for _, seed := range []string{`{"a":1,"A":2}`, `{"a":{"a":[{"a":"}:\""}]},"b":2}`, `{"a":1,"\u0061":2}`, `{"s":1,"ſ":2}`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		// The tokenizer replaces invalid bytes, after which different names can be equal.
		if data = bytes.ToValidUTF8(data, nil); !json.Valid(data) {
			return
		}
		decoder := json.NewDecoder(bytes.NewReader(data))
		decoder.UseNumber()
		if err := CheckNames(data); hasRepeatedName(t, decoder) {
			require.Error(t, err)
		} else if !bytes.ContainsRune(data, '\\') && bytes.Count(data, []byte(":")) <= maxFieldCount {
			require.NoError(t, err)
		}
	})
}
