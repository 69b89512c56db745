package datadir

import (
	"bytes"
	"testing"

	"github.com/tuvalo-exchange/tuvalo/network"
)

func FuzzParseBinding(f *testing.F) {
	f.Add(Binding{Role: network.RoleKeyper}.encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		if binding, err := parseBinding(payload); err == nil && !bytes.Equal(binding.encode(), payload) {
			t.Fatalf("binding %+v does not encode to its input", binding)
		}
	})
}
