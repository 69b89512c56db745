package quorum

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// These bounds keep the entries of one group within one response, and one market from filling the keypers' memory.
const (
	maxRegisterCount = 4
	maxEntryCount    = 2 * maxVersionCount
	maxRegisterSize  = 2 * MaxValueSize
	// maxRefilledSize bounds a register's encoding in a refill. It exceeds maxRegisterSize, because correct keypers hold different entries.
	maxRefilledSize = 1000 << 10
)

// heldEntry is an entry with the number of the change that added it.
type heldEntry struct {
	*entry
	changeNumber uint64
}

// table is a keyper's entries, none of which includes another. It performs no I/O, and is not safe for concurrent use.
type table struct {
	registers   map[Group]map[string][]heldEntry
	changeCount uint64
}

// addEntry returns the number of the change from which the table includes added, or 0 if its register is full.
func (t *table) addEntry(added *entry, isBounded bool) (changeNumber uint64) {
	group, name := Group(added.GetGroup()), added.GetName()
	var kept []heldEntry
	size := len(added.GetValue())
	for _, held := range t.registers[group][name] {
		if includesValue(held.entry, added.GetVersion()) {
			return held.changeNumber
		} else if !includesValue(added, held.GetVersion()) {
			kept, size = append(kept, held), size+len(held.GetValue())
		}
	}
	exceedsRegisterCount := t.registers[group][name] == nil && len(t.registers[group]) >= maxRegisterCount
	if isBounded && (exceedsRegisterCount || len(kept) >= maxEntryCount || size > maxRegisterSize) {
		return 0
	}
	if t.registers[group] == nil {
		t.registers[group] = map[string][]heldEntry{}
	}
	t.changeCount++
	t.registers[group][name] = append(kept, heldEntry{added, t.changeCount})
	return t.changeCount
}

func matchesQuery(query *peerpb.QuorumQuery, e *entry) bool {
	return bytes.Equal(query.GetGroup(), e.GetGroup()) && slices.Contains([]string{"", e.GetName()}, query.GetName()) &&
		!includesVersion(query.GetKnownVersions(), e.GetVersion())
}

// fitsAnswer reports whether the register of added would still fit its part of one response with added.
func (t *table) fitsAnswer(added *entry) bool {
	count, size := 1, proto.Size(added)
	for _, held := range t.registers[Group(added.GetGroup())][added.GetName()] {
		if includesValue(held.entry, added.GetVersion()) {
			return true
		} else if !includesValue(added, held.GetVersion()) {
			count, size = count+1, size+proto.Size(held.entry)
		}
	}
	return count <= maxEntryCount && size <= maxRefilledSize
}

func (t *table) findEntries(query *peerpb.QuorumQuery) (entries []*entry) {
	if len(query.GetGroup()) != len(Group{}) {
		return nil
	}
	for _, register := range t.registers[Group(query.GetGroup())] {
		for _, held := range register {
			if matchesQuery(query, held.entry) {
				entries = append(entries, held.entry)
			}
		}
	}
	return entries
}

// findVersion returns the number of a change from which a register of group includes required, or 0 if none does.
func (t *table) findVersion(group Group, required *version) (changeNumber uint64) {
	for _, register := range t.registers[group] {
		for _, held := range register {
			if includesValue(held.entry, required) {
				return held.changeNumber
			}
		}
	}
	return 0
}

// listChanges returns the entries that were added after the change with previousNumber.
func (t *table) listChanges(previousNumber uint64) (entries []*entry) {
	for _, registers := range t.registers {
		for _, register := range registers {
			for _, held := range register {
				if held.changeNumber > previousNumber {
					entries = append(entries, held.entry)
				}
			}
		}
	}
	return entries
}
