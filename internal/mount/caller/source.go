package caller

import (
	"math"
	"slices"

	"golang.org/x/sys/unix"
)

// WritesFromMapping reports whether a thread is asleep in a write to one file, with a buffer in a mapping of another.
// It may wait as Destinations does.
func WritesFromMapping(thread uint32, device, target, source uint64) (writes, known bool) {
	text := read(thread, "syscall")
	call := ParseSystemCall(text)
	w, isWrite := call.asWrite(func(name string) string { return read(thread, name) })
	if !isWrite || w.Inode != target {
		return false, text == running
	}
	buffers := []buffer{{call.Address, call.Count}}
	if call.Number != unix.SYS_WRITE && call.Number != unix.SYS_PWRITE64 {
		buffers = call.listedBuffers(thread)
	}
	mappings := parseMappings(read(thread, "maps"), 0, math.MaxUint64, func(string) bool { return true })
	return slices.ContainsFunc(mappings, func(m mapQuery) bool {
		return m.inode == source && unix.Mkdev(m.major, m.minor) == device &&
			slices.ContainsFunc(buffers, func(b buffer) bool { return b.address < m.end && m.start < b.address+b.size })
	}), len(buffers) > 0 && len(mappings) > 0
}
