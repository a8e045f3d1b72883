package mount

import (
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

// openedFiles is guarded by tasks.mu. A task has none if its list would be incomplete, as after a remount.
type openedFiles struct {
	seen  map[openedFile]bool
	byTop map[uint64][]control.Opened // By the inode of a pinned or live directory.
	bytes int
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
	return &openedFiles{seen: map[openedFile]bool{}, byTop: map[uint64][]control.Opened{}}
}

// mayBeFrame errs towards true. The number may be in the directory's name.
func mayBeFrame(file string) bool {
	return strings.ContainsAny(path.Base(path.Dir(file))+path.Base(file), "0123456789")
}

// noteOpened follows an open that has succeeded.
func (r *request) noteOpened(attr client.Attr, flags uint32) {
	p := attr.Provenance()
	isTakes := p.Stamp.Take != 0 || p.Acceptance.Receipt != 0
	if flags&syscall.O_ACCMODE == syscall.O_WRONLY || flags&(syscall.O_TRUNC|syscall.O_APPEND) != 0 || !isTakes && !attr.Node.ReadOnly() {
		return
	}
	for t, tops := range r.recordingTasks() {
		for _, way := range r.table.WaysTo(r.node, tops) {
			if p.Stamp.TakeTask != t.Take && (isTakes || mayBeFrame(way.Path)) {
				r.tasks.addOpened(t, way, control.Opened{Size: attr.Size, Mtime: attr.Mtime, TakeTask: p.Stamp.TakeTask, Receipt: p.Acceptance.Receipt, ByHand: p.Acceptance.ByHand})
			}
		}
	}
}

// noteMissed follows the lookup of a name that a snapshot lacks. If it reports true, the
// kernel must not keep that answer, since the next task's lookup has to be seen too.
func (r *request) noteMissed(at place) (isNoted bool) {
	if !mayBeFrame(r.table.PlaceOf(at.Dir).Name + "/" + at.Name) {
		return false
	}
	for t, tops := range r.recordingTasks() {
		if way, found := r.table.WayTo(at, tops); found {
			r.tasks.addOpened(t, way, control.Opened{IsMissing: true})
			isNoted = true
		}
	}
	return isNoted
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
			for _, s := range t.sources {
				tops[t] = append(tops[t], s.attr.Node.Ino)
			}
		}
	}
	return tops
}

func (all *tasks) addOpened(t *task, way inodes.Way, file control.Opened) {
	all.mu.Lock()
	defer all.mu.Unlock()
	file.Path = way.Path
	list, key := t.opened, openedFile{way.Top, file}
	if list == nil || list.seen[key] {
		return
	}
	list.seen[key], list.byTop[way.Top] = true, append(list.byTop[way.Top], file)
	list.bytes += openedBytes + len(file.Path)
	var bytes int
	for _, other := range all.byHandle {
		if other.uid == t.uid && other.opened != nil {
			bytes += other.opened.bytes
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
		page = t.opened.byTop[top.attr.Node.Ino] // It only grows.
		page = page[min(from, len(page)):]
		return nil
	})
	return page[:min(len(page), openedPage)], err
}
