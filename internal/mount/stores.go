package mount

import (
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
)

// The mount hears of a store to a mapping only when the kernel writes the page back. A change
// that is issued after the store must not get into the log before it (P2). So the change first
// has the kernel write back what its user has mapped. FUSE has no request for that which spares the
// pages, so the mount opens the file itself, by way of procfs. Only root may.
//
// Other users' mappings are left alone, or any user could hold up all the others. A truncation
// and a cached write() cannot wait, since the kernel holds up write-backs until they are answered.

// leasePoll is how often a change that waits for stores looks whether they wait for another client.
const leasePoll = 50 * time.Millisecond

// followsStores reports whether an operation always waits for them.
func followsStores(op uint32) bool {
	// These are from linux/fuse.h.
	const symlink, mknod, mkdir, unlink, rename, link, setXattr, removeXattr, create, fallocate, rename2 = 6, 8, 9, 10, 12, 13, 21, 24, 35, 43, 45
	switch op {
	case symlink, mknod, mkdir, unlink, opRmdir, rename, rename2, link, create, setXattr, removeXattr, fallocate:
		return true
	}
	return false
}

// mappings has the files that may have stores of which only the kernel knows.
type mappings struct {
	device uint64   // The mount's, or 0 if it cannot open mappings.
	own    sync.Map // Has a key for each of the mount's threads that is opening one.

	mu    sync.Mutex
	files map[*node]*mapping
}

// mapping is who may have a file mapped. mappings.mu guards that.
type mapping struct {
	users  map[uint32]uint32 // By process.
	thread uint32            // The last to fill a page.

	// Each of these has room for one. Both steps can block a thread, and Go ends a process that has 10,000.
	searching, saving chan struct{}
	link              string // The name in procfs that has last led to the file. It belongs to whoever is searching.
}

// deviceOf returns the device of a new mount, without asking it.
func deviceOf(dir string) uint64 {
	var stat unix.Statx_t
	if os.Geteuid() != 0 || unix.Statx(unix.AT_FDCWD, dir, unix.AT_STATX_DONT_SYNC, 0, &stat) != nil {
		return 0
	}
	return unix.Mkdev(stat.Dev_major, stat.Dev_minor)
}

// noteMapper follows a read of pages or a cached write, without which there are none to store to.
func (r *request) noteMapper() {
	all, thread := &r.mappings, r.caller.Pid
	if all.device == 0 || !isVisible(thread) || !r.node.isMappable() {
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	m := all.files[r.node]
	if m == nil {
		m = &mapping{users: map[uint32]uint32{}, searching: make(chan struct{}, 1), saving: make(chan struct{}, 1)}
		all.files[r.node] = m
	}
	if m.thread != thread {
		m.thread, m.users[processOf(thread)] = thread, r.caller.Uid
	}
}

// mappedBy returns the processes that may have each file mapped, if a user's or any for root.
func (f *fileSystem) mappedBy(user uint32) map[*node][]uint32 {
	all := &f.mappings
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.files) == 0 {
		return nil
	}
	maps.DeleteFunc(all.files, func(n *node, _ *mapping) bool { return !n.isMappable() })
	found := map[*node][]uint32{}
	for n, m := range all.files {
		users := maps.Clone(m.users)
		n.pages.mu.Lock()
		for _, how := range n.pages.handles { // These may use pages that another has read.
			if how.mappable {
				users[how.opener] = how.user
			}
		}
		n.pages.mu.Unlock()
		for process, owner := range users {
			if user == 0 || user == owner {
				found[n] = append(found[n], process)
			}
		}
	}
	return found
}

// awaitStores returns once the stores that came before the request are in the log, or its caller is dying.
func (r *request) awaitStores() error {
	for n, processes := range r.mappedBy(r.caller.Uid) {
		if r.awaitStoresTo(n, processes); r.ctx.Err() != nil {
			return unix.EINTR
		}
	}
	return nil
}

