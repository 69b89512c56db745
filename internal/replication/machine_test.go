package replication

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
)

// listMachine appends each command to a list and returns its position there.
type listMachine struct{ length uint64 }

func getListKey(position uint64) []byte { return binary.BigEndian.AppendUint64([]byte("l"), position) }

func readList(state pebble.Reader) (list []string, err error) {
	err = scanState(state, func(_, value []byte) error {
		list = append(list, string(value))
		return nil
	})
	return list, err
}

func (m *listMachine) Load(state pebble.Reader) error {
	list, err := readList(state)
	m.length = uint64(len(list))
	return err
}

func (m *listMachine) Apply(batch *pebble.Batch, _ uint64, command []byte) ([]byte, error) {
	key := getListKey(m.length)
	m.length++
	return key[1:], batch.Set(key, command, nil)
}

func (m *listMachine) Committed(uint64) {}

// scanState visits the state machine's keys in order. It reads the reserved keys too, so that it finds damage in any block.
func scanState(state pebble.Reader, visit func(key, value []byte) error) error {
	return store.ScanRange(state, nil, nil, func(key, value []byte) (bool, error) {
		if bytes.HasPrefix(key, []byte(store.ReservedPrefix)) {
			return true, nil
		}
		return true, visit(key, value)
	})
}
