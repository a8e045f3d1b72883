package device

import (
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/internal/mount/handover"
)

// kernelCalls is shared by the threads that may be waiting in the kernel for one of the mount's answers. An exec would wait for them for ever.
var kernelCalls sync.RWMutex

// State is what the next program needs of a connection.
type State struct {
	Descriptor int
	Number     uint64
	Init       []byte // The kernel's first request, which it never repeats.
	Agreed     Agreement
	Held       [][]byte // The requests that have been read and not answered.
}

// Agreement is the part of the answer to that request on which the mount's rules depend.
type Agreement struct {
	Flags    uint64
	MaxWrite uint32
	MaxPages uint16
}

type negotiation struct {
	request []byte
	agreed  Agreement
}

// Freeze is for a hold. It stops all traffic with the kernel, and reports false if a request or a call into the kernel is under way.
func (d *Device) Freeze() (thaw func(), frozen bool) {
	d.holds.reading.Lock()
	if d.holds.underWay.Load() > 0 || !kernelCalls.TryLock() {
		d.holds.reading.Unlock()
		return nil, false
	}
	return func() {
		kernelCalls.Unlock()
		d.holds.reading.Unlock()
	}, true
}

// Save returns the state of a frozen device.
func (d *Device) Save(kept *handover.Descriptors) (state State, err error) {
	first := d.negotiated.Load()
	state = State{Number: d.number, Init: first.request, Agreed: first.agreed}
	d.holds.mu.Lock()
	defer d.holds.mu.Unlock()
	for _, r := range d.holds.held {
		state.Held = append(state.Held, r.bytes)
	}
	closed := d.conn.Control(func(fd uintptr) { state.Descriptor, err = kept.Keep(int(fd)) })
	return state, errors.Join(closed, err)
}

// Unguarded calls a function without the guard, which would take an exec for the mount's death. A frozen device needs none.
func (d *Device) Unguarded(do func()) {
	d.endGuard()
	defer d.StartGuard()
	do()
}

// Restore makes the device of an earlier program's connection, and does not touch that yet. Resume must precede Serve.
func Restore(state State, dir string, fs fuse.RawFileSystem, options fuse.MountOptions, log *slog.Logger) (*Device, error) {
	d, answer := newDevice(dir, fs, options, log), take(0)
	defer answer.free()
	d.protocol.HandleRequest([][]byte{state.Init}, [][]byte{answer.bytes})
	if d.negotiate(state.Init, answer.bytes); d.negotiated.Load().agreed != state.Agreed {
		return nil, errors.New("it needs other features of FUSE, which only a new mount can have")
	}
	d.number = state.Number
	for _, request := range state.Held {
		d.holds.held = append(d.holds.held, heldRequest{request, time.Now()})
	}
	return d, nil
}

// Resume takes the connection into use. Serve then begins with the requests that were held.
func (d *Device) Resume(state State) error { return d.open(state.Descriptor) }
