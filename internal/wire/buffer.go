package wire

import (
	"math/bits"
	"sync"
)

// buffers holds bulk, by powers of two. A server's heap is so small that a few
// fresh MiB start a collection, and each must be faulted in and zeroed first.
var buffers [bits.UintSize]sync.Pool

func sizeClass(size int) int { return bits.Len(uint(max(size, 1) - 1)) }

// BufferSize returns the memory that a buffer for so many bytes takes. No bytes need no buffer.
func BufferSize(size int) int {
	if size == 0 {
		return 0
	}
	return 1 << sizeClass(size)
}

// TakeBuffer returns a buffer that may hold anybody's old bytes.
func TakeBuffer(size int) []byte {
	if buffer, ok := buffers[sizeClass(size)].Get().(*[]byte); ok {
		return (*buffer)[:size]
	}
	return make([]byte, size, 1<<sizeClass(size))
}

// ReturnBuffer takes back what TakeBuffer gave, at any length. It is optional.
func ReturnBuffer(buffer []byte) {
	if class := sizeClass(cap(buffer)); cap(buffer) == 1<<class {
		buffers[class].Put(&buffer)
	}
}
