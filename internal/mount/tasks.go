package mount

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/wire"
)

const (
	// maxViewEntries bounds the directories and links in all the views of one task.
	maxViewEntries = 4096
	// maxUserEntries bounds those of all the tasks of a user other than root. A task itself counts as taskEntries.
	maxUserEntries, taskEntries = 1 << 17, 32
	// What holds over entryBytes of text, or names over entryLevels directories, counts as more than one entry.
	entryBytes, entryLevels = 1024, 32
	// maxRefused is how many refused paths a task is told of, and maxRefusedPath how much of each.
	maxRefused, maxRefusedPath = 8, 1024
)

// tasks has the runs of 'realmfs pin' that use this mount. Each lasts as long as the handle of a directory.
type tasks struct {
	gatePrefix string // See views.go.
	secret     string // It keeps the names of shared sources from being guessed.

	ancestry    ancestry
	covered     coveredViews
	sentBack    sentBack
	subtreeWays subtreeWays

	mu       sync.Mutex // It also guards every task and every view.
	byHandle map[uint64]*task
	// unwatched has the directory of each handle through which 'realmfs pin' only sends commands.
	unwatched map[uint64]*node
}

type task struct {
	*client.Task

	uid    uint32
	token  uint64
	losses uint64 // The client's count when the task began.

	origin client.Origin  // It has the task, and those that it runs in.
	leader *caller.Handle // Its 'realmfs pin', or nil if that has ended.

	isLaunched bool // It has been begun in a launch (launches.go). That never changes.

	live         []uint64 // The directories in which it writes, and the files that it has inherited for writing.
	displaced    string   // A live directory that it has used after the path had ceased to lead there (view_places.go).
	changedBelow sync.Map // Has the client.Node of each live directory below which it has made changes.
	inner        innerDirs
	rolledBack   bool // A rollback has cost it writes.

	label     string // For people. It never changes.
	since     uint64 // See client.Client.NoteTask.
	overtaken bool   // A rollback has covered one of its live directories.

	top    mountTop // Set if it is strict, before it has a view.
	fault  string   // Why it has failed first, if no other field says so.
	missed string   // The first existing path that a strict task was refused.
	closed string   // The name of the first file or directory whose permissions have kept it out (closed_inputs.go).

	stepSources   control.StepSources          // It never changes.
	plan          atomic.Pointer[control.Plan] // Never nil. It does not change in place.
	planText      []byte                       // The pieces of one that is on its way.
	rework        rework
	takenOut      []uint64 // The inodes that it has renamed or linked from stepSources.Dirs to elsewhere.
	foreignSource string   // The name of a file that it has read in breach of those.
	withheld      string   // That of the first old frame which it could not open.

	sources  map[string]offer
	releases []func() // Of its pins.
	entries  int
	refused  []string
	bereft   bool    // It has been refused something because one of its snapshots is gone, or has lost data.
	shown    []place // Where the kernel has been given its views.

	opened *openedFiles
}

// source is a directory that a task binds: a view, or else a directory in a snapshot.
type source struct {
	attr client.Attr
	view *view
}

// offer is a source in a gate.
type offer struct {
	source
	// gates has the numbers of the directories whose gates may show it. The kernel applies the flags of the bind through which a gate
	// was reached, such as read-only, so those are only the ones that lead to the source's directory. Nil, from an earlier release, allows all.
	gates []uint64
}

func newTasks() *tasks {
	return &tasks{gatePrefix: control.GatePrefix + rand.Text()[:8] + "-", secret: rand.Text(), byHandle: map[uint64]*task{}, unwatched: map[uint64]*node{}}
}

func (all *tasks) gateName(uid uint32) string { return fmt.Sprint(all.gatePrefix, uid) }

// gateOwner undoes gateName.
func (all *tasks) gateOwner(name string) (uid uint32, isGate bool) {
	digits, isGate := strings.CutPrefix(name, all.gatePrefix)
	if !isGate {
		return 0, false
	}
	number, err := strconv.ParseUint(digits, 10, 32)
	return uint32(number), err == nil
}

// sharedName is the same for every task that pins a directory in one snapshot.
func (all *tasks) sharedName(id client.Node) string {
	sum := sha256.Sum256(fmt.Append(nil, all.secret, id))
	return hex.EncodeToString(sum[:16])
}

// with runs a function on a user's task, under the lock.
func (all *tasks) with(uid uint32, token uint64, do func(*task) error) error {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, t := range all.byHandle {
		if t.uid == uid && t.token == token {
			return do(t)
		}
	}
	return syscall.ESRCH
}

func (all *tasks) find(uid uint32, token uint64) (found *task, err error) {
	err = all.with(uid, token, func(t *task) error {
		found = t
		return nil
	})
	return found, err
}

// add fails if the handle has a task already, or the user too many.
func (all *tasks) add(handle uint64, t *task) error {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byHandle[handle] != nil {
		return syscall.EBUSY
	} else if err := all.checkRoomLocked(t.uid, taskEntries); err != nil {
		return err
	}
	all.byHandle[handle] = t
	return nil
}

