package descriptor

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// FuzzLoad checks that an accepted descriptor is read back unchanged from its own encoding.
func FuzzLoad(f *testing.F) {
	seed, _ := json.Marshal(Descriptor{FormatVersion, network.RoleKeyper, networktest.New(f, networktest.Options{}).Keypers[0].Member, ""})
	f.Add(seed)
	path := filepath.Join(f.TempDir(), "descriptor.json")
	f.Fuzz(func(t *testing.T, data []byte) {
		load := func(data []byte) (Descriptor, error) {
			if err := os.WriteFile(path, data, 0o600); err != nil {
				t.Fatal(err)
			}
			return Load(path)
		}
		if first, err := load(data); err == nil {
			encoded, _ := json.Marshal(first)
			if second, err := load(encoded); err != nil || second != first {
				t.Fatalf("%+v was read back as %+v, %v", first, second, err)
			}
		}
	})
}
