package pagecache

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

const reader, writer = 1, 2 // Handles.

var firstPage = spans.Of(0, spans.PageSize)

// toyKernel is an inode whose file fits into one page. Its locks are channels, so that a test's clock runs while they are held.
type toyKernel struct {
	*File
	t                   *testing.T
	pageLock, inodeLock chan struct{}
	clearing            chan struct{} // A lock that a cut needs between taking its size and clearing the page.
	rising              chan struct{} // A lock that a rise needs, as it does the inode's beside a cached append.
	lease               chan struct{}

	mu          sync.Mutex
	fileSize    uint64
	kernelSize  uint64
	cached      bool
	validBytes  uint64 // Of the cached page. The rest is zeros.
	crossings   int    // How many cuts are still to be discarded.
	unreachable bool
	calls       []string
}

func newToy(t *testing.T, size uint64) *toyKernel {
	k := &toyKernel{t: t, fileSize: size, kernelSize: size}
	k.pageLock, k.inodeLock, k.clearing = make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)
	k.rising, k.lease = make(chan struct{}, 1), make(chan struct{}, 1)
	k.File = New(t.Context(), k, size)
	k.Open(reader, Access{Reads: true})
	k.Open(writer, Access{Direct: true})
	k.Mirror.Renew(client.Attr{})
	return k
}

func hold(lock chan struct{}) (release func()) {
	lock <- struct{}{}
	return func() { <-lock }
}

// step changes the toy, and checks that no reader could now find false zeros.
func (k *toyKernel) step(call string, change func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	change()
	if call != "" {
		k.calls = append(k.calls, call)
	}
	if k.cached && k.validBytes < k.kernelSize {
		k.t.Errorf("after %v the kernel has %d bytes, and a size of %d", k.calls, k.validBytes, k.kernelSize)
	}
}

func (k *toyKernel) Stat(context.Context) (attr client.Attr, _ error) {
	k.step("", func() { attr.Size = k.fileSize })
	return attr, nil
}

func (k *toyKernel) DiscardAnswers()             {}
func (k *toyKernel) DroppingAll(drop func())     { drop() }
func (k *toyKernel) KeepLease() (release func()) { return hold(k.lease) }
func (k *toyKernel) Close()                      {}

func (k *toyKernel) DropPages(s spans.Span) {
	if s.Start < spans.PageSize {
		defer hold(k.pageLock)()
		k.step("drop", func() { k.cached = false })
	}
}

func (k *toyKernel) Shows(uint64) (shows bool) {
	k.step("", func() { shows = k.cached })
	if !shows {
		hold(k.pageLock)()
	}
	return shows
}

func (k *toyKernel) Lengthen(size uint64) {
	k.AwaitLock(func(func()) { hold(k.rising)() })
	var isTaken atomic.Bool
	k.AwaitRise(size, func() {
		k.step("lengthen", func() { k.kernelSize = max(k.kernelSize, size) })
		isTaken.Store(true)
		hold(k.pageLock)()
	}, isTaken.Load)
}

func (k *toyKernel) Shorten(size uint64, stillWanted func() bool) {
	taken := stillWanted()
	k.step("shorten", func() {
		k.crossings--
		taken = taken && k.crossings < 0
		if taken {
			k.kernelSize = size
		}
	})
	if taken {
		hold(k.clearing)()
		defer hold(k.pageLock)()
		k.step("clear", func() { k.validBytes = min(k.validBytes, size) })
	}
}

func (k *toyKernel) OpenGauge() (Gauge, error) {
	k.step("gauge", func() {})
	if k.unreachable {
		return nil, syscall.ENOENT
	}
	return k, nil
}

func (k *toyKernel) Size() (size uint64, _ error) {
	k.step("", func() { size = k.kernelSize })
	return size, nil
}

func (k *toyKernel) WhileLocked(do func()) {
	defer hold(k.inodeLock)()
	do()
}

// resize is another mount's change.
func (k *toyKernel) resize(size uint64) {
	k.step("", func() { k.fileSize = size })
	k.Mirror.Outdate()
}

// follow is an open or a lock.
func (k *toyKernel) follow() {
	attr, _ := k.Stat(k.ctx)
	if err := k.Follow(k.ctx, attr, Need{Pages: true}); err != nil {
		k.t.Error(err)
	}
}

// fault reads the page afresh.
func (k *toyKernel) fault() error {
	defer hold(k.pageLock)()
	k.step("", func() { k.cached = false })
	n, err := k.Fill(k.ctx, firstPage, func() (int, error) {
		attr, err := k.Stat(k.ctx)
		return int(attr.Size), err
	})
	k.step("", func() { k.cached, k.validBytes = err == nil, uint64(n) })
	return err
}

func (k *toyKernel) mustFault() {
	k.t.Helper()
	if err := k.fault(); err != nil {
		k.t.Error(err)
	}
}

// answerAppend goes as far as the answer to an append of one byte. The result is what its thread does when it wakes.
func (k *toyKernel) answerAppend() (wake func()) {
	unlock, change := hold(k.inodeLock), Change{Handle: writer}
	k.step("", func() {
		k.fileSize++
		change.End, change.Written = k.kernelSize+1, spans.Of(k.fileSize-1, k.fileSize)
	})
	k.Changed(k.ctx, change)
	return func() {
		k.step("", func() { k.kernelSize = max(k.kernelSize, change.End) })
		unlock()
	}
}

func (k *toyKernel) discards(size uint64) bool { return k.Tell(client.Attr{Size: size}, &fuse.Attr{}) }

func (k *toyKernel) wantSize(want uint64) {
	k.t.Helper()
	if size, _ := k.Size(); size != want {
		k.t.Errorf("the kernel's size is %d, and not %d", size, want)
	}
}

func (k *toyKernel) wantCalls(want ...string) {
	k.t.Helper()
	k.mu.Lock()
	defer k.mu.Unlock()
	if !slices.Equal(k.calls, want) {
		k.t.Errorf("the kernel got %v, and not %v", k.calls, want)
	}
}
