package mount

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// receiver is a process that has reserved a directory (R21). Its requests pass, and those of its children do not.
//
// A hidden process is known by the nodes that it uses. It gets a view of the directory (views.go) under a secret name, its entrance.
// Every node below that is its own, also those of files, which are twins (twins.go).
type receiver struct {
	Process     uint32 // 0 if it is hidden.
	Reservation client.Reservation
	Entrance    string // From the directory.
	Token       uint64 // Of the task that has the view.
}

func (r receiver) owns(n *node) bool {
	t := n.task.Load()
	return t != nil && r.Entrance != "" && r.Token == t.token
}

// receivers has them by the open directories through which they asked, so none outlasts its process. The zero value is ready.
type receivers struct {
	mu       sync.Mutex                          // Is held to replace the map,
	byHandle atomic.Pointer[map[uint64]receiver] // which every request reads.
}

func (all *receivers) load() map[uint64]receiver {
	if current := all.byHandle.Load(); current != nil {
		return *current
	}
	return nil
}

func (all *receivers) edit(change func(map[uint64]receiver)) {
	all.mu.Lock()
	defer all.mu.Unlock()
	next := map[uint64]receiver{}
	maps.Copy(next, all.load())
	change(next)
	all.byHandle.Store(&next)
}

// add takes the place of the process's earlier reservation of the directory.
func (all *receivers) add(handle uint64, r receiver) {
	all.edit(func(byHandle map[uint64]receiver) {
		maps.DeleteFunc(byHandle, func(_ uint64, earlier receiver) bool {
			return r.Process != 0 && earlier.Process == r.Process && earlier.Reservation.Dir == r.Reservation.Dir
		})
		byHandle[handle] = r
	})
}

func (all *receivers) remove(handle uint64) {
	if _, found := all.load()[handle]; found {
		all.edit(func(byHandle map[uint64]receiver) { delete(byHandle, handle) })
	}
}

// own reports whether a node lies behind an entrance.
func (all *receivers) own(n *node) bool { return all.heldBy(0, n) != nil }

// heldBy returns the reservations of a thread that asks about a node, in order.
func (all *receivers) heldBy(thread uint32, n *node) (held []client.Reservation) {
	for _, r := range all.load() {
		if r.owns(n) || caller.InProcess(thread, r.Process) {
			held = append(held, r.Reservation)
		}
	}
	slices.SortFunc(held, func(a, b client.Reservation) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return held[:min(len(held), client.MaxReceiving)]
}

// Receive is for root and the directory's owner, who could keep others out with chmod too.
func (r controlled) Receive(name string, options client.SnapshotOptions) (snapshot client.Snapshot, entrance string, _ error) {
	dir, err := r.dir(fuse.X_OK)
	if err != nil {
		return snapshot, "", err
	} else if !r.isRootOr(dir.UID) {
		return snapshot, "", syscall.EPERM
	}
	if err := r.offerMappedWrites(); err != nil {
		return snapshot, "", err
	}
	options.UID = r.caller.Uid
	if snapshot, err = r.client.CreateSnapshot(r.ctx, r.node.ID, name, options); !snapshot.Reserves {
		return snapshot, "", err
	}
	who := r.receivers.load()[r.handle]
	who.Process, who.Reservation = caller.Process(r.caller.Pid), client.Reservation{Dir: snapshot.Dir, Sequence: snapshot.Sequence}
	if who.Process == 0 && who.Entrance == "" {
		if who.Token, who.Entrance, err = r.makeEntrance(); err != nil {
			return snapshot, "", err
		}
	}
	r.receivers.add(r.handle, who)
	return snapshot, who.Entrance, nil
}

// makeEntrance begins a task for which nobody will ask a verdict. So its changes keep the caller's own origin.
func (r controlled) makeEntrance() (token uint64, entrance string, _ error) {
	t := r.newTask(nil)
	t.End()
	t.origin = *r.origin
	if err := r.tasks.add(r.handle, t); err != nil {
		return 0, "", err
	}
	name, err := r.NewView(t.token, "", "", control.Backing{Live: true})
	return t.token, r.tasks.gateName(t.uid) + "/" + name, err
}

func (r controlled) StopReceiving() { r.receivers.remove(r.handle) }
