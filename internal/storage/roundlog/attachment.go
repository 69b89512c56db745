package roundlog

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

// An fsync covers one file. So that another store needs no second fsync in each round, it can attach data to the commits of
// the newest segment. Two slots follow the segment's last page, and alternate, so a torn write leaves the previous attachment:
//
//	size (4) | data | CRC-32C (4) | "TUVT"
//
// The last byte is never zero, because datadir's sync record takes zeros at the end of a file for a truncation.
const (
	attachmentSlotSize  = 32 * pageSize
	attachmentSlotCount = 2
	attachmentMagic     = "TUVT"

	// MaxAttachmentSize bounds an attachment. A larger one is not written.
	MaxAttachmentSize = attachmentSlotSize - 4 - checksumSize - len(attachmentMagic)
)

// AttachmentSource returns the data for a commit, or nil, and a function that is called once that data is durable.
// The data replaces all earlier attachments.
type AttachmentSource func() (data []byte, markSynced func())

// SetAttachmentSource must precede the first Put.
func (l *Log) SetAttachmentSource(source AttachmentSource) { l.attachmentSource = source }

func getAttachmentOffset(segment roundset.Range, slot int) int64 {
	return (getOffset(segment, segment.Last)/pageSize+1)*pageSize + int64(slot)*attachmentSlotSize
}

// writeAttachment requires syncMutex. The caller syncs file and then calls markSynced.
func (l *Log) writeAttachment(file vfs.File, segment roundset.Range) (markSynced func(), err error) {
	var data []byte
	if l.attachmentSource != nil && l.GetRanges().GetHighest() <= segment.Last {
		data, markSynced = l.attachmentSource()
	}
	if len(data) == 0 || len(data) > MaxAttachmentSize {
		return func() {}, nil
	}
	slot := append(binary.BigEndian.AppendUint32(nil, uint32(len(data))), data...)
	slot = append(binary.BigEndian.AppendUint32(slot, l.directory.ComputeChecksum([]byte(attachmentMagic), slot)), attachmentMagic...)
	_, err = datadir.WriteOverDamage(file, slot, getAttachmentOffset(segment, l.attachmentCount%attachmentSlotCount))
	l.attachmentCount++
	return markSynced, err
}

// ReadAttachments returns intact attachments, among which is the last durable one. An unreadable slot counts as a damaged one.
func ReadAttachments(directory *datadir.Directory) ([][]byte, error) {
	return defaultLayout.readAttachments(directory)
}

func (l layout) readAttachments(directory *datadir.Directory) (attachments [][]byte, err error) {
	files, _, err := l.listSegments(directory)
	if err != nil {
		return nil, err
	}
	// The first commit of the newest segment may be torn.
	for _, source := range files[max(0, len(files)-2):] {
		file, err := directory.FS.Open(directory.Join(source.getName()))
		if err != nil {
			return nil, err
		}
		slots := make([]byte, attachmentSlotCount*attachmentSlotSize)
		if err := errors.Join(readAt(file, slots, getAttachmentOffset(source.segment, 0), new(bool)), file.Close()); err != nil {
			return nil, err
		}
		for ; len(slots) > 0; slots = slots[attachmentSlotSize:] {
			end := 4 + min(binary.BigEndian.Uint32(slots), uint32(MaxAttachmentSize))
			if binary.BigEndian.Uint32(slots[end:]) == directory.ComputeChecksum([]byte(attachmentMagic), slots[:end]) {
				attachments = append(attachments, slots[4:end])
			}
		}
	}
	return attachments, nil
}
