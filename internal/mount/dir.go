package mount

import (
	"cmp"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

// dots counts "." and "..", with which every listing starts.
const dots = 2

// listing is an open directory. It keeps every name that it has fetched, so that
// an offset, which counts the entries before it, always means the same place.
type listing struct {
	mu      sync.Mutex // Only a remount contends for it: the kernel reads a descriptor in turn.
	names   []byte
	entries []listed
	more    bool
	page    []client.Entry // The last of the entries. In a snapshot they have attributes.

	rolledBack uint64 // What the first page said.

	shelf     *shelf // If set, it has the names and the entries.
	shelvedAt int64

	draft atomic.Pointer[draft]
}

type listed struct {
	ino     uint64
	nameEnd int
	kind    uint32
}

func (l *listing) add(name string, id client.Node, kind uint32) {
	l.names = append(l.names, name...)
	l.entries = append(l.entries, listed{inodeNumber(id), len(l.names), kind})
}

func (l *listing) entry(index int) fuse.DirEntry {
	start := 0
	if index > 0 {
		start = l.entries[index-1].nameEnd
	}
	e := l.entries[index]
	return fuse.DirEntry{Name: string(l.names[start:e.nameEnd]), Ino: e.ino, Mode: e.kind, Off: uint64(index + 1)}
}

// fetch adds the next page. After a rollback the rest of the old names cannot be had, and the
// new ones would make half of each state, so it gives ESTALE until the listing is rewound.
func (l *listing) fetch(r *request, attrs bool) error {
	after := ""
	if len(l.entries) > dots {
		after = l.entry(len(l.entries) - 1).Name
	}
	page, err := r.list(after, attrs)
	if err := cmp.Or(r.refuseListingIfSetAside(), err); err != nil {
		return err
	}
	if len(l.entries) == 0 {
		l.add(".", r.node.ID, syscall.S_IFDIR)
		l.add("..", page.Parent, syscall.S_IFDIR)
		r.refreshAttr(r.node, page.Dir)
		l.rolledBack = page.RolledBack
	} else if page.RolledBack != l.rolledBack {
		return syscall.ESTALE
	}
	for _, e := range page.Entries {
		l.add(e.Name, e.Node, r.tasks.kindOf(r.node, e))
	}
	l.page, l.more = page.Entries, page.More
	if !l.more && r.node.view != nil {
		l.addViewEntries(r.tasks, r.node.view)
	}
	return nil
}

// listingFailure is the answer to a fetch that has failed. The C library takes ENOENT for the end of the listing. But a directory that
// is gone need never have been empty: a rollback may have taken it, or a move out of the mount's subtrees, or its snapshot's deletion.
func (r *request) listingFailure(err error) fuse.Status {
	if r.lostPin(err) || isGone(err) {
		return fuse.Status(syscall.ESTALE)
	}
	return r.status(err)
}

// OpenDir fetches nothing. Many programs open a directory only to work in it, and a listing
// must show the directory as it is when it is read. The kernel may keep the listings of a snapshot.
func (f *fileSystem) OpenDir(interrupt <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	r := f.begin(interrupt, &in.InHeader)
	defer r.end()
	n := r.node
	if status := r.checkPlace(); !status.Ok() {
		return status
	}
	if r.refusesListing(n) {
		return fuse.EACCES
	}
	f.markHeld(n)
	if f.table.Open(n, false); n.ID.Snapshot != 0 {
		out.OpenFlags = fuse.FOPEN_CACHE_DIR | fuse.FOPEN_KEEP_CACHE
		r.noteListed()
	}
	out.Fh = f.dirs.add(&listing{more: true}, 0)
	return fuse.OK
}

func (f *fileSystem) ReadDir(interrupt <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return f.readDir(interrupt, in, out, false)
}

func (f *fileSystem) ReadDirPlus(interrupt <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return f.readDir(interrupt, in, out, true)
}

func (f *fileSystem) readDir(interrupt <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList, plus bool) fuse.Status {
	r := f.begin(interrupt, &in.InHeader)
	defer r.end()
	l := f.dirs.get(in.Fh)
	f.acquire(&l.mu)
	defer l.mu.Unlock()
	if in.Offset == 0 { // This is the first read, or follows rewinddir.
		l.names, l.entries, l.shelf, l.more = nil, nil, nil, true
	} else if l.shelf != nil {
		f.kernel.Relieve()
		if err := l.unshelve(); err != nil {
			return r.status(err)
		}
	}
	// The kernel would have to look up a live name again before using it, so only the
	// entries of a snapshot are worth offering. In a view they could displace a mount point.
	offering := plus && r.node.ID.Snapshot != 0 && r.node.view == nil
	for l.more && in.Offset >= uint64(len(l.entries)) {
		if err := l.fetch(&r, offering); err != nil {
			return r.listingFailure(err)
		}
	}
	pageStart := len(l.entries) - len(l.page)
	for index := int(min(in.Offset, uint64(len(l.entries)))); index < len(l.entries); index++ {
		if !plus {
			if !out.AddDirEntry(l.entry(index)) {
				break
			}
			continue
		}
		answer := out.AddDirLookupEntry(l.entry(index))
		if answer == nil {
			break
		}
		if offering && index >= pageStart && l.page[index-pageStart].Attr != nil {
			entry := l.page[index-pageStart]
			r.enter(place{Dir: r.node, Name: entry.Name}, *entry.Attr, answer)
		}
	}
	return fuse.OK
}

func (f *fileSystem) ReleaseDir(in *fuse.ReleaseIn) {
	f.table.Release(f.table.Node(in.NodeId), false)
	f.dirs.take(in.Fh).setDraft(nil)
	f.releaseTask(in.Fh)
	f.receivers.remove(in.Fh)
}

// FsyncDir has only earlier writes to wait for: changes to names are durable
// when they return.
func (f *fileSystem) FsyncDir(interrupt <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	r := f.begin(interrupt, &in.InHeader)
	defer r.end()
	return r.status(f.client.Sync(r.ctx))
}
