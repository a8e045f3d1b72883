package mount

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/mount/device"
)

// The mount hears of a store to a mapping only when the kernel writes the page back. A change
// that is issued after the store must not get into the log before it (P2). So the change first
// has the kernel write back what its user has mapped. FUSE has no request for that which spares the
// pages, so the mount opens the file itself: by way of procfs if it is root's and sees who has the file
// mapped, and otherwise by a secret name (self.go).
//
// Other users' mappings are left alone, or any user could hold up all the others. A truncation or a
// cached write() of a file that may itself be mapped cannot wait, since it holds up that file's write-backs.

// leasePoll is how often a change that waits for stores looks whether they wait for another client.
const leasePoll = 50 * time.Millisecond

// searchLead is how long procfs is tried alone. It needs nothing of the mount, but any process can keep it waiting.
const searchLead = 2 * time.Millisecond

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
	device   uint64   // The mount's, or 0 if it cannot open mappings in procfs.
	opening  sync.Map // Has an *ownOpen for each of the mount's threads that is opening one.
	releases sync.Map // Has a channel for each handle that such a thread has been given.
	opens    atomic.Uint64

	mu    sync.Mutex
	files map[*node]*mapping
}

// mapping is who may have a file mapped. mappings.mu guards that.
type mapping struct {
	mappers map[mapper]bool
	latest  fuse.Caller // The last to fill a page.

	// Each of these has room for one. Every step can block a thread, and Go ends a process that has 10,000.
	searching, asking, saving chan struct{}
	link                      string // The name in procfs that has last led to the file. It belongs to whoever is searching.
}

// mapper has the process 0 if that is hidden.
type mapper struct{ process, user uint32 }

// deviceOf returns the device of a new mount, without asking it.
func deviceOf(dir string) uint64 {
	var stat unix.Statx_t
	if os.Geteuid() != 0 || !caller.IsVisible(uint32(os.Getpid())) || unix.Statx(unix.AT_FDCWD, dir, unix.AT_STATX_DONT_SYNC, 0, &stat) != nil {
		return 0
	}
	return unix.Mkdev(stat.Dev_major, stat.Dev_minor)
}

// noteMapper follows a read of pages or a cached write, without which there are none to store to.
// It must not wait once a piece of the write is in the log, since that would pass for the write's end.
func (r *request) noteMapper(mayWait bool) {
	if !r.node.mapped.IsMappable() {
		return
	}
	if isNew := r.mappings.of(r.node) == nil; isNew && mayWait {
		r.self.prepare() // First, or the holder of the top's lock could be waiting for this file.
	} else if isNew {
		go r.self.prepare()
	}
	r.mappings.note(r.node, r.caller.Caller)
}

func (all *mappings) note(n *node, by fuse.Caller) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if !n.mapped.IsMappable() {
		return
	}
	m := all.files[n]
	isNew := m == nil
	if isNew {
		m = &mapping{mappers: map[mapper]bool{}, searching: make(chan struct{}, 1), asking: make(chan struct{}, 1), saving: make(chan struct{}, 1)}
		all.files[n] = m
	}
	if isNew || m.latest != by {
		m.latest, m.mappers[mapper{caller.Process(by.Pid), by.Uid}] = by, true
	}
}

// noteRelease comes before the release can end the pin, so that the file's next mapping gets one again.
func (all *mappings) noteRelease(n *node) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if !n.mapped.IsMappable() {
		delete(all.files, n)
	}
}

// of returns nil for a file that cannot have stores.
func (all *mappings) of(n *node) *mapping {
	all.mu.Lock()
	defer all.mu.Unlock()
	if m := all.files[n]; m != nil && n.mapped.IsMappable() {
		return m
	}
	return nil
}

// mappedBy returns the processes that may have each file mapped, if a user's or any for root.
func (f *fileSystem) mappedBy(user uint32) map[*node][]uint32 {
	all := &f.mappings
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.files) == 0 {
		return nil
	}
	found := map[*node][]uint32{}
	for n, m := range all.files {
		mappers := maps.Clone(m.mappers)
		n.pages.mu.Lock()
		for _, how := range n.pages.handles { // These may use pages that another has read.
			if how.mappable {
				mappers[mapper{how.opener, how.user}] = true
			}
		}
		n.pages.mu.Unlock()
		for one := range mappers {
			if user == 0 || user == one.user {
				found[n] = append(found[n], one.process)
			}
		}
	}
	return found
}

// awaitStores returns once the stores that came before the request are in the log, or its caller is dying.
func (r *request) awaitStores() error {
	var unreachable atomic.Bool // A secret name has taken too long, and so would the next file's.
	for n, processes := range r.mappedBy(r.caller.Uid) {
		if r.awaitStoresTo(n, processes, &unreachable); r.ctx.Err() != nil {
			return unix.EINTR
		}
	}
	return nil
}

