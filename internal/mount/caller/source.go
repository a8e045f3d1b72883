package caller

import (
	"slices"

	"golang.org/x/sys/unix"
)

// Sources is what a look at a thread's write has found.
type Sources struct {
	Inodes []uint64 // Of the files in whose mappings its buffers lie.
	Bytes  uint64   // In all of its buffers. It is 0 if procfs shows no such write.
}

// Sources looks at a thread's write to a file, for the mappings of one file system. It may wait as Destinations does.
func (c SystemCall) Sources(thread uint32, device, target uint64) (found Sources) {
	_, buffers := c.writeTo(thread, target)
	for _, b := range buffers {
		found.Bytes += b.size
	}
	from, to := extentOf(buffers)
	for _, m := range mappingsBetween(thread, from, to, 0) {
		overlaps := func(b buffer) bool { return b.address < m.end && m.start < b.address+b.size }
		if unix.Mkdev(m.major, m.minor) == device && slices.ContainsFunc(buffers, overlaps) {
			found.Inodes = append(found.Inodes, m.inode)
		}
	}
	return found
}

// writeTo returns no buffers unless the call writes to a file.
func (c SystemCall) writeTo(thread uint32, target uint64) (Write, []buffer) {
	w, isWrite := c.asWrite(func(name string) string { return read(thread, name) })
	switch {
	case !isWrite || w.Inode != target:
		return w, nil
	case c.Number == unix.SYS_WRITE || c.Number == unix.SYS_PWRITE64:
		return w, []buffer{{c.Address, c.Count}}
	}
	return w, c.listedBuffers(thread)
}
