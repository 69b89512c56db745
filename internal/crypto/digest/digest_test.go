package digest

import (
	"bytes"
	"crypto/sha256"
	"testing"
)

func TestEncoding(t *testing.T) {
	expected := sha256.Sum256([]byte("\x00\x00\x00\x00\x00\x00\x00\x02ab" + "\x00\x00\x00\x00\x00\x00\x01\x02" + "cd" + "\x00\x00\x00\x00\x00\x00\x00\x01e"))
	if actual := New("ab").AddUint64(0x0102).AddFixed([]byte("cd")).AddVariable([]byte("e")).Sum(); actual != expected {
		t.Errorf("digest is %x, expected %x", actual, expected)
	}
}

// FuzzFieldBoundary moves the boundary between the domain and a field, and between two fields.
func FuzzFieldBoundary(f *testing.F) {
	f.Add(bytes.Repeat([]byte{0}, 20), uint8(0), uint8(8))
	f.Fuzz(func(t *testing.T, data []byte, first, second uint8) {
		if first == second || int(max(first, second)) > len(data) {
			return
		}
		if New(string(data[:first])).AddFixed(data[first:]).Sum() == New(string(data[:second])).AddFixed(data[second:]).Sum() ||
			New("").AddVariable(data[:first]).AddVariable(data[first:]).Sum() == New("").AddVariable(data[:second]).AddVariable(data[second:]).Sum() {
			t.Fatalf("boundaries %d and %d give equal digests", first, second)
		}
	})
}
