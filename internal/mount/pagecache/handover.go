package pagecache

import (
	"maps"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// State is what the next program needs of a File.
type State struct {
	Handles             map[uint64]Access
	Mirror              *client.MirrorState // The pages of a file that is not open count as old.
	Told                fuse.Attr
	Low, High, Expected uint64
	CallSize            uint64
	CallHandle          uint64
	CallIsSetattr       bool
	End                 uint64
	Padding             []spans.Span
	IsExposed, IsHeld   bool
	Unreachable         bool
}

// IsIdle reports whether no work on the kernel's size or pages is under way.
func (f *File) IsIdle() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.isIdleLocked()
}

func (f *File) isIdleLocked() bool {
	return f.refreshes == 0 && f.tries == 0 && f.drops.Load() == 0 && f.shrink == nil && f.cuts == 0 && !f.locking && f.size.lateCalls == 0
}

// Save reports false unless the File is idle.
func (f *File) Save() (State, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	state := State{
		Told: f.told, Low: f.size.low, High: f.size.high, Expected: f.size.expected,
		CallSize: f.size.call.size, CallHandle: f.size.call.handle, CallIsSetattr: f.size.call.isSetattr,
		End: f.end, Padding: slices.Collect(maps.Keys(f.padding)),
		IsExposed: f.isExposed, IsHeld: time.Until(f.heldUntil) > 0, Unreachable: f.unreachable,
	}
	if len(f.handles) > 0 {
		state.Handles, state.Mirror = maps.Clone(f.handles), f.Mirror.Save()
	}
	return state, f.isIdleLocked()
}

// Restore undoes Save, in a File that is not in use yet.
func (f *File) Restore(state State) {
	f.told, f.end, f.isExposed, f.unreachable = state.Told, state.End, state.IsExposed, state.Unreachable
	f.size = size{low: state.Low, high: state.High, expected: state.Expected, call: call{state.CallSize, state.CallHandle, state.CallIsSetattr}}
	f.Mirror.Restore(state.Mirror)
	for handle, how := range state.Handles {
		f.Open(handle, how)
	}
	for _, padding := range state.Padding {
		f.padLocked(padding)
	}
	if state.IsHeld {
		f.heldUntil = time.Now().Add(readerGrace)
	}
}
