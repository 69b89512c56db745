//go:build !unix

package offheap

func mapMemory(int) (data []byte, isMapped bool) { return nil, false }

func unmapMemory([]byte) {}
