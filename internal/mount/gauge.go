package mount

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/mount/device"
)

// FUSE has no message that tells or lowers the kernel's size of a file. But the mount can be its
// own caller. It looks up a secret name, and answers with the file's node. Through the descriptor
// that this gives, statx shows the kernel's size. The answer to a further lookup lowers it.

// secrets are the names that the mount is looking up. Each is random and is answered once, since it
// leads past the permissions of directories. They lie in a made-up directory at the top, whose
// name the kernel may keep, so that they need no lock for which a change to the top may be waiting.
type secrets struct {
	dir    *node
	name   string   // The directory's.
	path   string   // The same, from the root of this process.
	byName sync.Map // Has a secret for each name.

	preparing sync.Mutex // So that one thread at most waits for the top.
}

// prepareLimit bounds a read's wait for the top's lock, whose holder may be waiting for that read.
const prepareLimit = 2 * time.Second

// secret is what a lookup is to be answered with.
type secret struct {
	node *node
	attr *client.Attr // Nil if the kernel is to take no attributes.
}

func (t *table) newSecrets(top string) *secrets {
	t.mu.Lock()
	defer t.mu.Unlock()
	attr := client.Attr{Node: client.Root, Mode: syscall.S_IFDIR | syscall.S_IXUSR, UID: uint32(os.Geteuid()), GID: uint32(os.Getegid()), Links: 1}
	dir, name := t.newNodeLocked(attr), ".realmfs-"+rand.Text()
	dir.claim, dir.attr, dir.lookups = &control.Claim{}, kernelAttr(attr), 1 // It is never forgotten.
	return &secrets{dir: dir, name: name, path: filepath.Join(top, name)}
}

// open returns a descriptor that is only a path, for which the kernel makes no other request.
func (s *secrets) open(answer secret) (fd int, err error) {
	name := rand.Text()
	path := filepath.Join(s.path, name)
	s.byName.Store(name, answer)
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		fd, err = device.OpenPath(path)
	}
	if _, unasked := s.byName.LoadAndDelete(name); unasked && err == nil {
		_ = unix.Close(fd) // Another file system lies over the mount, and has every name.
		err = unix.ENOENT
	}
	device.Apart(func() { _ = unix.Access(path, unix.F_OK) }) // It is refused, so the kernel forgets the name.
	return fd, err
}

// pathOf is open for a node that is to keep its attributes. It returns -1 if the mount cannot reach itself.
func (s *secrets) pathOf(n *node) (fd int) {
	fd, err := s.open(secret{node: n})
	if err != nil {
		return -1
	}
	return fd
}

// prepareSecrets has the kernel learn their directory now and keep it, since a change that needs it later may have the top locked.
func (f *fileSystem) prepareSecrets() {
	f.kernel.Relieve()
	within(prepareLimit, func() (struct{}, bool) {
		f.secrets.preparing.Lock()
		defer f.secrets.preparing.Unlock()
		f.kernel.Pin(f.secrets.name)
		return struct{}{}, true
	})
}

// isSecret reports whether a lookup is for answerSecret.
func (r *request) isSecret(name string) bool {
	return r.node == r.secrets.dir || r.node.number == fuse.FUSE_ROOT_ID && name == r.secrets.name
}

func (r *request) answerSecret(name string, out *fuse.EntryOut) fuse.Status {
	if r.node != r.secrets.dir {
		r.table.enterSecret(secret{node: r.secrets.dir}, out)
		out.SetEntryTimeout(forever)
		return fuse.OK
	}
	entry, found := r.secrets.byName.LoadAndDelete(name)
	if !found {
		return fuse.EACCES // After ENOENT, the kernel would keep the name as an absent one.
	}
	s := entry.(secret)
	if asked := s.attr; asked != nil { // A newer size might be greater than the kernel's, and would need rule 1.
		now, err := r.client.Stat(r.ctx, s.node.id, client.Recent)
		if s.attr = &now; err != nil || asked.Precedes(now) || s.node.length.isOvertaken(now) {
			s.attr = nil
		}
	}
	if !r.table.enterSecret(s, out) {
		return fuse.EACCES
	}
	if s.attr == nil {
		r.void(s.node)
	}
	return fuse.OK
}

// enterSecret fills in an answer, unless the kernel has forgotten the node meanwhile.
func (t *table) enterSecret(s secret, out *fuse.EntryOut) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s.node.lookups == 0 {
		return false
	}
	s.node.lookups++
	if *out = (fuse.EntryOut{NodeId: s.node.number, Attr: s.node.attr}); s.attr != nil {
		t.tellLocked(s.node, *s.attr, &out.Attr)
	}
	return true
}