// take returns nil if the handle has no task.
func (all *tasks) take(handle uint64) *task {
	all.mu.Lock()
	defer all.mu.Unlock()
	t := all.byHandle[handle]
	delete(all.byHandle, handle)
	delete(all.unwatched, handle)
	return t
}

// withoutUnwatched takes those handles off a count for each node.
func (all *tasks) withoutUnwatched(handles map[*node]int) map[*node]int {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, dir := range all.unwatched {
		handles[dir]--
	}
	return handles
}

// source returns what a name stands for in a user's gate, which lies in the given directory. A view stays in the first gate that shows it.
func (all *tasks) source(uid uint32, dir *node, at place) (source, bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, t := range all.byHandle {
		if s, found := t.sources[at.Name]; found && t.uid == uid && (s.gates == nil || slices.Contains(s.gates, dir.Number)) {
			if s.view != nil && !slices.Contains(t.shown, at) && len(t.shown) < maxViewEntries {
				t.shown, t.sources[at.Name] = append(t.shown, at), offer{s.source, []uint64{dir.Number}}
			}
			return s.source, true
		}
	}
	return source{}, false
}

// hasMostPinsLocked reports whether a user's tasks read so many snapshots besides this one that they must leave the rest to other users.
func (all *tasks) hasMostPinsLocked(uid uint32, snapshot uint64) bool {
	others := map[uint64]bool{}
	for _, t := range all.byHandle {
		for _, s := range t.sources {
			if t.uid == uid && s.view == nil && s.attr.Node.Snapshot != snapshot {
				others[s.attr.Node.Snapshot] = true
			}
		}
	}
	return len(others) >= wire.MaxSessionPins/2
}

// noteGone fails the tasks that have pinned a snapshot, and reports whether there are any.
func (all *tasks) noteGone(snapshot uint64) (pinned bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, t := range all.byHandle {
		if t.hasPinned(snapshot) {
			t.bereft, pinned = true, true
			t.spoil()
		}
	}
	return pinned
}

// hasPinned needs the lock of the tasks.
func (t *task) hasPinned(snapshot uint64) bool {
	for _, s := range t.sources {
		if s.view == nil && s.attr.Node.Snapshot == snapshot {
			return true
		}
	}
	return false
}

func (all *tasks) noteRefused(t *task, path string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if path = path[:min(len(path), maxRefusedPath)]; len(t.refused) < maxRefused && !slices.Contains(t.refused, path) {
		t.refused = append(t.refused, path)
	}
}

// chargeLocked counts new sources and entries against the limits of the task and of its user.
func (all *tasks) chargeLocked(t *task, entries int) error {
	if t.entries+entries > maxViewEntries {
		return syscall.E2BIG
	} else if err := all.checkRoomLocked(t.uid, entries); err != nil {
		return err
	}
	t.entries += entries
	return nil
}

func (all *tasks) checkRoomLocked(uid uint32, entries int) error {
	for _, t := range all.byHandle {
		if t.uid == uid {
			entries += taskEntries + t.entries
		}
	}
	if uid != 0 && entries > maxUserEntries {
		return syscall.ENOMEM
	}
	return nil
}

// failTasksWriting follows a rollback that has cost a file some writes. The client has failed the tasks that it knows to have made them.
// This fails those that may have: it spares a task only if the file is known to be neither in its live directories nor inherited.
func (f *fileSystem) failTasksWriting(file client.Node) {
	above, known := f.table.DirsAbove(file)
	f.tasks.mu.Lock()
	defer f.tasks.mu.Unlock()
	for _, t := range f.tasks.byHandle {
		t.rolledBack = t.rolledBack || slices.ContainsFunc(t.live, func(ino uint64) bool { return above[ino] || ino == file.Ino || !known })
	}
}

// noteRefusedWrite fails the tasks whose file a rollback has taken from under them, since their programs may ignore the error.
func (r *request) noteRefusedWrite(err error) {
	if client.Errno(err) != syscall.ESTALE {
		return
	}
	if r.origin.Fail(); r.origin.Unknown {
		r.failTasksWriting(r.node.ID)
	}
}

// lostPin reports whether an error says that a task's snapshot, or the whole mount's, is gone. No program must take that for a missing file.
func (r *request) lostPin(err error) bool {
	return r.node.ID.Snapshot != 0 && client.Errno(err) == syscall.ESTALE && (r.tasks.noteGone(r.node.ID.Snapshot) || r.top.Snapshot != 0)
}

// releaseTask ends the task that a directory's handle stands for, if any. A process that outlives it finds its views empty.
func (f *fileSystem) releaseTask(handle uint64) {
	t := f.tasks.take(handle)
	if t == nil {
		return
	}
	if f.tasks.covered.release(t); t.leader != nil {
		f.tasks.ancestry.remove(t)
		t.leader.Close()
	}
	f.kernel.Relieve()
	for _, release := range t.releases {
		release()
	}
	for _, at := range t.shown {
		f.kernel.EntryNotify(at.Dir.Number, at.Name)
	}
}
