package mount

import (
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
)

// Inode numbers stay far below these bits, and tools may take them as signed.
const (
	snapDirBit  = 1 << 61
	snapshotBit = 1 << 62
)

// inodeNumber is st_ino. A snapshot shifts all its numbers by a scrambled
// amount, so they are exactly as distinct within it as they were live, the same
// on every mount, and far from those of other snapshots.
func inodeNumber(id client.Node) uint64 {
	switch {
	case id.SnapDir:
		return id.Ino | snapDirBit
	case id.Snapshot != 0:
		const golden = 0x9e3779b97f4a7c15 // Multiples of it spread most evenly.
		return (id.Ino+(id.Snapshot*golden)>>2)%snapshotBit | snapshotBit
	}
	return id.Ino
}

func kernelAttr(attr client.Attr) fuse.Attr {
	out := fuse.Attr{
		Ino:     inodeNumber(attr.Node),
		Size:    attr.Size,
		Blocks:  (attr.Allocated + 511) / 512,
		Mode:    attr.Mode,
		Nlink:   attr.Links,
		Owner:   fuse.Owner{Uid: attr.UID, Gid: attr.GID},
		Rdev:    attr.Rdev,
		Blksize: realm.ObjectSize / 4, // Programs size their buffers by it, and this much is never split.
	}
	out.Atime, out.Atimensec = splitTime(attr.Atime)
	out.Mtime, out.Mtimensec = splitTime(attr.Mtime)
	out.Ctime, out.Ctimensec = splitTime(attr.Ctime)
	return out
}

func splitTime(nanoseconds int64) (uint64, uint32) {
	t := time.Unix(0, nanoseconds)
	return uint64(t.Unix()), uint32(t.Nanosecond())
}

// joinTime clamps to the years 1678 to 2262, which 64 bits of nanoseconds hold.
func joinTime(t time.Time) *int64 {
	switch {
	case t.Before(time.Unix(0, math.MinInt64)):
		return new(int64(math.MinInt64))
	case t.After(time.Unix(0, math.MaxInt64)):
		return new(int64(math.MaxInt64))
	}
	return new(t.UnixNano())
}

// tell fills in an answer's attributes, and returns how long the kernel may keep them.
func (t *table) tell(n *node, attr client.Attr, now time.Time, out *fuse.Attr) time.Duration {
	*out = kernelAttr(attr)
	if n.attr != *out && n.attr.Mode != 0 {
		n.unsureUntil = now.Add(client.MaxAge)
	}
	n.attr = *out
	if !n.pages.vet(attr, out) {
		return 0
	}
	return max(tickSlack, attr.Expires.Sub(now)) - tickSlack
}

func (t *table) answer(n *node, attr client.Attr, out *fuse.AttrOut) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	lifetime := t.tell(n, attr, now, &out.Attr)
	// The kernel refuses by itself to link a file that has no links, although the
	// cached name that led there may be another file's by now. An fstat may lag only
	// for as long as the kernel follows that name.
	named := func(e *edge) bool { return now.Before(e.expires) || n.opens == 0 && t.isSuspect(e) }
	if out.Nlink == 0 && slices.ContainsFunc(n.edges, named) {
		out.Nlink, lifetime = 1, 0
	}
	out.SetTimeout(lifetime)
}

func (t *table) lastAttr(n *node) fuse.Attr {
	t.mu.Lock()
	defer t.mu.Unlock()
	return n.attr
}

func (t *table) isOpen(n *node) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return n.opens > 0
}

