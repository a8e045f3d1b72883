package mount

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/mount/inodes"
)

// A take's frames are only as good as those that their task has read. So the mount keeps a list of
// what each such task has opened that may be a take's file. Package take stores and judges it.

const (
	// maxOpenedBytes bounds the lists of one user's tasks. An entry counts as its path and openedBytes.
	maxOpenedBytes, openedBytes = 128 << 20, 256
	openedPage                  = 64 // About so many fit in a reply.
)

// openedFiles is guarded by tasks.mu. A task has none if its list would be incomplete. A remount carries the exported fields.
type openedFiles struct {
	ByTop map[uint64][]control.Opened // By the inode of a pinned or live directory.
	Inner map[uint64]inodes.Way       // Has the directories that tasks inside this one have bound, by their inodes.
	Bytes int                         // It is never 0, since a gob would take that for no list.
	seen  map[openedFile]bool
}

type openedFile struct {
	top uint64
	control.Opened
}

// newOpenedFiles returns nil for a task of no take.
func newOpenedFiles(of client.TakeTask) *openedFiles {
	if of.Take == 0 {
		return nil
	}
	return (&openedFiles{Bytes: openedBytes}).clone()
}

// clone takes nil for no list.
func (o *openedFiles) clone() *openedFiles {
	if o == nil {
		return nil
	}
	other := &openedFiles{map[uint64][]control.Opened{}, map[uint64]inodes.Way{}, o.Bytes, map[openedFile]bool{}}
	maps.Copy(other.ByTop, o.ByTop)
	maps.Copy(other.Inner, o.Inner)
	return other
}

// fromOwnTop returns a way that starts at one of the task's own directories.
func (o *openedFiles) fromOwnTop(way inodes.Way) inodes.Way {
	if outer, isInner := o.Inner[way.Top]; isInner {
		return inodes.Way{Top: outer.Top, Path: path.Join(outer.Path, way.Path)}
	}
	return way
}

// mayBeFrame errs towards true. The number may end the directory's name, unless that is a version such as python3.11.
func mayBeFrame(file string) bool {
	const digits = "0123456789"
	dir := path.Base(path.Dir(file))
	return strings.ContainsAny(path.Base(file), digits) || strings.TrimRight(dir, digits) != dir && !strings.Contains(dir, ".")
}

// noteOpened follows an open that has succeeded.
func (r *request) noteOpened(attr client.Attr, flags uint32) {
	p := attr.Provenance()
	isTakes := p.Stamp.Take != 0 || p.Acceptance.Receipt != 0
	isWriteOnly := flags&syscall.O_ACCMODE == syscall.O_WRONLY || flags&syscall.O_APPEND != 0
	if flags&syscall.O_TRUNC != 0 || !isTakes && !attr.Node.ReadOnly() {
		return
	}
	for t, tops := range r.recordingTasks() {
		if isWriteOnly && (p.Stamp.Take != t.Take.Take || attr.Size == 0) {
			continue
		}
		ways := r.table.WaysTo(r.node, tops)
		if len(ways) == 0 && isTakes {
			r.tasks.dropOpened(t, attr.Node.Snapshot)
		}
		for _, way := range ways {
			if p.Stamp.TakeTask != t.Take && (isTakes || mayBeFrame(way.Path)) {
				r.tasks.addOpened(t, way, control.Opened{
					IsWriteOnly: isWriteOnly, Size: attr.Size, Mtime: cmp.Or(attr.History().Written, attr.Mtime),
					TakeTask: p.Stamp.TakeTask, Receipt: p.Acceptance.Receipt, ByHand: p.Acceptance.ByHand,
				})
			}
		}
	}
}

// noteMissed follows the lookup of a name that a snapshot lacks. If it reports true, the kernel
// must not keep that answer, whoever has asked, since a task's lookup has to be seen.
func (r *request) noteMissed(at place) bool {
	if !mayBeFrame(r.table.PlaceOf(at.Dir).Name + "/" + at.Name) {
		return false
	}
	r.noteName(at, control.Opened{IsMissing: true})
	return true
}

// noteListed follows the open of a directory in a snapshot, whose listing the kernel may have kept.
func (r *request) noteListed() {
	r.noteName(place{Dir: r.node, Name: "."}, control.Opened{IsListing: true})
}

func (r *request) noteName(at place, file control.Opened) {
	for t, tops := range r.recordingTasks() {
		if way, found := r.table.WayTo(at, tops); found {
			r.tasks.addOpened(t, way, file)
		}
	}
}

// noteInnerTop precedes the binding of the request's directory for a task, which may run inside a take's.
func (r *request) noteInnerTop(token uint64) {
	for t, tops := range r.recordingTasks() {
		way, found := r.table.WayTo(place{Dir: r.node, Name: "."}, tops)
		r.tasks.mu.Lock()
		if found && way.Path != "." && t.token != token && t.opened != nil && len(t.opened.Inner) < maxViewEntries {
			t.opened.Inner[r.node.ID.Ino] = t.opened.fromOwnTop(way)
		}
		r.tasks.mu.Unlock()
	}
}

// recordingTasks returns those of the caller's tasks that keep a list, each with the inodes of its pinned and live directories.
// An unknown caller may be of any.
func (r *request) recordingTasks() map[*task][]uint64 {
	inner, known := r.callersTask()
	if known && (inner == nil || !isOfTake(&inner.origin)) {
		return nil
	}
	r.tasks.mu.Lock()
	defer r.tasks.mu.Unlock()
	tops := map[*task][]uint64{}
	for _, t := range r.tasks.byHandle {
		if t.opened != nil && (inner == nil || slices.Contains(inner.origin.Tasks, t.Task)) {
			tops[t] = slices.Collect(maps.Keys(t.opened.Inner))
			for _, s := range t.sources {
				tops[t] = append(tops[t], s.attr.Node.Ino)
			}
		}
	}
	return tops
}

// dropOpened follows the open of a take's file whose path is unknown. One that is in none of the task's snapshots may have been its own.
func (all *tasks) dropOpened(t *task, snapshot uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if t.hasPinned(snapshot) {
		t.opened = nil
	}
}

func (all *tasks) addOpened(t *task, way inodes.Way, file control.Opened) {
	all.mu.Lock()
	defer all.mu.Unlock()
	list := t.opened
	if list == nil {
		return
	}
	way = list.fromOwnTop(way)
	file.Path = way.Path
	key := openedFile{way.Top, file}
	if list.seen[key] {
		return
	}
	list.seen[key], list.ByTop[way.Top] = true, append(list.ByTop[way.Top], file)
	list.Bytes += openedBytes + len(file.Path)
	var bytes int
	for _, other := range all.byHandle {
		if other.uid == t.uid && other.opened != nil {
			bytes += other.opened.Bytes
		}
	}
	if bytes > maxOpenedBytes {
		t.opened = nil
	}
}

func (r controlled) Opened(token uint64, source string, from int) (page []control.Opened, _ error) {
	err := r.tasks.with(r.caller.Uid, token, func(t *task) error {
		top, found := t.sources[source]
		if t.opened == nil {
			return syscall.ENODATA
		} else if !found || from < 0 {
			return syscall.EINVAL
		}
		page = t.opened.ByTop[top.attr.Node.Ino] // It only grows.
		page = page[min(from, len(page)):]
		return nil
	})
	return page[:min(len(page), openedPage)], err
}