// void makes the kernel discard the answers that are under way. Unlike forgetAttr, it waits for nothing.
func (f *fileSystem) void(n *node) {
	defer n.length.stir()()
	f.kernel.ForgetAttr(n.number)
}

// gauge reads and lowers the kernel's size of one node, for a read that has some of its pages locked.
type gauge struct {
	*fileSystem
	node   *node
	locked span
	fd     int
	// The latest try began at the size `from`, and closes `tried` when it is over.
	from  uint64
	tried chan struct{}
}

func (r *request) newGauge(locked span) (*gauge, error) {
	r.kernel.Relieve()
	g := &gauge{fileSystem: r.fileSystem, node: r.node, locked: locked}
	opened, abandoned := make(chan error), make(chan struct{})
	defer close(abandoned)
	go func() { // The first lookup at the top can wait for somebody who waits for the locked pages.
		var err error
		g.fd, err = g.secrets.open(secret{node: g.node})
		select {
		case opened <- err:
		case <-abandoned:
			if err == nil {
				_ = unix.Close(g.fd) // It is only a path.
			}
		}
	}()
	select {
	case err := <-opened:
		if err != nil {
			return nil, fmt.Errorf("the mount cannot reach itself: %w", err)
		}
		g.node.length.countGauges(1)
		return g, nil
	case <-time.After(shortReadLimit):
		return nil, errors.New("the mount's own lookup takes too long")
	}
}

func (g *gauge) close() {
	_ = unix.Close(g.fd) // It is only a path.
	g.node.length.countGauges(-1)
}

// lowerTo begins to lower the kernel's size if that is too great, and otherwise measures it.
func (g *gauge) lowerTo(attr client.Attr) {
	size, err := g.size()
	switch {
	case err != nil:
	case size <= max(attr.Size, g.locked.start):
		g.measure()
	case size != g.from || g.hasTried():
		g.node.length.suspect(size)
		g.node.length.lowerings.Add(1)
		g.from, g.tried = size, make(chan struct{})
		go g.lower(attr, g.tried) // Once it has taken the size, the kernel waits for the locked pages.
	}
}

func (g *gauge) hasTried() bool {
	select {
	case <-g.tried:
		return true
	default:
		return false
	}
}

func (g *gauge) size() (uint64, error) {
	var stat unix.Statx_t
	err := unix.Statx(g.fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &stat)
	return stat.Size, err
}

// measure gives length a limit that rests on no answer's being taken.
func (g *gauge) measure() {
	l := &g.node.length
	m := l.beginMeasuring()
	g.void(g.node)
	size, err := g.size()
	l.endMeasuring(m, size, err == nil)
}

func (g *gauge) lower(attr client.Attr, tried chan<- struct{}) {
	defer close(tried)
	// The kernel will clear the rest of the last page, and a pipe may refer to an old one.
	if last := (span{attr.Size, attr.Size}).wholePages(); !last.isEmpty() && (last.end <= g.locked.start || last.start >= g.locked.end) {
		over := g.node.length.stir()
		g.kernel.ForgetPages(g.node.number, int64(last.start), int64(pageSize))
		over()
	}
	over := g.node.length.beginOwnCut(attr.Size)
	if over == nil {
		return
	}
	defer over()
	if fd, err := g.secrets.open(secret{g.node, &attr}); err == nil {
		_ = unix.Close(fd) // It is only a path.
	}
}

func (l *length) countGauges(more int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.gauges += more
}

// suspect notes a size that the kernel has been seen to have.
func (l *length) suspect(size uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.most = max(l.most, size)
}

// measurement has the greatest size that the kernel may take after it has been measured.
type measurement struct{ offered uint64 }

// imminentLocked returns the greatest size that the kernel may be about to take, whatever crosses.
func (l *length) imminentLocked() uint64 {
	if time.Since(l.forcedAt) > wakeLimit {
		return l.overshoot.end
	}
	return max(l.overshoot.end, l.forced)
}

func (l *length) mayRiseOver(size uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.imminentLocked() > size
}

func (l *length) beginMeasuring() *measurement {
	l.mu.Lock()
	defer l.mu.Unlock()
	m := &measurement{offered: l.imminentLocked()}
	l.measurements = append(l.measurements, m)
	return m
}

func (l *length) endMeasuring(m *measurement, size uint64, known bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.measurements = slices.DeleteFunc(l.measurements, func(other *measurement) bool { return other == m })
	if known {
		l.limit = min(l.limit, max(size, m.offered))
		l.most = min(l.most, l.limit)
	}
}
