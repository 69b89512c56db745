package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
)

// A frame on the wire, with big-endian integers:
//
//	type (1) | kind (1) | call ID (4) | payload size (4) | payload
const frameHeaderSize = 10

// Write buffers. The live lane's is small because every peer has one.
const (
	liveBufferSize = 2 << 10
	bulkBufferSize = 16 << 10
)

// framedConnection carries frames on a byte stream. Reads need no buffer here:
// the TLS stream already holds a whole record.
type framedConnection struct {
	reader io.Reader
	writer *bufio.Writer
	// socket is closed directly, because a TLS close alert can block on a stalled peer.
	socket io.Closer
	header [frameHeaderSize]byte
	level  int
}

func newFramedConnection(stream io.ReadWriter, socket io.Closer, lane Lane) *framedConnection {
	size := bulkBufferSize
	if lane == Live {
		size = liveBufferSize
	}
	return &framedConnection{reader: stream, writer: bufio.NewWriterSize(stream, size), socket: socket}
}

func (c *framedConnection) send(frames []frame) error {
	for _, item := range frames {
		header := append(c.writer.AvailableBuffer(), byte(item.frameType), byte(item.kind))
		header = binary.BigEndian.AppendUint32(header, item.callID)
		header = binary.BigEndian.AppendUint32(header, uint32(len(item.payload)))
		// A bufio.Writer keeps its first error for Flush.
		_, _ = c.writer.Write(header)
		_, _ = c.writer.Write(item.payload)
	}
	return c.writer.Flush()
}

func (c *framedConnection) receive(admit admitFunc) (frame, error) {
	if _, err := io.ReadFull(c.reader, c.header[:]); err != nil {
		return frame{}, err
	}
	size := binary.BigEndian.Uint32(c.header[6:])
	if size > MaxMessageSize {
		return frame{}, fmt.Errorf("frame has %d bytes, limit %d", size, MaxMessageSize)
	}
	received := frame{frameType: frameType(c.header[0]), kind: Kind(c.header[1]), callID: binary.BigEndian.Uint32(c.header[2:])}
	if received.refusal = admit(received, int(size)); received.refusal != nil {
		_, err := io.CopyN(io.Discard, c.reader, int64(size))
		return received, err
	}
	received.payload = make([]byte, size)
	_, err := io.ReadFull(c.reader, received.payload)
	return received, err
}

func (c *framedConnection) close() { c.socket.Close() }

func (c *framedConnection) getLevel() int { return c.level }
