package engine

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/durable"
)

// Clients have accepted writes against their reservations, so a store that restarts must not give that
// room to others. It keeps them in a file, which has a session and its bytes for each, and a checksum.

const (
	// recordPatience is how long a grant waits to be on disk. A slow disk must not stop all writing.
	recordPatience = 250 * time.Millisecond
	recordedSize   = 16
)

// recorded is what reservedFile holds.
type recorded struct {
	outdated chan struct{} // It has room for one.

	mu      sync.Mutex
	bytes   map[uint64]int64 // By session, or nil while the file changes. The map is only ever replaced.
	changed chan struct{}    // Closed when the file has changed.
}

func (r *recorded) load() (bytes map[uint64]int64, changed <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.bytes, r.changed
}

// beginChange returns what the file should hold. If that differs, no grant may rely on the file until store.
func (r *recorded) beginChange(s *space) (bytes map[uint64]int64, differs bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	bytes = s.reservedBySession()
	if differs = r.bytes == nil || !maps.Equal(r.bytes, bytes); differs {
		r.bytes = nil
	}
	return bytes, differs
}

func (r *recorded) store(bytes map[uint64]int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	close(r.changed)
	r.bytes, r.changed = bytes, make(chan struct{})
}

func (s *space) reservedBy(session uint64) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reservations[session].Bytes
}

func (s *space) reservedBySession() map[uint64]int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	bytes := map[uint64]int64{}
	for session, r := range s.reservations {
		if r.Bytes > 0 {
			bytes[session] = r.Bytes
		}
	}
	return bytes
}

// AwaitRecord returns once a session's reservation would survive a restart, unless the disk is slow. It needs Run.
func (e *Engine) AwaitRecord(ctx context.Context, session uint64) {
	ctx, cancel := context.WithTimeout(ctx, recordPatience)
	defer cancel()
	for ctx.Err() == nil {
		bytes, changed := e.recorded.load()
		if bytes[session] >= e.space.reservedBy(session) {
			return
		}
		select {
		case e.recorded.outdated <- struct{}{}:
		default:
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// recordReservations keeps the file up to date: at once for a grant, and soon for what has been used or has ended.
func (e *Engine) recordReservations(ctx context.Context) {
	for {
		select {
		case <-e.recorded.outdated:
		case <-time.After(tendEvery):
		case <-ctx.Done():
			return
		}
		bytes, differs := e.recorded.beginChange(&e.space)
		if !differs {
			continue
		}
		var data []byte
		for _, session := range slices.Sorted(maps.Keys(bytes)) {
			data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, session), uint64(bytes[session]))
		}
		data = binary.BigEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
		// A disk that is full or failing shows that in other ways.
		if durable.WriteFile(e.config.FS, e.config.Dir, reservedFile, data) == nil {
			e.recorded.store(bytes)
		}
	}
}

// recallReservations gives each a new term. It does without a file that is damaged, since that loses no write.
func (e *Engine) recallReservations() {
	var data []byte
	if file, err := e.config.FS.Open(e.path(reservedFile)); err == nil {
		data, _ = io.ReadAll(file)
		_ = file.Close()
	}
	bytes := map[uint64]int64{}
	if end := len(data) - crc32.Size; end%recordedSize == 0 && binary.BigEndian.Uint32(data[end:]) == crc32.Checksum(data[:end], castagnoli) {
		for entry := range slices.Chunk(data[:end], recordedSize) {
			session, size := binary.BigEndian.Uint64(entry), int64(binary.BigEndian.Uint64(entry[8:]))
			bytes[session] = size
			e.space.setReservation(session, Reservation{Bytes: size, renewed: time.Now()})
		}
	}
	e.recorded = recorded{outdated: make(chan struct{}, 1), bytes: bytes, changed: make(chan struct{})}
}
