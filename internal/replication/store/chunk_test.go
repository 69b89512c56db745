package store

import (
	"reflect"
	"testing"
)

// FuzzParseMutations checks that whatever parses survives another encoding.
func FuzzParseMutations(f *testing.F) {
	f.Add(AppendMutation(AppendMutation(nil, []byte("key"), make([]byte, 200)), []byte("k"), nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		mutations, err := ParseMutations(data)
		if err != nil {
			return
		}
		var encoded []byte
		for _, m := range mutations {
			encoded = AppendMutation(encoded, m.Key, m.Value)
		}
		if parsed, err := ParseMutations(encoded); err != nil || !reflect.DeepEqual(parsed, mutations) {
			t.Fatalf("parsed %v with error %v, expected %v", parsed, err, mutations)
		}
	})
}
