package session

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/framelog"
)

// A frame log takes a lost end for a torn write, so two more files say how much of each log file was committed:
//
//	session  the session ID (8) | manifestState as JSON. It is replaced durably. Earlier releases wrote only the ID.
//	head     CRC-32C (4) | headState as JSON, padded with spaces to one page. It is overwritten after each commit, without an fsync.
//
// Both are written after the commits that they name, and before the removal of a file. So a power loss can only leave them behind the logs.
const (
	manifestName = "session"
	headName     = "head"
	headSize     = 4096
	// maxHeadFileCount fits into headSize.
	maxHeadFileCount = 48
)

type manifestState struct {
	headState
	// LastNumber is at least the number of every record that a compaction has removed.
	LastNumber uint64 `json:"last_number"`
	// UncheckedNumber is the journal's last number before the records that it took while no gateway could check it.
	UncheckedNumber *uint64 `json:"unchecked_number,omitempty"`
}

// headState has the sizes that have changed since the manifest with that Version.
type headState struct {
	Version uint64         `json:"version"`
	Sizes   framelog.Sizes `json:"sizes"`
}

// manifest is safe for concurrent use.
type manifest struct {
	directory *datadir.Directory
	sessionID uint64

	mutex        sync.Mutex
	state        manifestState
	changedSizes framelog.Sizes
}

// readManifest returns one of version 0 for an earlier release's journal, and an error of datadir.IsLost with an empty one.
func readManifest(directory *datadir.Directory) (*manifest, error) {
	m := &manifest{directory: directory, state: manifestState{headState: headState{Sizes: framelog.Sizes{}}}, changedSizes: framelog.Sizes{}}
	data, err := directory.ReadFile(manifestName)
	if err != nil {
		return m, err
	} else if len(data) < 8 || (len(data) > 8 && (json.Unmarshal(data[8:], &m.state) != nil || m.state.Sizes == nil)) {
		return nil, fmt.Errorf("parse file %s: %w", manifestName, errDamaged)
	}
	m.sessionID = binary.BigEndian.Uint64(data)
	var head headState
	if data, err = directory.ReadRawFile(headName); err != nil && !datadir.IsLost(err) {
		return nil, err
	}
	if len(data) == headSize && binary.BigEndian.Uint32(data) == directory.ComputeChecksum(data[4:]) &&
		json.Unmarshal(data[4:], &head) == nil && head.Version == m.state.Version {
		maps.Copy(m.state.Sizes, head.Sizes)
		maps.Copy(m.changedSizes, head.Sizes)
	}
	return m, nil
}

// saveChange durably saves the state after edit, and with it the changed sizes.
func (m *manifest) saveChange(edit func(*manifestState)) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	edit(&m.state)
	return m.saveState()
}

// saveChangedSizes makes the head obsolete.
func (m *manifest) saveChangedSizes() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.changedSizes) == 0 || m.directory.GetFailure() != nil {
		return nil
	}
	return m.saveState()
}

// saveState requires the mutex.
func (m *manifest) saveState() error {
	m.state.Version++
	clear(m.changedSizes)
	encoded, _ := json.Marshal(m.state) // The type has an encoding.
	return m.directory.WriteFile(manifestName, append(binary.BigEndian.AppendUint64(nil, m.sessionID), encoded...))
}

// recordCommit follows a successful commit to a file, which now has size.
func (m *manifest) recordCommit(name string, size int) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.state.Sizes[name], m.changedSizes[name] = size, size; len(m.changedSizes) > maxHeadFileCount {
		return m.saveState()
	}
	page := bytes.Repeat([]byte{' '}, headSize)
	encoded, _ := json.Marshal(headState{m.state.Version, m.changedSizes}) // The type has an encoding.
	copy(page[4:], encoded)
	binary.BigEndian.PutUint32(page, m.directory.ComputeChecksum(page[4:]))
	return m.directory.ModifyFile(headName, func(file vfs.File) error {
		_, err := file.WriteAt(page, 0)
		return err
	})
}
