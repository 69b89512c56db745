package quorum

import (
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A local value is an unsigned entry whose group is a node's identity. It shares the registers' log and fsyncs, and no peer copies it.

func (s *Store) findLocalEntry(owner network.Identity, name string) *entry {
	if entries := s.storage.findEntries(&peerpb.QuorumQuery{Group: owner[:], Name: name}); len(entries) > 0 {
		return entries[0]
	}
	return nil
}

// GetLocalValue returns the last value of SetLocalValue, or nil.
func (s *Store) GetLocalValue(owner network.Identity, name string) []byte {
	return s.findLocalEntry(owner, name).GetValue()
}

// SetLocalValue does not wait for the disk. Calls for one owner and name must not be concurrent.
func (s *Store) SetLocalValue(owner network.Identity, name string, value []byte) error {
	next := &entry{
		Group: owner[:], Name: name, Value: value, Signer: owner[:], Signature: new(network.Signature)[:],
		Version: &version{Sequence: s.findLocalEntry(owner, name).GetVersion().GetSequence() + 1},
	}
	err := checkEntry(next)
	if err == nil {
		s.storage.addEntry(next)
	}
	return err
}
