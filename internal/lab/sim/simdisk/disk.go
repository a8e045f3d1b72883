// Package simdisk is a vfs.FS in memory that can lose power, take time, fill up
// and rot. Unlike pebble's MemFS, a sync costs nothing for bytes that were synced
// before, and what a killed process left unsynced is still at risk after it has
// restarted.
//
// A file's bytes are safe once the file is synced, and a name once its directory
// is. Of the rest, a power cut keeps any sectors, and a prefix of each
// directory's changes.
package simdisk

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Disk is one node's disk.
type Disk struct {
	// Syncing, if set before the disk is used, runs in the middle of each sync. It
	// may take time, or cut the power.
	Syncing func()
	// Reading, likewise, runs before each read.
	Reading func()

	mu       sync.Mutex
	root     *node
	capacity int64
	locks    map[string]bool
}

var _ vfs.FS = (*Disk)(nil)

// node is a file, or a directory if it has entries.
type node struct {
	data    []byte
	entries map[string]*node
	// unsynced says how to take back each change since the last sync, oldest
	// first. synced counts the changes before those.
	unsynced []undo
	synced   int
}

// undo is what a change replaced: some of a file's bytes and its size, or some
// of a directory's entries, nil for a name that was free.
type undo struct {
	offset, length, size int
	data                 []byte
	entries              map[string]*node
}

// New returns an empty disk.
func New(capacity int64) *Disk {
	return &Disk{root: newDir(), capacity: capacity, locks: map[string]bool{}}
}

func newDir() *node { return &node{entries: map[string]*node{}} }

// Copy returns the disk as the next process would find it if this one were
// killed now. The old process may go on using the original.
func (d *Disk) Copy() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	c := New(d.capacity)
	c.root = d.root.copy(map[*node]*node{})
	return c
}

func (n *node) copy(copies map[*node]*node) *node {
	if n == nil || copies[n] != nil {
		return copies[n]
	}
	c := &node{data: slices.Clone(n.data), unsynced: slices.Clone(n.unsynced)}
	copies[n] = c
	copyEntries := func(entries map[string]*node) map[string]*node {
		entries = maps.Clone(entries)
		for name, child := range entries {
			entries[name] = child.copy(copies)
		}
		return entries
	}
	c.entries = copyEntries(n.entries)
	for i := range c.unsynced {
		c.unsynced[i].entries = copyEntries(c.unsynced[i].entries)
	}
	return c
}

// LosePower drops each unsynced change with the given chance. Nothing may be
// using the disk.
func (d *Disk) LosePower(random *rand.Rand, loss float64) {
	d.walk(func(_ string, n *node) {
		if n.entries == nil {
			n.loseWrites(random, loss)
		} else {
			n.loseNames(random, loss)
		}
		n.unsynced = nil
	})
}

const sector = 512

func (n *node) loseWrites(random *rand.Rand, loss float64) {
	if len(n.unsynced) == 0 {
		return
	}
	for _, u := range slices.Backward(n.unsynced) {
		for at, end := u.offset, u.offset+u.length; at < end; at += sector - at%sector {
			if random.Float64() < loss {
				lost := n.data[at:min(end, at+sector-at%sector)]
				clear(lost)
				copy(lost, u.data[min(at-u.offset, len(u.data)):])
			}
		}
	}
	if size := n.unsynced[0].size; random.Float64() < loss {
		if loss < 1 {
			size += random.IntN(len(n.data) - size + 1)
		}
		n.data = n.data[:size]
	}
}

func (n *node) loseNames(random *rand.Rand, loss float64) {
	kept := 0
	for kept < len(n.unsynced) && random.Float64() >= loss {
		kept++
	}
	for _, u := range slices.Backward(n.unsynced[kept:]) {
		n.put(u.entries)
	}
}

// Corrupt flips one bit of a file that the filter accepts, and returns the
// file's path, or "" if all such files are empty.
func (d *Disk) Corrupt(random *rand.Rand, filter func(path string) bool) string {
	var victim *node
	var victimPath string
	total := 0
	d.walk(func(path string, n *node) {
		if len(n.data) > 0 && filter(path) {
			if total += len(n.data); random.IntN(total) < len(n.data) {
				victim, victimPath = n, path
			}
		}
	})
	if victim != nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		victim.data[random.IntN(len(victim.data))] ^= 1 << random.IntN(8)
	}
	return victimPath
}

// SetCapacity changes what GetDiskUsage reports. Writes succeed regardless.
func (d *Disk) SetCapacity(capacity int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.capacity = capacity
}

// GetDiskUsage counts the bytes of the files that have names.
func (d *Disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	var used, total uint64
	d.walk(func(_ string, n *node) { used, total = used+uint64(len(n.data)), uint64(d.capacity) })
	return vfs.DiskUsage{TotalBytes: total, UsedBytes: used, AvailBytes: total - min(used, total)}, nil
}

// walk visits a directory before its entries, and those in order.
func (d *Disk) walk(visit func(path string, n *node)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	var descend func(string, *node)
	descend = func(path string, n *node) {
		visit(path, n)
		for _, name := range slices.Sorted(maps.Keys(n.entries)) {
			descend(path+"/"+name, n.entries[name])
		}
	}
	descend("", d.root)
}

