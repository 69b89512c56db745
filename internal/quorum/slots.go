package quorum

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

// slots stores a frequently changing value with one fdatasync per change. It is not safe for concurrent use.
//
// A process's first value replaces the file NAME, and so does its last. Those in between overwrite the files NAME.0 and NAME.1
// in turn, so a torn write leaves the previous value intact. Each of the three files is a datadir envelope. A slot's payload is
//
//	value size (varint) | value | zeros
//
// The padding keeps the size of a slot constant, so that its sync writes no metadata.
type slots struct {
	directory *datadir.Directory
	fileName  string
	// payloadSizes is 0 for a slot that this process has not created.
	payloadSizes [2]int
	nextIndex    int
}

func (s *slots) getSlotName(index int) string { return fmt.Sprintf("%s.%d", s.fileName, index) }

// readValues returns the values of all intact files, in no order. err joins the errors of the other files that exist.
func (s *slots) readValues() (values [][]byte, err error) {
	for _, name := range []string{s.fileName, s.getSlotName(0), s.getSlotName(1)} {
		value, readErr := s.directory.ReadFile(name)
		if readErr == nil && name != s.fileName {
			var size int
			if value, size = protowire.ConsumeBytes(value); size < 0 {
				readErr = fmt.Errorf("read %s: %w: %w", name, datadir.ErrCorrupt, protowire.ParseError(size))
			}
		}
		if readErr == nil {
			values = append(values, value)
		} else if !datadir.IsLost(readErr) {
			return nil, readErr
		} else if !errors.Is(readErr, datadir.ErrNotFound) {
			err = errors.Join(err, readErr)
		}
	}
	return values, err
}

// replaceFile leaves value in one file, which versions without slots can read too.
func (s *slots) replaceFile(value []byte) error {
	if err := s.directory.WriteFile(s.fileName, value); err != nil {
		return err
	}
	s.payloadSizes = [2]int{}
	return errors.Join(s.directory.RemoveFile(s.getSlotName(0)), s.directory.RemoveFile(s.getSlotName(1)))
}

// writeSlot requires an earlier replaceFile, because it does not know which slot of a previous process is the older.
func (s *slots) writeSlot(value []byte) error {
	index, payload, write := s.nextIndex, protowire.AppendBytes(nil, value), s.directory.OverwriteFile
	size := s.payloadSizes[index]
	if len(payload) > size {
		size, write = 2*len(payload), s.directory.WriteFile
	}
	if err := write(s.getSlotName(index), append(payload, make([]byte, size-len(payload))...)); err != nil {
		return err
	}
	s.payloadSizes[index], s.nextIndex = size, 1-index
	return nil
}
