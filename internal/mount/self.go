package mount

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/mount/device"
	"github.com/realmfs/realmfs/internal/wire"
)

const (
	// idlePoll is how often a mount that has been unmounted checks whether its last file has been released.
	idlePoll = 10 * time.Millisecond
)

// self gives the mount descriptors of its own nodes, for what only a system call can make the kernel do.
//
// The mount looks up a secret name, and answers that lookup with the node. Each name is random and is answered once,
// since it leads past the permissions of directories. The names lie in a made-up directory at the top. That is
// opened at the start in a private copy of the mount, so a lookup needs no server and no other directory's lock, and
// works when the mount has been covered, moved or detached. Without a copy, lookups go by way of the mount point.
//
// The copy also keeps the connection after an unmount. The kernel sends a file's release after close(2) has returned,
// and would discard it if the unmount came first. The file would then count as unfinished.
type self struct {
	kernel     *device.Device
	mountPoint string
	inUse      func() bool // Whether any file or directory is open.

	dir     *node
	name    string   // Of dir.
	secrets sync.Map // Has a secret for each name that is being looked up.

	keptWays atomic.Int32 // See keptWay.

	top, pinned heldPath        // The copy's top, and dir.
	copyWanted  context.Context // It ends when the copy is given up, and is nil if there was none.
	pinner      atomic.Uint32   // The thread that is opening dir, or 0.
	pinning     sync.Mutex      // So that one thread at most waits for the top's lock.
}

// secret is what a lookup is to be answered with.
type secret struct {
	node *node
	// amend is given the latest answer's attributes. Unless it is set and reports true, the kernel is to take none.
	amend func(*fuse.Attr) bool
}

func (f *fileSystem) newSelf() *self {
	attr := client.Attr{Node: client.Root, Mode: syscall.S_IFDIR | syscall.S_IXUSR, UID: uint32(os.Geteuid()), GID: uint32(os.Getegid()), Links: 1}
	dir := f.table.Permanent(attr)
	dir.claim = &control.Claim{}
	f.table.Tell(dir, kernelAttr(attr))
	inUse := func() bool { return f.files.count()+f.dirs.count() > 0 }
	return &self{mountPoint: f.dir, inUse: inUse, dir: dir, name: ".realmfs-" + rand.Text()}
}

// keepCopy makes the private copy. It lets go when ctx ends, or when the mount has been unmounted and nothing is open.
func (s *self) keepCopy(ctx context.Context, owner *sync.WaitGroup, log *slog.Logger) {
	top, err := s.kernel.PrivateCopy()
	if err != nil {
		log.Warn("this mount has no private copy, so a file that is closed just before its unmount may count as unfinished", "cause", err)
		go s.pin() // The kernel then keeps the name, so a later pin needs no lock of the top, which a create there holds.
		return
	}
	s.keep(ctx, owner, top)
}

// keep is keepCopy for a copy that has been made already.
func (s *self) keep(ctx context.Context, owner *sync.WaitGroup, top int) {
	s.top.set(top)
	var giveUp context.CancelFunc
	s.copyWanted, giveUp = context.WithCancel(ctx)
	go s.pin() // It ends with the connection at the latest.
	owner.Go(func() {
		s.kernel.AwaitUnmount(ctx)
		s.closeOnceIdle(ctx, &s.top)
		giveUp()
		s.closeOnceIdle(ctx, &s.pinned)
	})
}

func (s *self) awaitIdle(ctx context.Context) {
	for s.inUse() && wire.Sleep(ctx, idlePoll) == nil {
	}
}

// closeOnceIdle waits until nothing is open, or ctx ends.
func (s *self) closeOnceIdle(ctx context.Context, h *heldPath) {
	for !h.closeUnless(s.inUse) {
		if wire.Sleep(ctx, idlePoll) != nil {
			h.close()
		}
	}
}

// pin opens the directory of secret names. Without a copy that makes the mount busy, so it lasts only while the mount is in use.
func (s *self) pin() {
	s.pinning.Lock()
	defer s.pinning.Unlock()
	if s.pinned.isOpen() {
		return
	}
	top, done := s.top.pathOr(s.mountPoint)
	defer done()
	fd, err := device.OpenApart(func() (int, error) {
		s.pinner.Store(uint32(unix.Gettid()))
		defer s.pinner.Store(0)
		return openPath(top + "/" + s.name)
	})
	if err != nil {
		return
	}
	s.pinned.set(fd)
	if !s.top.isOpen() {
		go s.closeOnceIdle(context.Background(), &s.pinned)
	}
}

// pinSoon reports whether that directory is open, or can be opened without a long wait for the top's lock.
func (s *self) pinSoon() bool {
	if s.pinned.isOpen() {
		return true
	}
	s.kernel.Relieve()
	_, pinned := within(lookLimit, func() (struct{}, bool) { s.pin(); return struct{}{}, s.pinned.isOpen() })
	return pinned
}

// staysReachable reports whether a lookup will have a way to start from for as long as the files that are open now stay so.
func (s *self) staysReachable() bool { return s.top.isOpen() || s.pinSoon() }

