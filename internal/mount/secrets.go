package mount

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/mount/device"
)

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

func (f *fileSystem) newSecrets(top string) *secrets {
	attr := client.Attr{Node: client.Root, Mode: syscall.S_IFDIR | syscall.S_IXUSR, UID: uint32(os.Geteuid()), GID: uint32(os.Getegid()), Links: 1}
	dir, name := f.table.Permanent(attr), ".realmfs-"+rand.Text()
	dir.claim = &control.Claim{}
	f.table.Tell(dir, kernelAttr(attr))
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
	return r.node == r.secrets.dir || r.node.Number == fuse.FUSE_ROOT_ID && name == r.secrets.name
}

func (r *request) answerSecret(name string, out *fuse.EntryOut) fuse.Status {
	if r.node != r.secrets.dir {
		r.enterSecret(secret{node: r.secrets.dir}, out)
		out.SetEntryTimeout(forever)
		return fuse.OK
	}
	entry, found := r.secrets.byName.LoadAndDelete(name)
	if !found {
		return fuse.EACCES // After ENOENT, the kernel would keep the name as an absent one.
	}
	s := entry.(secret)
	if asked := s.attr; asked != nil { // A newer size might be greater than the kernel's, and would need rule 1.
		now, err := r.client.Stat(r.ctx, s.node.ID, client.Recent)
		if s.attr = &now; err != nil || asked.Precedes(now) || s.node.length.isOvertaken(now) {
			s.attr = nil
		}
	}
	if !r.enterSecret(s, out) {
		return fuse.EACCES
	}
	if s.attr == nil {
		r.void(s.node)
	}
	return fuse.OK
}

// enterSecret fills in an answer, unless the kernel has forgotten the node meanwhile.
func (f *fileSystem) enterSecret(s secret, out *fuse.EntryOut) bool {
	if !f.table.Refer(s.node) {
		return false
	}
	*out = fuse.EntryOut{NodeId: s.node.Number, Attr: f.table.LastAttr(s.node)}
	if s.attr != nil {
		f.tell(s.node, *s.attr, &out.Attr)
	}
	return true
}
