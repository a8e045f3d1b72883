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
)

// receiver is a process that has reserved a directory (R21). Its requests pass, and those of its children do not.
type receiver struct {
	Process     uint32
	Reservation client.Reservation

	// Only the hand-over of an earlier release has these.
	Entrance string
	Token    uint64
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
			return earlier.Process == r.Process && earlier.Reservation.Dir == r.Reservation.Dir
		})
		byHandle[handle] = r
	})
}

func (all *receivers) remove(handle uint64) {
	if _, found := all.load()[handle]; found {
		all.edit(func(byHandle map[uint64]receiver) { delete(byHandle, handle) })
	}
}

// heldBy returns the reservations of a thread, in order.
func (all *receivers) heldBy(thread uint32) (held []client.Reservation) {
	for _, r := range all.load() {
		if caller.InProcess(thread, r.Process) {
			held = append(held, r.Reservation)
		}
	}
	slices.SortFunc(held, func(a, b client.Reservation) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return held[:min(len(held), client.MaxReceiving)]
}

// Receive is for root and the directory's owner, who could keep others out with chmod too.
func (r controlled) Receive(name string, options client.SnapshotOptions) (snapshot client.Snapshot, _ error) {
	dir, err := r.dir(fuse.X_OK)
	if err != nil {
		return snapshot, err
	} else if !r.isRootOr(dir.UID) {
		return snapshot, syscall.EPERM
	}
	if err := r.offerMappedWrites(); err != nil {
		return snapshot, err
	}
	options.UID = r.caller.Uid
	if snapshot, err = r.client.CreateSnapshot(r.ctx, r.node.ID, name, options); !snapshot.Reserves {
		return snapshot, err
	}
	r.receivers.add(r.handle, receiver{Process: caller.Process(r.caller.Pid), Reservation: client.Reservation{Dir: snapshot.Dir, Sequence: snapshot.Sequence}})
	return snapshot, nil
}

func (r controlled) StopReceiving() { r.receivers.remove(r.handle) }