func (f *fileSystem) GetAttr(interrupt <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	r := f.begin(interrupt, &in.InHeader)
	defer r.end()
	if r.node.id == client.Root {
		r.enterRoot()
	}
	attr, err := f.client.Stat(r.ctx, client.Ref{Node: r.node.id}, client.Recent)
	if isGone(err) {
		// This may be fstat, which is not retried, of a removed directory. If it
		// is part of an open, that is turned back at its next step.
		out.Attr = f.table.lastAttr(r.node)
		out.Nlink = 0
		return fuse.OK
	}
	if err != nil {
		return r.status(err)
	}
	if !attr.IsDir() && f.table.isOpen(r.node) {
		f.refreshPages(r.node, attr)
	}
	f.table.answer(r.node, attr, out)
	if in.Flags()&fuse.FUSE_GETATTR_FH == 0 { // The kernel names a handle when it asks for its own use.
		r.revealMtime(attr, out)
	}
	return fuse.OK
}

func (f *fileSystem) SetAttr(interrupt <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	r := f.begin(interrupt, &in.InHeader)
	defer r.end()
	attr, err := r.setAttr(in)
	if err == nil {
		f.table.answer(r.node, attr, out)
	} else if _, byHandle := in.GetFh(); !byHandle {
		err = orMissing(err)
	}
	return r.finish(err)
}

func (r *request) setAttr(in *fuse.SetAttrIn) (attr client.Attr, err error) {
	change := attrChange(in)
	handle, byHandle := in.GetFh()
	if change.Size != nil && !byHandle { // Only truncate(2) is surely by path.
		err = r.verify(r.node)
	} else {
		err = r.verifyIfByPath()
	}
	if err != nil {
		return attr, err
	}
	// Before a fallocate or a cached write, the kernel asks for this by asking for nothing.
	onlyDrop := in.Valid&^fuse.FATTR_FH == 0
	if onlyDrop || in.Valid&fuse.FATTR_KILL_SUIDGID != 0 {
		r.dropPrivileges()
	}
	if file := r.files.get(handle); byHandle && file != nil && change.Size != nil {
		r.table.wrote(r.node, 0)
		if err := file.Truncate(r.ctx, *change.Size); err != nil {
			return attr, err
		}
		change.Size = nil
	}
	if change == (client.AttrChange{}) && !onlyDrop && !r.node.id.ReadOnly() {
		return r.client.Stat(r.ctx, client.Ref{Node: r.node.id}, client.Recent)
	}
	return r.client.SetAttr(r.ctx, r.node.id, change)
}

// verifyIfByPath checks the way to the node unless the caller may have a
// descriptor: fchmod looks just like chmod, and is not retried. The kernel opens
// special files without saying so.
func (r *request) verifyIfByPath() error {
	kind := r.table.lastAttr(r.node).Mode & syscall.S_IFMT
	if r.table.isOpen(r.node) || kind != syscall.S_IFREG && kind != syscall.S_IFDIR {
		return nil
	}
	return r.verify(r.node)
}

func attrChange(in *fuse.SetAttrIn) (change client.AttrChange) {
	if mode, ok := in.GetMode(); ok {
		change.Mode = &mode
	}
	if uid, ok := in.GetUID(); ok {
		change.UID = &uid
	}
	if gid, ok := in.GetGID(); ok {
		change.GID = &gid
	}
	if size, ok := in.GetSize(); ok {
		change.Size = &size
	}
	if atime, ok := in.GetATime(); ok {
		change.Atime = joinTime(atime)
	}
	if mtime, ok := in.GetMTime(); ok {
		change.Mtime = joinTime(mtime)
	}
	return change
}

func (f *fileSystem) StatFs(interrupt <-chan struct{}, in *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	r := f.begin(interrupt, in)
	defer r.end()
	space, err := f.client.SpaceAt(r.ctx, r.node.id)
	const block = 4096
	free := space.FreeBytes / block
	// Without a quota, inodes have no limit, which zero counts say by custom.
	*out = fuse.StatfsOut{
		Blocks: space.CapacityBytes / block, Bfree: free, Bavail: free, Files: space.CapacityFiles, Ffree: space.FreeFiles,
		Bsize: block, Frsize: block, NameLen: realm.MaxName,
	}
	return r.status(err)
}
