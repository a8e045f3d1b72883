package mount

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

func (r controlled) Unwatch() {
	r.tasks.mu.Lock()
	defer r.tasks.mu.Unlock()
	r.tasks.unwatched[r.handle] = r.node
}

func (r controlled) newTask(live []uint64) *task {
	var random [8]byte
	rand.Read(random[:])
	t := &task{Task: &client.Task{}, uid: r.caller.Uid, token: binary.BigEndian.Uint64(random[:]), losses: r.client.Losses(), live: live, sources: map[string]offer{}}
	t.plan.Store(&control.Plan{})
	return t
}

func (r controlled) BeginTask(live []uint64, options control.TaskOptions) (token uint64, gate string, _ error) {
	t := r.newTask(live)
	t.Take, t.stepSources, t.label = options.Take, options.Sources, wire.ShortLabel(options.Label)
	t.plan.Store(control.PlanOf(t.Take.Take, t.stepSources))
	if len(options.MountPoint) > 0 {
		t.top.Path = string(options.MountPoint)
	} else if isOfTake(r.origin) {
		t.top.Path = "/" // A take's task is strict throughout.
	}
	t.origin.Tasks = append([]*client.Task{t.Task}, r.origin.Tasks...)
	t.opened = newOpenedFiles(t.Take)
	t.leader, t.isLaunched = caller.Open(r.caller.Pid), r.ownWalker().isLaunching(r.request)
	if err := r.tasks.add(r.handle, t); err != nil {
		if t.leader != nil {
			t.leader.Close()
		}
		return 0, "", err
	}
	if t.leader != nil {
		r.tasks.ancestry.add(t)
	}
	var err error
	if !options.AnnouncesLater {
		_, err = r.noteTask(r.ctx, t, false)
	}
	return t.token, r.tasks.gateName(t.uid), err
}

func (r controlled) Pin(token, sequence uint64, covered []uint64) (pinned control.Pinned, _ error) {
	r.noteInnerTop(token)
	id, release, err := r.pinned(token, sequence, covered)
	if err != nil {
		return pinned, err
	}
	guards, err := r.guardsPassedByRoot(sequence)
	if err != nil {
		release()
		return pinned, err
	}
	_, pinned.Age = r.client.HeldPin(id.Snapshot)
	pinned.Source, err = r.offerPinned(token, id, guards, release)
	return pinned, err
}

// offerPinned makes a directory in a snapshot a source of a task. For the guards, see view_guards.go.
func (r controlled) offerPinned(token uint64, id client.Node, guards []acl.File, release func()) (name string, err error) {
	defer func() {
		if err != nil {
			release()
		}
	}()
	attr, err := r.client.Stat(r.ctx, id, client.Recent)
	if err != nil {
		return "", err
	}
	shared, gates := r.tasks.sharedName(id), r.gatesAbove()
	if name = shared; len(guards) > 0 {
		name = rand.Text()
	}
	return name, r.tasks.with(r.caller.Uid, token, func(t *task) error {
		if err := r.tasks.chargeLocked(t, 1+min(len(guards), 1)+(len(guards)+len(gates))/entryLevels); err != nil {
			return err
		}
		if r.tasks.hasMostPinsLocked(t.uid, id.Snapshot) {
			return syscall.EDQUOT
		}
		t.sources[shared], t.releases = offer{source{attr: attr}, gates}, append(t.releases, release)
		if len(guards) > 0 {
			top := newView(t, "")
			top.guards, t.sources[name] = guards, offer{source{attr, top}, gates}
		}
		return nil
	})
}

// gatesAbove returns the numbers of the request's directory and of those by which the kernel has reached it.
func (r controlled) gatesAbove() (numbers []uint64) {
	for n := r.node; n != nil && len(numbers) <= 2*realm.MaxDepth; n = r.table.Parent(n) {
		numbers = append(numbers, n.Number)
	}
	return numbers
}

// pinned returns the directory in a snapshot. For the present state it is enough that the caller has opened
// the directory. For a named snapshot the caller must be able to walk there by way of .snap.
func (r controlled) pinned(token, sequence uint64, covered []uint64) (id client.Node, release func(), err error) {
	switch {
	case sequence == 0 && r.node.ID.Snapshot != 0: // A pinned command runs 'realmfs pin' itself.
		return r.node.ID, func() {}, nil
	case sequence == 0:
		dir := r.node.ID
		if t, _ := r.tasks.find(r.caller.Uid, token); t != nil && t.isLaunched {
			dir.Tag = 0 // The launch has just looked the directory up, so its number is not that of a lost one.
		}
		id, position, release, err := r.client.PinAt(r.ctx, dir, covered...)
		_ = r.tasks.with(r.caller.Uid, token, func(t *task) error { // The offer meets the same error.
			t.reachBackTo(position)
			return nil
		})
		return id, release, err
	}
	if _, err = r.dir(fuse.X_OK); err == nil {
		_, err = r.snapshot(sequence)
	}
	if id = (client.Node{Snapshot: sequence, Ino: r.node.ID.Ino}); err == nil {
		r.client.ExpectTasks(id)
	}
	return id, func() {}, err
}

