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

	"github.com/realmfs/realmfs/internal/process/durable"
)

// Clients have accepted writes against their reservations, so a store that restarts must not give that
// room to others. It keeps them in a file, which has the session, bytes and payer of each, and a checksum.

const (
	// recordPatience is how long a grant waits to be on disk. A slow disk must not stop all writing.
	recordPatience = 250 * time.Millisecond
	recordedSize   = 24
)

// recorded is what reservedFile holds.
type recorded struct {
	outdated chan struct{} // It has room for one.

	mu      sync.Mutex
	all     map[uint64]Reservation // By session, or nil while the file changes. The map is only ever replaced.
	changed chan struct{}          // Closed when the file has changed.
}

func (r *recorded) load() (all map[uint64]Reservation, changed <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.all, r.changed
}

// beginChange returns what the file should hold. If that differs, no grant may rely on the file until store.
func (r *recorded) beginChange(s *space) (all map[uint64]Reservation, differs bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	all = s.reservedBySession()
	if differs = r.all == nil || !maps.Equal(r.all, all); differs {
		r.all = nil
	}
	return all, differs
}

func (r *recorded) store(all map[uint64]Reservation) {
	r.mu.Lock()
	defer r.mu.Unlock()
	close(r.changed)
	r.all, r.changed = all, make(chan struct{})
}

func (s *space) reservedBy(session uint64) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reservations[session].Bytes
}

func (s *space) reservedBySession() map[uint64]Reservation {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := map[uint64]Reservation{}
	for session, r := range s.reservations {
		if r.Bytes > 0 {
			all[session] = Reservation{Bytes: r.Bytes, Payer: r.Payer}
		}
	}
	return all
}

// AwaitRecord returns once a session's reservation would survive a restart, unless the disk is slow. It needs Run.
func (e *Engine) AwaitRecord(ctx context.Context, session uint64) {
	ctx, cancel := context.WithTimeout(ctx, recordPatience)
	defer cancel()
	for ctx.Err() == nil {
		all, changed := e.recorded.load()
		if all[session].Bytes >= e.space.reservedBy(session) {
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
		all, differs := e.recorded.beginChange(&e.space)
		if !differs {
			continue
		}
		var data []byte
		for _, session := range slices.Sorted(maps.Keys(all)) {
			for _, field := range []uint64{session, uint64(all[session].Bytes), uint64(all[session].Payer)} {
				data = binary.BigEndian.AppendUint64(data, field)
			}
		}
		data = binary.BigEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
		// A disk that is full or failing shows that in other ways.
		if durable.WriteFile(e.config.FS, e.config.Dir, reservedFile, data) == nil {
			e.recorded.store(all)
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
	all := map[uint64]Reservation{}
	if end := len(data) - crc32.Size; end%recordedSize == 0 && binary.BigEndian.Uint32(data[end:]) == crc32.Checksum(data[:end], castagnoli) {
		for entry := range slices.Chunk(data[:end], recordedSize) {
			session := binary.BigEndian.Uint64(entry)
			r := Reservation{Bytes: int64(binary.BigEndian.Uint64(entry[8:])), Payer: Payer(binary.BigEndian.Uint64(entry[16:]))}
			all[session] = r
			r.renewed = time.Now()
			e.space.setReservation(session, r)
		}
	}
	e.recorded = recorded{outdated: make(chan struct{}, 1), all: all, changed: make(chan struct{})}
}
