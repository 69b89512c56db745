// Package digest computes the domain-separated SHA-256 values that Tuvalo signs.
//
// The hashed input is the domain as a variable-length field, followed by the
// caller's fields. Integers are 8 bytes, big-endian. A variable-length field is
// preceded by its length as an integer, so the encoding is injective.
package digest

import (
	"crypto/sha256"
	"encoding/binary"
)

// Builder accumulates the fields of one digest.
type Builder struct{ input []byte }

// New starts a digest under domain, which must be unique to one message type.
func New(domain string) *Builder {
	return &Builder{input: AppendDomain(make([]byte, 0, 256), domain)}
}

// AppendDomain starts the input of a digest for a caller that must not allocate, as a Builder does.
func AppendDomain(input []byte, domain string) []byte {
	return append(binary.BigEndian.AppendUint64(input, uint64(len(domain))), domain...)
}

// AddUint64 appends an integer.
func (b *Builder) AddUint64(value uint64) *Builder {
	b.input = binary.BigEndian.AppendUint64(b.input, value)
	return b
}

// AddFixed appends a field whose length is implied by the domain.
func (b *Builder) AddFixed(field []byte) *Builder {
	b.input = append(b.input, field...)
	return b
}

// AddVariable appends a length-prefixed field.
func (b *Builder) AddVariable(field []byte) *Builder {
	return b.AddUint64(uint64(len(field))).AddFixed(field)
}

// Sum returns the digest.
func (b *Builder) Sum() [32]byte { return sha256.Sum256(b.input) }