func (n *node) put(entries map[string]*node) {
	for name, child := range entries {
		if n.entries[name] = child; child == nil {
			delete(n.entries, name)
		}
	}
}

// change puts entries in a directory, all or none of which survive a power cut.
func (n *node) change(entries map[string]*node) {
	old := map[string]*node{}
	for name := range entries {
		old[name] = n.entries[name]
	}
	n.unsynced = append(n.unsynced, undo{entries: old})
	n.put(entries)
}

func split(name string) []string {
	return strings.FieldsFunc(path.Clean("/"+name), func(r rune) bool { return r == '/' })
}

// find returns what a path names and the directory that it is in. Either may be nil.
func (d *Disk) find(name string) (dir, found *node) {
	found = d.root
	for _, part := range split(name) {
		if found == nil || found.entries == nil {
			return nil, nil
		}
		dir, found = found, found.entries[part]
	}
	return dir, found
}

func failure(op, name string, errno syscall.Errno) error {
	return &fs.PathError{Op: op, Path: name, Err: errno}
}

func (d *Disk) open(name string, create, replace bool) (vfs.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	dir, found := d.find(name)
	if dir != nil && (replace || create && found == nil) {
		found = &node{}
		dir.change(map[string]*node{path.Base(name): found})
	}
	if found == nil {
		return nil, failure("open", name, syscall.ENOENT)
	}
	return &file{disk: d, node: found, name: path.Base(name), writable: create}, nil
}

// Create implements vfs.FS.
func (d *Disk) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(name, true, true)
}

// Open implements vfs.FS.
func (d *Disk) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	return d.open(name, false, false)
}

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(name string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return d.open(name, true, false)
}

// OpenDir implements vfs.FS.
func (d *Disk) OpenDir(name string) (vfs.File, error) { return d.Open(name) }

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(from, to string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(from, to); err != nil {
		return nil, err
	}
	return d.open(to, true, false)
}

// Link implements vfs.FS.
func (d *Disk) Link(from, to string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, found := d.find(from)
	dir, taken := d.find(to)
	if found == nil || dir == nil {
		return failure("link", from, syscall.ENOENT)
	}
	if taken != nil {
		return failure("link", to, syscall.EEXIST)
	}
	dir.change(map[string]*node{path.Base(to): found})
	return nil
}

// Rename implements vfs.FS.
func (d *Disk) Rename(from, to string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	fromDir, found := d.find(from)
	toDir, _ := d.find(to)
	switch {
	case found == nil || toDir == nil:
		return failure("rename", from, syscall.ENOENT)
	case fromDir == toDir:
		toDir.change(map[string]*node{path.Base(from): nil, path.Base(to): found})
	default:
		fromDir.change(map[string]*node{path.Base(from): nil})
		toDir.change(map[string]*node{path.Base(to): found})
	}
	return nil
}

// Remove implements vfs.FS.
func (d *Disk) Remove(name string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	dir, found := d.find(name)
	if found == nil {
		return failure("remove", name, syscall.ENOENT)
	}
	if len(found.entries) > 0 {
		return failure("remove", name, syscall.ENOTEMPTY)
	}
	dir.change(map[string]*node{path.Base(name): nil})
	return nil
}

// RemoveAll implements vfs.FS.
func (d *Disk) RemoveAll(name string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if dir, found := d.find(name); found != nil {
		dir.change(map[string]*node{path.Base(name): nil})
	}
	return nil
}

// MkdirAll implements vfs.FS.
func (d *Disk) MkdirAll(name string, _ fs.FileMode) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	dir := d.root
	for _, part := range split(name) {
		if dir.entries[part] == nil {
			dir.change(map[string]*node{part: newDir()})
		}
		if dir = dir.entries[part]; dir.entries == nil {
			return failure("mkdir", name, syscall.ENOTDIR)
		}
	}
	return nil
}

type unlocker func()

func (u unlocker) Close() error { u(); return nil }

// Lock implements vfs.FS.
func (d *Disk) Lock(name string) (io.Closer, error) {
	if _, err := d.open(name, true, false); err != nil {
		return nil, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.locks[name] {
		return nil, failure("lock", name, syscall.EAGAIN)
	}
	d.locks[name] = true
	return unlocker(func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.locks, name)
	}), nil
}

// List implements vfs.FS.
func (d *Disk) List(name string) ([]string, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, found := d.find(name)
	if found == nil {
		return nil, failure("list", name, syscall.ENOENT)
	}
	return slices.Collect(maps.Keys(found.entries)), nil
}

// Stat implements vfs.FS.
func (d *Disk) Stat(name string) (vfs.FileInfo, error) {
	f, err := d.Open(name)
	if err != nil {
		return nil, err
	}
	return f.Stat()
}

// PathBase implements vfs.FS.
func (*Disk) PathBase(name string) string { return path.Base(name) }

// PathJoin implements vfs.FS.
func (*Disk) PathJoin(parts ...string) string { return path.Join(parts...) }

// PathDir implements vfs.FS.
func (*Disk) PathDir(name string) string { return path.Dir(name) }

// Unwrap implements vfs.FS.
func (*Disk) Unwrap() vfs.FS { return nil }