func (r controlled) NewView(token uint64, at, belowTop string, backing control.Backing) (name string, _ error) {
	r.noteInnerTop(token)
	name = rand.Text()
	var live client.Attr
	gates, way := r.gatesAbove(), r.wayAlong(belowTop)
	if backing.Live {
		var err error
		if live, _, err = r.client.StatPlace(r.launchContext(), r.node.ID, client.Recent); err != nil {
			return "", err
		}
	}
	err := r.tasks.with(r.caller.Uid, token, func(t *task) error {
		if err := r.tasks.chargeLocked(t, 1+len(at)/entryBytes+(len(way)+len(gates))/entryLevels); err != nil {
			return err
		}
		top := newView(t, at)
		pinned, found := t.sources[backing.Pinned]
		switch top.isBacked = backing.Live || found; {
		case backing.Live && found:
			t.inner.addWay(at, way, false)
			t.inner.addNamed(at)
		case backing.Live:
			if t.leader != nil {
				name += control.Coverable
			}
			top.way, t.sources[name] = t.markPinned(way), offer{source{live, top}, gates}
			t.inner.addTop(live.Node, at)
		case found:
			if pinned.view != nil {
				top.guards = pinned.view.guards
			}
			t.sources[name] = offer{source{pinned.attr, top}, pinned.gates}
		default:
			t.sources[name] = offer{source{top.attr, top}, gates}
		}
		r.tasks.covered.add(t)
		return nil
	})
	return name, err
}

func (r controlled) AddToView(token uint64, name string, entry control.ViewEntry) error {
	names := strings.Split(string(entry.Path), "/")
	if len(entry.Target) > realm.MaxTarget || slices.ContainsFunc(names, func(name string) bool { return realm.CheckName([]byte(name)) != 0 }) {
		return syscall.EINVAL
	}
	var above []acl.File // The parent comes first. The kernel has just walked there.
	for n := r.table.Parent(r.node); entry.Here && n != nil && len(above) < len(names); n = r.table.Parent(n) {
		above = append(above, r.toldAccess(n))
	}
	return r.tasks.with(r.caller.Uid, token, func(t *task) error {
		top := t.sources[name]
		if top.view == nil {
			return syscall.EINVAL
		} else if err := r.tasks.chargeLocked(t, top.view.entriesFor(names, entry.Target)); err != nil {
			return err
		}
		v := top.view
		for i, name := range names {
			if height := len(names) - 1 - i; height < len(above) {
				v.attr.Mode, v.attr.UID, v.attr.GID, v.attr.ACL = above[height].Mode, above[height].UID, above[height].GID, above[height].List
			}
			if i > 0 && !top.attr.Node.ReadOnly() {
				t.inner.addPath(v.path)
			}
			v = v.child(name)
		}
		if len(entry.Target) > 0 {
			v.attr.Mode, v.attr.Size, v.target = syscall.S_IFLNK|0o777, uint64(len(entry.Target)), entry.Target
		}
		if top.attr.Node == madeUp {
			t.sources[name] = offer{source{top.view.attr, top.view}, top.gates}
		}
		return nil
	})
}

// EndTask follows the end of the task's processes. A loss whose origin is unknown fails every task that was running.
func (r controlled) EndTask(token uint64) (verdict control.Verdict, _ error) {
	if err := cmp.Or(r.awaitMappedWrites(), r.noteEnd(token)); err != nil {
		return verdict, err
	}
	unconfirmed := r.client.Settle(r.ctx)
	losses := r.client.Losses()
	err := r.tasks.with(r.caller.Uid, token, func(t *task) error {
		for _, path := range t.refused {
			verdict.Refused = append(verdict.Refused, []byte(path))
		}
		if unconfirmed == nil { // Otherwise this verdict, or the death of its asker, also reports what is lost later.
			t.End()
		}
		switch failed := slices.ContainsFunc(t.origin.Tasks, (*client.Task).Failed); {
		case t.isUndone():
			verdict.Failure = "a rollback has covered one of the command's live directories while it ran"
		case failed && t.displaced != "":
			verdict.Failure = fmt.Sprintf("the live directory %q was moved, replaced or removed while the command used it", t.displaced)
		case failed:
			verdict.Failure = "the command has lost writes or locks, as by a fence of its mount or a rollback"
		case losses != t.losses:
			verdict.Failure = "the mount lost writes while the command ran, and they may have been the command's"
		case t.rolledBack:
			verdict.Failure = "a rollback discarded writes to a file that the command had inherited, or in one of its live directories"
		case unconfirmed != nil:
			verdict.Failure = "the command's writes cannot be confirmed: " + unconfirmed.Error()
		case t.bereft:
			verdict.Failure = "a pinned snapshot was deleted while the command ran, or has lost data, and reads of it failed"
		case t.foreignSource != "" && t.Take.Step == 0:
			verdict.Failure = fmt.Sprintf("the command has read %q, which is not of its take: move that from the outputs' directories to an input", t.foreignSource)
		case t.foreignSource != "":
			verdict.Failure = fmt.Sprintf("the command has read %q, which is not of its take: run the earlier step again", t.foreignSource)
		case t.missed != "":
			verdict.Failure = fmt.Sprintf("the task is strict, and was refused %q, which exists", t.missed)
		case t.closed != "":
			verdict.Failure = fmt.Sprintf("the task is strict, and its user may not read %q, or may not run it", t.closed)
		case t.fault != "":
			verdict.Failure = t.fault
		}
		verdict.Withheld = []byte(t.withheld)
		t.Spoil() // Its take does not answer for the processes that it has left behind.
		return nil
	})
	return verdict, err
}