// isReachable reports whether a lookup has a way to start from. It sends no request.
func (s *self) isReachable() bool {
	if s.top.isOpen() || s.pinned.isOpen() {
		return true
	}
	s.kernel.Relieve()
	fd, err := device.OpenApart(func() (int, error) { return openPath(s.mountPoint) })
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	return s.kernel.Contains(fd)
}

// contextOf returns what ends a request's waits. The request of pin may wait for
// the servers, and must not keep the connection for that once the mount has been unmounted.
func (f *fileSystem) contextOf(in *fuse.InHeader) context.Context {
	if in.Pid != 0 && in.Pid == f.self.pinner.Load() && f.self.copyWanted != nil {
		return f.self.copyWanted
	}
	return f.ctx
}

// open returns an O_PATH descriptor of a node. The kernel's attributes of the node stay as they are.
func (s *self) open(n *node) (fd int, err error) { return s.lookUp(secret{node: n}) }

// call gives a path of a node to a function, which may make system calls that wait for this mount. See device.Apart.
func (s *self) call(n *node, do func(path string) error) error { return callBy(s.open, n, do) }

// callBy is call with another way to a descriptor.
func callBy(open func(*node) (int, error), n *node, do func(path string) error) error {
	n.ownCalls.Add(1)
	defer n.ownCalls.Add(-1)
	fd, err := open(n)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	device.Apart(func() { err = do(device.PathOf(fd)) })
	return err
}

// callAtTop is call for the top directory.
func (s *self) callAtTop(do func(path string)) {
	top, done := s.top.pathOr(s.mountPoint)
	defer done()
	device.Apart(func() { do(top) })
}

func (s *self) lookUp(answer secret) (fd int, err error) {
	s.kernel.Relieve()
	top, closeTop := s.top.pathOr(s.mountPoint)
	defer closeTop()
	dir, closeDir := s.pinned.pathOr(top + "/" + s.name)
	defer closeDir()
	name := rand.Text()
	s.secrets.Store(name, answer)
	fd, err = device.OpenApart(func() (int, error) {
		defer func() { _ = unix.Access(dir+"/"+name, unix.F_OK) }() // It is refused, so the kernel forgets the name.
		return openPath(dir + "/" + name)
	})
	if _, unasked := s.secrets.LoadAndDelete(name); unasked && err == nil {
		err = errors.Join(unix.EXDEV, unix.Close(fd)) // Another file system covers the mount, and has every name.
	}
	if err != nil {
		return -1, fmt.Errorf("the mount cannot reach itself: %w", err)
	}
	return fd, nil
}

// openPath returns a descriptor that is only a path, for which the kernel sends no open and no release.
func openPath(path string) (fd int, err error) {
	return unix.Open(path, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
}

// heldPath is an O_PATH descriptor that can be closed while it is in use. The zero value is closed.
type heldPath struct {
	mu   sync.Mutex
	fd   int
	open bool
}

func (h *heldPath) set(fd int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.fd, h.open = fd, true
}

func (h *heldPath) isOpen() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.open
}

func (h *heldPath) close() { h.closeUnless(func() bool { return false }) }

// closeUnless reports whether the descriptor is closed. Nobody finds it open between the question and that.
func (h *heldPath) closeUnless(isNeeded func() bool) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.open && !isNeeded() {
		h.open, _ = false, unix.Close(h.fd) // It is only a path.
	}
	return !h.open
}

// duplicate returns a descriptor that the caller must close.
func (h *heldPath) duplicate() (fd int, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.open {
		return -1, unix.EBADF
	}
	return unix.FcntlInt(uintptr(h.fd), unix.F_DUPFD_CLOEXEC, 0)
}

// pathOr returns a path that is valid until done is called. If the descriptor is closed, that is the given one.
func (h *heldPath) pathOr(other string) (path string, done func()) {
	if fd, err := h.duplicate(); err == nil {
		return device.PathOf(fd), func() { _ = unix.Close(fd) }
	}
	return other, func() {}
}

// isSecret reports whether a lookup is for answerSecret.
func (r *request) isSecret(name string) bool {
	return r.node == r.self.dir || r.node.Number == fuse.FUSE_ROOT_ID && name == r.self.name
}

func (r *request) answerSecret(name string, out *fuse.EntryOut) fuse.Status {
	if r.node != r.self.dir {
		r.enterSecret(r.self.dir, out)
		out.SetEntryTimeout(forever)
		out.SetAttrTimeout(forever)
		return fuse.OK
	}
	entry, found := r.self.secrets.LoadAndDelete(name)
	if !found {
		return fuse.EACCES // After ENOENT, the kernel would keep the name as an absent one.
	}
	s := entry.(secret)
	if !r.enterSecret(s.node, out) {
		return fuse.EACCES
	}
	if s.amend == nil || !s.amend(&out.Attr) {
		r.forgetAttr(s.node)
	}
	return fuse.OK
}

// enterSecret fills in an answer, unless the kernel has forgotten the node meanwhile.
func (f *fileSystem) enterSecret(n *node, out *fuse.EntryOut) bool {
	*out = fuse.EntryOut{NodeId: n.Number, Attr: f.table.LastAttr(n)}
	return f.table.Refer(n)
}
