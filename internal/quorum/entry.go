package quorum

import (
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// MaxValueSize bounds the encoding of a register's value.
	MaxValueSize   = 256 << 10
	maxNameSize    = 32
	maxFenceLength = 4
	// maxVersionCount bounds the sessions that an entry names: two for each gateway of a market.
	maxVersionCount = 2 * network.MaxGateways
)

// Group is a market's ID, or RegistryGroup.
type Group network.Hash

// RegistryGroup stands for the registry nodes.
var RegistryGroup Group

type (
	// entry is immutable once it is signed.
	entry   = peerpb.QuorumEntry
	version = peerpb.QuorumVersion
)

func checkEntry(e *entry) error {
	switch {
	case len(e.GetGroup()) != len(Group{}) || len(e.GetSigner()) != len(network.Identity{}) || len(e.GetSignature()) != len(network.Signature{}):
		return fmt.Errorf("entry has a group, signer and signature of %d, %d and %d bytes, expected 32, 32 and 64",
			len(e.GetGroup()), len(e.GetSigner()), len(e.GetSignature()))
	case e.GetName() == "" || len(e.GetName()) > maxNameSize:
		return fmt.Errorf("register name has %d bytes, expected 1 to %d", len(e.GetName()), maxNameSize)
	case len(e.GetFence()) > maxFenceLength:
		return fmt.Errorf("fence has %d numbers, expected at most %d", len(e.GetFence()), maxFenceLength)
	case len(e.GetValue()) > MaxValueSize || len(e.GetMergedVersions()) > maxVersionCount:
		return fmt.Errorf("entry of register %q has %d bytes and %d merged versions, expected at most %d and %d",
			e.GetName(), len(e.GetValue()), len(e.GetMergedVersions()), MaxValueSize, maxVersionCount)
	}
	return nil
}

// listVersions returns the versions whose values e includes.
func listVersions(e *entry) []*version {
	return append(slices.Clip(e.GetMergedVersions()), e.GetVersion())
}

func includesVersion(versions []*version, other *version) bool {
	return slices.ContainsFunc(versions, func(listed *version) bool {
		return listed.GetSession() == other.GetSession() && listed.GetSequence() >= other.GetSequence()
	})
}

// includesValue reports whether e includes the value with version other.
func includesValue(e *entry, other *version) bool {
	return includesVersion([]*version{e.GetVersion()}, other) || includesVersion(e.GetMergedVersions(), other)
}

func computeDigest(networkID network.Hash, e *entry) network.Hash {
	builder := digest.New("tuvalo/register/v1").AddFixed(networkID[:]).AddVariable(e.GetGroup()).AddVariable([]byte(e.GetName())).
		AddVariable(e.GetSigner()).AddVariable(e.GetValue()).AddUint64(uint64(len(e.GetFence())))
	for _, number := range e.GetFence() {
		builder.AddUint64(number)
	}
	for _, listed := range listVersions(e) {
		builder.AddUint64(listed.GetSession()).AddUint64(listed.GetSequence())
	}
	return builder.Sum()
}
