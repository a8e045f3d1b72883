package device

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// A hand-over needs a moment at which no request is under way. It is not enough to stop reading, since a request may wait for
// later ones: for write-backs, or for the mount's own calls. So the device reads on, and holds back all that nobody waits for.

// Restart is the status of a request that has given way to a hold, and has had no effect. It is held like a new one.
const Restart = fuse.Status(syscall.ERESTART)

// holds is a device's record of the requests that have been read and not answered. The zero value is ready.
type holds struct {
	reading  sync.Mutex   // It is held from the read of a request until underWay counts that.
	underWay atomic.Int64 // The requests that are not held.
	on       atomic.Bool  // It changes under mu.

	mu     sync.Mutex
	passes Filter
	held   []heldRequest
	begun  chan struct{} // See HoldBegun.
}

type heldRequest struct {
	bytes []byte
	since time.Time
}

// Filter reports whether a request must be answered during a hold. It must not wait.
type Filter func(request Request, heldFor time.Duration) bool

// Request is what a Filter knows of one.
type Request struct {
	Node   uint64 // 0 if it has none.
	Thread uint32
	IsRead bool
}

// Hold holds back requests from now on, except write-backs and those that pass a filter.
func (d *Device) Hold(passes Filter) {
	h := &d.holds
	h.mu.Lock()
	defer h.mu.Unlock()
	h.passes = passes
	h.on.Store(true)
	close(h.begunLocked())
}

// HoldBegun returns a channel that is closed during a hold. A request that can wait for ever must then end with Restart.
func (d *Device) HoldBegun() <-chan struct{} {
	d.holds.mu.Lock()
	defer d.holds.mu.Unlock()
	return d.holds.begunLocked()
}

func (h *holds) begunLocked() chan struct{} {
	if h.begun == nil {
		h.begun = make(chan struct{})
	}
	return h.begun
}

// keeps reports whether it has taken a copy of a request, to be answered later.
func (h *holds) keeps(request []byte, isRestart bool) bool {
	if !h.on.Load() {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.on.Load() || !isRestart && h.passesLocked(request, 0) {
		return false
	}
	h.held = append(h.held, heldRequest{bytes.Clone(request), time.Now()})
	return true
}

func (h *holds) passesLocked(request []byte, heldFor time.Duration) bool {
	in := as[fuse.InHeader](request)
	isOwnRelease := in.Opcode == opRelease && as[fuse.ReleaseIn](request).Fh >= OwnHandles
	return isWriteBack(request) || isOwnRelease || h.passes(Request{Node: in.NodeId, Thread: in.Pid, IsRead: in.Opcode == opRead}, heldFor)
}

// ReviewHeld answers the held requests that pass the filter by now, or all if the hold is over. It returns how many requests are under way.
func (d *Device) ReviewHeld() (underWay int) {
	h := &d.holds
	h.mu.Lock()
	defer h.mu.Unlock()
	h.held = slices.DeleteFunc(h.held, func(r heldRequest) bool {
		if h.on.Load() && !h.passesLocked(r.bytes, time.Since(r.since)) {
			return false
		}
		h.underWay.Add(1)
		go func() { // It ends with the connection at the latest.
			defer h.underWay.Add(-1)
			d.answer(r.bytes)
		}()
		return true
	})
	return int(h.underWay.Load())
}

// EndHold answers all that has been held.
func (d *Device) EndHold() {
	d.holds.mu.Lock()
	d.holds.on.Store(false)
	d.holds.begun = nil
	d.holds.mu.Unlock()
	d.ReviewHeld()
}

// restart takes the place of the answer Restart.
func (d *Device) restart(request []byte) {
	if !d.holds.keeps(request, true) {
		d.answer(request)
	}
}