// awaitStoresTo gives up on a file whose lease another client does not hand over. The request
// may have a directory locked, and a paused client must not delay the snapshots of that (P5).
func (r *request) awaitStoresTo(n *node, processes []uint32) {
	all := &r.mappings
	all.mu.Lock()
	m := all.files[n]
	all.mu.Unlock()
	if m == nil || r.client.AwaitsOtherWriter(r.ctx, n.id) {
		return
	}
	done, abandoned := make(chan struct{}), make(chan struct{})
	defer close(abandoned)
	go func() {
		defer close(done)
		if path, found := all.find(m, inodeNumber(n.id), processes); found {
			inTurn(m.saving, abandoned, func() { all.writeBack(path) })
			unix.Close(path)
		}
	}()
	for {
		select {
		case <-done:
			return
		case <-r.ctx.Done():
			return
		case <-time.After(leasePoll):
			if r.client.AwaitsOtherWriter(r.ctx, n.id) {
				return
			}
		}
	}
}

// inTurn calls do once it has the place, unless it is abandoned first.
func inTurn(place, abandoned chan struct{}, do func()) {
	select {
	case place <- struct{}{}:
		do()
		<-place
	case <-abandoned:
	}
}

// awaitStoresBefore is awaitStores for a piece of a direct write, unless an earlier piece has done that.
func (r *request) awaitStoresBefore(in *fuse.WriteIn, piece client.Write) error {
	if in.WriteFlags&fuse.WRITE_LOCKOWNER == 0 || len(r.mappedBy(r.caller.Uid)) == 0 {
		return nil
	}
	if call, known := piece.Call.(*writeCall); known && call.bytes.Load() > uint64(in.Size) && call.Progress() == client.UnderWay {
		return nil
	}
	return r.awaitStores()
}

// find returns an O_PATH descriptor of a file, if one of some processes has it mapped. A process
// can keep its list of mappings locked, so it gives up after a while.
func (all *mappings) find(m *mapping, ino uint64, processes []uint32) (path int, found bool) {
	result, abandoned := make(chan int), make(chan struct{})
	defer close(abandoned)
	go inTurn(m.searching, abandoned, func() {
		var path int
		m.link, path = all.search(m.link, ino, processes)
		select {
		case result <- path:
		case <-abandoned:
			unix.Close(path)
		}
	})
	select {
	case path = <-result:
		return path, path >= 0
	case <-time.After(lookLimit):
		return 0, false
	}
}

// search tries the link that has worked before, and then all that name the file. It returns -1 if none does.
func (all *mappings) search(latest string, ino uint64, processes []uint32) (link string, path int) {
	if path = all.follow(latest, ino); path >= 0 {
		return latest, path
	}
	want := []string{fmt.Sprintf("%02x:%02x", unix.Major(all.device), unix.Minor(all.device)), fmt.Sprint(ino)}
	for _, process := range processes {
		list, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", process))
		for line := range strings.Lines(string(list)) {
			var from, to uint64
			if fields := strings.Fields(line); len(fields) > 4 && strings.HasSuffix(fields[1], "s") && slices.Equal(fields[3:5], want) {
				_, _ = fmt.Sscanf(fields[0], "%x-%x", &from, &to) // The list pads them with zeros, and the links do not.
				link = fmt.Sprintf("/proc/%d/map_files/%x-%x", process, from, to)
				if path = all.follow(link, ino); path >= 0 {
					return link, path
				}
			}
		}
	}
	return "", -1
}

// follow opens nothing yet, since the link may lead to any other file by now.
func (all *mappings) follow(link string, ino uint64) (path int) {
	path, err := unix.Open(link, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1
	}
	var stat unix.Statx_t
	if unix.Statx(path, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat) != nil ||
		stat.Ino != ino || unix.Mkdev(stat.Dev_major, stat.Dev_minor) != all.device {
		unix.Close(path)
		return -1
	}
	return path
}

// writeBack leaves it to the write-backs to report their errors.
func (all *mappings) writeBack(path int) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread := uint32(unix.Gettid())
	all.own.Store(thread, true)
	defer all.own.Delete(thread)
	if fd, err := unix.Open(fmt.Sprint("/proc/self/fd/", path), unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
		_ = unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		unix.Close(fd)
	}
}

// ownHandle is that of the mount's own opens, which stand for no file of the client.
const ownHandle = 0

// opensOwn answers an open if it is writeBack's.
func (all *mappings) opensOwn(in *fuse.OpenIn, out *fuse.OpenOut) bool {
	_, own := all.own.Load(in.Pid)
	if own {
		out.Fh, out.OpenFlags = ownHandle, fuse.FOPEN_KEEP_CACHE|fuse.FOPEN_DIRECT_IO|fuse.FOPEN_NOFLUSH
	}
	return own
}
