package wire

import "golang.org/x/sys/unix"

// minPopulated is a size from which Go's allocations begin at a page, and a system call pays for itself.
const minPopulated = 64 << 10

// NewPopulated returns a new buffer whose pages are present. A reader's cache grows into memory that the process has never
// touched, and a fault for each page took nearly half of a mount's CPU in a cold stream. journal/roofline-of-reads.md has the figures.
func NewPopulated(size int) []byte {
	buffer := make([]byte, size)
	if size >= minPopulated {
		_ = unix.Madvise(buffer, unix.MADV_POPULATE_WRITE) // Before Linux 5.14 it fails, and the pages come one by one.
	}
	return buffer
}
