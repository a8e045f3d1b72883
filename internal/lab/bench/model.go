package bench

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
)

// blockSize is the size of a patch and of a frame's header.
const blockSize = 4096

// errWrong marks an answer that the file system should never have given, as
// opposed to an operation that failed and said so.
var errWrong = errors.New("wrong answer")

// generate fills p with the bytes that key puts at offset, a multiple of 8.
// They are a hash of key and position, so they do not compress or repeat, and
// a checker needs no copy of them.
func generate(p []byte, key uint64, offset int) {
	const step = 0x9e3779b97f4a7c15
	state := key + uint64(offset/8)*step
	for ; len(p) >= 8; p, state = p[8:], state+step {
		high, low := bits.Mul64(state, state^0xd6e8feb86659fd93)
		binary.LittleEndian.PutUint64(p, high^low)
	}
	if len(p) > 0 {
		var last [8]byte
		generate(last[:], state, 0)
		copy(p, last[:])
	}
}

// A tick orders events over all clients.
type tick int64

const never tick = math.MaxInt64

type clock struct{ last atomic.Int64 }

func (c *clock) now() tick { return tick(c.last.Add(1)) }

// A window spans a read or a snapshot request. What was confirmed before it
// must show, and what began after it must not (P1).
type window struct{ from, to tick }

// A version is the outcome of one change to a file.
type version struct {
	begun, confirmed tick // confirmed stays never if the change fails.
	absent           bool
	size             int
	key              uint64
	patch            bool // The version before, but for the block at offset.
	offset           int
}

// A file is what the benchmark knows of one name.
type file struct {
	folder *folder
	name   string

	changing sync.Mutex // Held by the one worker that changes the file, until it has checked the change.

	using  sync.Mutex
	handle File // Set if the file is held open,
	holder int  // by this client.

	mu      sync.Mutex
	history []version // The first is absent, and confirmed at tick 0.
}

func (f *file) path() string { return f.folder.path() + "/" + f.name }

func (f *file) begin(next version, now tick) {
	f.mu.Lock()
	defer f.mu.Unlock()
	next.begun, next.confirmed = now, never
	f.history = append(f.history, next)
}

func (f *file) confirm(now tick) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.history[len(f.history)-1].confirmed = now
}

func (f *file) latest() version {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.history[len(f.history)-1]
}

// inDoubt tells the holder of changing that the last change failed. Any part of
// it may have been made, so no other is built on it.
func (f *file) inDoubt() bool { return f.latest().confirmed == never }

// A content is a whole state of a file.
type content struct {
	version
	patches map[int]uint64 // Keys by offset.
}

// possible returns the states that the file can have had in w, oldest first.
// There is one unless a change overlapped w.
func (f *file) possible(w window) []content {
	f.mu.Lock()
	defer f.mu.Unlock()
	var states []content
	for i := len(f.history) - 1; ; i-- {
		if f.history[i].begun > w.to {
			continue
		}
		state, base := content{}, i
		for ; f.history[base].patch; base-- {
			if state.patches == nil {
				state.patches = map[int]uint64{}
			}
			if patch := f.history[base]; state.patches[patch.offset] == 0 {
				state.patches[patch.offset] = patch.key
			}
		}
		state.version = f.history[base]
		states = append(states, state)
		if f.history[i].confirmed < w.from {
			slices.Reverse(states)
			return states
		}
	}
}

func (c content) holds(block []byte, offset int) bool {
	if offset+len(block) > c.size {
		return false
	}
	key, patched := c.patches[offset]
	if !patched {
		key = c.key
	}
	var want [blockSize]byte
	generate(want[:len(block)], key, offset)
	return bytes.Equal(block, want[:len(block)])
}

// judge says whether a reader may see data, or no file, given these states.
// With one state the match is exact. A save in progress may show in part: any
// length, each block from any of the states, and a header that is still blank.
func judge(states []content, data []byte, found bool) error {
	settled := len(states) == 1
	switch {
	case !found && !slices.ContainsFunc(states, func(c content) bool { return c.absent }):
		return fmt.Errorf("%w: the file is missing", errWrong)
	case found && settled && states[0].absent:
		return fmt.Errorf("%w: the file should not exist", errWrong)
	case found && settled && len(data) != states[0].size:
		return fmt.Errorf("%w: %d bytes, want %d", errWrong, len(data), states[0].size)
	}
	for offset := 0; offset < len(data); offset += blockSize {
		block := data[offset:min(offset+blockSize, len(data))]
		if !settled && offset == 0 && bytes.Count(block, []byte{0}) == len(block) {
			continue
		}
		if !slices.ContainsFunc(states, func(c content) bool { return c.holds(block, offset) }) {
			return fmt.Errorf("%w: the block at %d matches none of %d possible versions", errWrong, offset, len(states))
		}
	}
	return nil
}
