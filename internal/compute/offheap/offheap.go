// Package offheap holds bytes outside Go's heap. The garbage collector lets the heap grow to a
// multiple of its live size, so gigabytes that only wait there would take twice their memory.
package offheap

// minMappedSize bounds the loss from rounding to pages, and the number of mappings, of which Linux allows 65,530.
const minMappedSize = 128 << 10

// Buffer is used by one goroutine at a time. Its zero value is empty.
type Buffer struct {
	data     []byte
	isMapped bool
}

// Concat copies chunks into a Buffer, whose owner calls Free. It uses the heap if they are small or cannot be mapped.
func Concat(chunks [][]byte) (b Buffer) {
	size := 0
	for _, chunk := range chunks {
		size += len(chunk)
	}
	if size >= minMappedSize {
		b.data, b.isMapped = mapMemory(size)
	}
	if !b.isMapped {
		b.data = make([]byte, size)
	}
	remaining := b.data
	for _, chunk := range chunks {
		remaining = remaining[copy(remaining, chunk):]
	}
	return b
}

// CopyRange returns a copy on the heap of size bytes from offset on.
func (b *Buffer) CopyRange(offset, size int) []byte {
	return append([]byte{}, b.data[offset:][:size]...)
}

// EstimateMemory includes the garbage that Go by default allows for bytes on the heap.
func (b *Buffer) EstimateMemory() int {
	if b.isMapped {
		return len(b.data)
	}
	return 2 * len(b.data)
}

// Free makes b empty.
func (b *Buffer) Free() {
	if b.isMapped {
		unmapMemory(b.data)
	}
	*b = Buffer{}
}
