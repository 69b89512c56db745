//go:build unix

package offheap

import "golang.org/x/sys/unix"

func mapMemory(size int) (data []byte, isMapped bool) {
	data, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	return data, err == nil
}

func unmapMemory(data []byte) {
	_ = unix.Munmap(data) // It fails only at the limit of mappings, and then leaks data.
}
