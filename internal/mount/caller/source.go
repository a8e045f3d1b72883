package caller

import (
	"math"
	"slices"

	"golang.org/x/sys/unix"
)

// Sources is what a look at a thread's write has found.
type Sources struct {
	Inodes   []uint64 // Of the files in whose mappings its buffers lie.
	IsHidden bool     // The thread is asleep, but procfs shows no such write or not its buffers.
	Runs     bool
}

// SourcesOf looks at a write to a file, for the mappings of one file system. It may wait as Destinations does.
func SourcesOf(thread uint32, device, target uint64) (found Sources) {
	text := read(thread, "syscall")
	call := ParseSystemCall(text)
	w, isWrite := call.asWrite(func(name string) string { return read(thread, name) })
	if !isWrite || w.Inode != target {
		return Sources{IsHidden: text != running, Runs: text == running}
	}
	buffers := []buffer{{call.Address, call.Count}}
	if call.Number != unix.SYS_WRITE && call.Number != unix.SYS_PWRITE64 {
		buffers = call.listedBuffers(thread)
	}
	mappings := parseMappings(read(thread, "maps"), 0, math.MaxUint64, func(string) bool { return true })
	for _, m := range mappings {
		overlaps := func(b buffer) bool { return b.address < m.end && m.start < b.address+b.size }
		if unix.Mkdev(m.major, m.minor) == device && slices.ContainsFunc(buffers, overlaps) {
			found.Inodes = append(found.Inodes, m.inode)
		}
	}
	found.IsHidden = len(buffers) == 0 || len(mappings) == 0
	return found
}
