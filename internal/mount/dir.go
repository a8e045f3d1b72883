package mount

import (
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

const (
	// dots counts "." and "..", with which every listing starts.
	dots = 2
	// maxOffered is how many entries come with attributes. Programs read the names
	// first, and by the time that they stat later ones, those would have expired.
	maxOffered = 20_000
)

// listing is an open directory. It keeps every name that it has fetched, so that
// an offset, which counts the entries before it, always means the same place.
type listing struct {
	mu      sync.Mutex // Never contended: the kernel reads a descriptor in turn.
	names   []byte
	entries []listed
	more    bool
	read    bool // Reading offset 0 again is rewinddir, which must see the latest.

	// The last page has attributes, for readdirplus. They are of no use once this
	// mount has changed the directory.
	page    []client.Entry
	changes uint64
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

// fetch adds the next page.
func (l *listing) fetch(r *request, dir client.Ref, attrs bool) error {
	after := ""
	if len(l.entries) > dots {
		after = l.entry(len(l.entries) - 1).Name
	}
	changes := r.table.changes(r.node)
	attrs = attrs && len(l.entries) < maxOffered && !dir.Node.SnapDir // There, each costs a call.
	page, err := r.client.List(r.ctx, dir, after, 0, attrs)
	if err != nil {
		return err
	}
	if len(l.entries) == 0 {
		l.add(".", dir.Node, syscall.S_IFDIR)
		l.add("..", page.Parent, syscall.S_IFDIR)
		r.refreshAttr(r.node, page.Dir)
	}
	for _, e := range page.Entries {
		l.add(e.Name, e.Node, e.Type)
	}
	l.page, l.changes, l.more = page.Entries, changes, page.More
	return nil
}

// OpenDir fetches the first page, which checks the path in the same round trip.
func (f *fileSystem) OpenDir(interrupt <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	r := f.begin(interrupt, &in.InHeader)
	defer r.end()
	r.arrive(place{})
	l := &listing{}
	err := r.checked(func() error { return l.fetch(&r, r.ref(r.node), true) }, r.node)
	if err == nil {
		f.table.countOpens(r.node, 1)
		out.Fh = f.dirs.add(l)
	}
	return r.finish(err)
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
	l.mu.Lock()
	defer l.mu.Unlock()
	if in.Offset == 0 && (l.read || l.changes != f.table.changes(r.node)) {
		l.names, l.entries, l.more = nil, nil, true
	}
	l.read = true
	for l.more && in.Offset >= uint64(len(l.entries)) {
		if err := l.fetch(&r, client.Ref{Node: r.node.id}, plus); err != nil {
			return r.status(orMissing(err)) // The C library takes ENOENT for the end.
		}
	}
	pageStart := len(l.entries)
	if l.changes == f.table.changes(r.node) {
		pageStart -= len(l.page)
	}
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
		if index >= pageStart {
			r.offer(l.page[index-pageStart], answer)
		}
	}
	return fuse.OK
}

// offer spares the kernel a lookup.
func (r *request) offer(entry client.Entry, out *fuse.EntryOut) {
	if entry.Attr != nil && time.Now().Before(entry.Attr.Expires) && r.table.agrees(r.node, entry.Name, *entry.Attr) {
		r.table.enter(walker{}, r.node, entry.Name, *entry.Attr, out)
	}
}

// agrees reports whether a listed entry contradicts nothing that the kernel has
// been told. If it does, the page may be the older of the two.
func (t *table) agrees(dir *node, name string, attr client.Attr) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.byKey[dir.keyOf(attr.Node)]
	if held := dir.dentries[name]; held != nil && held.child != n {
		return false
	}
	return n == nil || n.attr == kernelAttr(attr) && !time.Now().Before(n.unsureUntil)
}

func (f *fileSystem) ReleaseDir(in *fuse.ReleaseIn) {
	f.table.countOpens(f.table.node(in.NodeId), -1)
	f.dirs.take(in.Fh)
}

// FsyncDir has only earlier writes to wait for: changes to names are durable
// when they return.
func (f *fileSystem) FsyncDir(interrupt <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	r := f.begin(interrupt, &in.InHeader)
	defer r.end()
	return r.status(f.client.Sync(r.ctx))
}