// awaitStoresTo gives up on a file whose lease another client does not hand over. The request
// may have a directory locked, and a paused client must not delay the snapshots of that (P5).
// A request that holds up its own file's stores waits only while nobody can be waiting for those.
func (r *request) awaitStoresTo(n *node, processes []uint32, unreachable *atomic.Bool) {
	f, all := r.fileSystem, &r.mappings
	m := all.of(n)
	givesUp := func() bool {
		return all.of(n) == nil || r.holdsUpStores && all.of(r.node) != nil || r.client.AwaitsOtherWriter(r.ctx, n.ID)
	}
	if m == nil || givesUp() {
		return
	}
	done, abandoned := make(chan struct{}), make(chan struct{})
	defer close(abandoned)
	go func() {
		defer close(done)
		if path, found := f.find(n, m, processes, unreachable); found {
			inTurn(m.saving, abandoned, func() { f.writeBackAll(n, path) })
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
			if givesUp() {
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

// awaitStoresBefore is awaitStores for a piece of a write. Any piece may be the first of its call.
func (r *request) awaitStoresBefore(in *fuse.WriteIn) error {
	r.holdsUpStores = in.WriteFlags&fuse.WRITE_LOCKOWNER == 0
	return r.awaitStores()
}

// find returns an O_PATH descriptor of a file that some processes may have mapped. A process can keep
// its list of mappings locked, and a secret name can wait for the top's lock, so it gives up after a while.
func (f *fileSystem) find(n *node, m *mapping, processes []uint32, unreachable *atomic.Bool) (path int, found bool) {
	result, abandoned := make(chan int), make(chan struct{})
	defer close(abandoned)
	try := func(place chan struct{}, open func() int) {
		go inTurn(place, abandoned, func() {
			path := open()
			select {
			case result <- path:
			case <-abandoned:
				unix.Close(path)
			}
		})
	}
	try(m.searching, func() (path int) {
		if len(f.table.OpenNodes(n.ID)) > 1 {
			m.link = "" // Another node may be mapped there by now, and would look the same.
		}
		m.link, path = f.mappings.search(m.link, inodeNumber(n.ID), processes)
		return path
	})
	ways, ask := 2, sync.OnceFunc(func() { try(m.asking, func() int { fd, _ := f.self.open(n); return fd }) })
	if unreachable.Load() {
		ways, ask = 1, func() {}
	}
	lead, limit := time.After(searchLead), time.After(lookLimit)
	for failed := 0; failed < ways; ask() {
		select {
		case path = <-result:
			if path >= 0 {
				return path, true
			}
			failed++
		case <-lead:
		case <-limit:
			unreachable.Store(true)
			return 0, false
		}
	}
	return 0, false
}

// search tries the link that has worked before, and then all that name the file. It returns -1 if none does.
func (all *mappings) search(latest string, ino uint64, processes []uint32) (link string, path int) {
	if all.device == 0 {
		return "", -1
	}
	if path = all.follow(latest, ino); path >= 0 {
		return latest, path
	}
	want := []string{fmt.Sprintf("%02x:%02x", unix.Major(all.device), unix.Minor(all.device)), fmt.Sprint(ino)}
	for _, process := range processes {
		list, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", process))
		for line := range strings.Lines(string(list)) {
			var from, to uint64
			if fields := strings.Fields(line); len(fields) > 4 && isSharedAndWritable(fields[1]) && slices.Equal(fields[3:5], want) {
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

// isSharedAndWritable rules out a mapping of another node of the same file, which has other pages.
func isSharedAndWritable(permissions string) bool {
	return strings.Contains(permissions, "w") && strings.HasSuffix(permissions, "s")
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

// writeBackAll returns once a file's stores are in the log. Where the kernel does not wait for
// that, the release shows that all the write-backs have come, since it queues behind them.
func (f *fileSystem) writeBackAll(n *node, path int) {
	own := &ownOpen{released: make(chan struct{})}
	var opened bool
	device.Apart(func() { opened = f.mappings.writeBack(path, own) })
	if !opened || !own.seen.Load() || !f.kernel.CopiesWriteBacks() {
		return
	}
	select {
	case <-own.released:
		f.kernel.AwaitWriteBacks(n.Number)
	case <-f.ctx.Done():
	}
}

// writeBack needs a thread to itself. It leaves it to the write-backs to report their errors.
func (all *mappings) writeBack(path int, own *ownOpen) (opened bool) {
	thread := uint32(unix.Gettid())
	all.opening.Store(thread, own)
	defer all.opening.Delete(thread)
	fd, err := unix.Open(fmt.Sprint("/proc/self/fd/", path), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		_ = unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		unix.Close(fd)
	}
	return err == nil
}

// ownOpen is one of writeBack's opens, which stand for no file of the client.
type ownOpen struct {
	seen     atomic.Bool // It is not, if the kernel numbers callers in another pid namespace.
	released chan struct{}
}

// ownHandles is where the handles of those begin.
const ownHandles = 1 << 63

func isOwn(handle uint64) bool { return handle >= ownHandles }

// opensOwn answers an open if it is writeBack's.
func (all *mappings) opensOwn(in *fuse.OpenIn, out *fuse.OpenOut) bool {
	own, found := all.opening.Load(in.Pid)
	if !found {
		return false
	}
	out.Fh, out.OpenFlags = ownHandles+all.opens.Add(1), fuse.FOPEN_KEEP_CACHE|fuse.FOPEN_DIRECT_IO|fuse.FOPEN_NOFLUSH
	all.releases.Store(out.Fh, own.(*ownOpen).released)
	own.(*ownOpen).seen.Store(true)
	return true
}

// noteOwnRelease follows writeBack's close.
func (all *mappings) noteOwnRelease(handle uint64) {
	if released, found := all.releases.LoadAndDelete(handle); found {
		close(released.(chan struct{}))
	}
}
