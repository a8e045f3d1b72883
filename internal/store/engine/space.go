package engine

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/wire"
)

const (
	// The ballast is a file that is given up when somebody else fills the disk,
	// since freeing space takes space: to write the index, and to compact the first
	// segment. It grows with the store, from this.
	minBallast = 1 << 20
	// The slack is another such file, for the writes that clients had accepted when
	// that happened. It is a sixteenth of the segments, up to one client's backlog.
	maxSlack = 64 << 20
	// unknownDisk is taken for the size of a disk that does not tell.
	unknownDisk = 1 << 40
	// ranOutFor is how long ENOSPC counts for more than what the disk says is free.
	ranOutFor = 2 * time.Second
)

// space decides how full the disk is. From the top, free space is for:
//
//	| new writes | margin: accepted writes, after Full | reserve: compaction and the index |
type space struct {
	mu        sync.Mutex
	capacity  int64
	limited   bool  // Config.Capacity is set.
	available int64 // On the disk, as last measured, less what was taken since.
	segments  int64
	index     int64
	promised  int64 // To writes in the queue.
	full      bool
	lastFull  time.Time
	ranOutAt  time.Time
	ballast   int64
	slack     int64
	spendable int64 // What writes may still take of a slack that was given up.

	reservations map[uint64]Reservation // By session.
	reserved     int64                  // The sum of their bytes.
	holdings     map[Payer]holding      // The same sums for each payer that has a reservation.
	refusedAt    time.Time              // When a session last found no room.
}

func (s *space) free() int64 {
	if s.limited {
		return min(s.available, s.capacity-s.segments-s.index)
	}
	return s.available
}

// A small disk gets small segments, or it could not afford to compact one.
func segmentSizeFor(capacity int64) int64 { return roundUp(min(max(capacity/64, 256<<10), 64<<20)) }

func (s *space) forIndex() int64 { return min(s.capacity/32, 4<<20) }
func (s *space) reserve() int64  { return segmentSizeFor(s.capacity) + min(s.capacity/16, 8<<20) }

// margin backs the clients' allowances, and takes what cannot be refused any more.
// It is 1% of a large disk, and a larger part of a small one.
func (s *space) margin() int64 {
	return max(min(s.capacity/4, 64<<20), min(s.capacity/8, 1<<30), s.capacity/100)
}

func (s *space) segmentSize() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return segmentSizeFor(s.capacity)
}

// forSegments returns how much more of the disk segments may take. Even compaction
// leaves the index a share, since it frees nothing until the index is written.
func (s *space) forSegments() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.available - s.forIndex()
}

// admits reports whether a write fits. Unless its session has reserved the room, it must leave the others theirs.
func (s *space) admits(session uint64, size int64) bool {
	room := s.free() - s.promised - s.reserve()
	if own := s.reservations[session].Bytes; own < size {
		room -= s.reserved - own
	}
	return size <= room
}

// admit takes the session 0 for a copy that no client is waiting for.
func (s *space) admit(session uint64, size int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.admits(session, size) {
		return false
	}
	if r, found := s.reservations[session]; found {
		r.Bytes = max(r.Bytes-size, 0)
		s.setReservation(session, r)
	}
	s.promised += size
	return true
}

// beyondCapacity reports whether it is Config.Capacity, and not the disk, that has no room for a write.
func (s *space) beyondCapacity(size int64) bool {
	return s.limited && s.capacity-s.segments-s.index-s.promised-s.reserved-size < s.reserve()
}

// admitIntoSlack lets a write use the room that giving up the slack has made.
func (e *Engine) admitIntoSlack(size int64) bool {
	s := &e.space
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.beyondCapacity(size) {
		return false // The slack is outside the capacity.
	}
	if slack := s.slack; slack > 0 {
		s.slack = 0
		s.mu.Unlock()
		_ = e.config.FS.Remove(e.path(slackFile)) // The disk is asked what came of it.
		e.measureDisk()
		s.mu.Lock()
		s.spendable = slack
	}
	if size > s.spendable || s.available-s.promised-size < s.forIndex() {
		return false
	}
	s.spendable, s.promised = s.spendable-size, s.promised+size
	return true
}

// tendSlack makes the slack anew only when there is plenty of room.
func (e *Engine) tendSlack() {
	s := &e.space
	s.mu.Lock()
	want := min(s.segments/16, maxSlack) &^ (minBallast - 1)
	grow, shrink := want > s.slack && s.available > s.reserve()+s.margin()+want, want < s.slack/2
	if grow || shrink {
		s.slack, s.spendable = want, 0
	}
	s.mu.Unlock()
	e.setAside(slackFile, want, grow, shrink)
}

func (s *space) admitted(size int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.promised -= size
}

// took accounts for a segment's growth, or with a negative size its removal.
func (s *space) took(size int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.segments += size
	s.available -= size
}

func (s *space) judgeFull() bool {
	room := s.free() - s.reserve() - s.margin()
	// It takes a little more to stop being full, so that the map does not flap.
	s.full = room <= 0 || s.full && room < s.margin()/16 || time.Since(s.ranOutAt) < ranOutFor
	if s.full {
		s.lastFull = time.Now()
	}
	return s.full
}

// nearlyFull reports whether less than one more margin is left for new writes. Compaction then
// frees all that it can, while it still has time to give way to clients.
func (s *space) nearlyFull() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.free()-s.reserve() < 2*s.margin()
}

func (s *space) stats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	room := s.free() - s.reserve() - s.margin()
	if s.judgeFull() {
		room = 0
	}
	return Stats{
		DiskBytes: s.segments + s.index, FreeBytes: room, RoomBytes: s.free() - s.reserve(), CapacityBytes: s.capacity,
		SpareBytes: min(max(room-s.reserved, 0), s.margin()), Full: s.full, LastFull: s.lastFull,
	}
}

// Full reports whether clients should stop writing. Those under way still fit.
func (e *Engine) Full() bool { return e.space.stats().Full }

// measureDisk asks the disk, which others may be filling too.
func (e *Engine) measureDisk() {
	usage, err := e.config.FS.GetDiskUsage(e.config.Dir)
	if err != nil {
		usage = vfs.DiskUsage{AvailBytes: unknownDisk, TotalBytes: unknownDisk}
	}
	s := &e.space
	s.mu.Lock()
	defer s.mu.Unlock()
	s.available, s.capacity = int64(usage.AvailBytes), int64(usage.TotalBytes)
	if s.limited = e.config.Capacity > 0; s.limited {
		s.capacity = min(s.capacity, e.config.Capacity)
	}
}

// measureSpace also measures the index, and sees to the ballast and the slack.
func (e *Engine) measureSpace() {
	e.measureDisk()
	var index uint64
	if e.config.IndexHome == "" {
		index = e.db.Metrics().DiskSpaceUsage()
	}
	s := &e.space
	s.mu.Lock()
	s.index = int64(index)
	had := s.ballast
	want := minBallast + min(s.segments/8, segmentSizeFor(s.capacity)+s.forIndex())&^(minBallast-1)
	grow := want > had && s.available > s.reserve()+want && time.Since(s.ranOutAt) > ranOutFor
	shrink := want <= had/2
	if grow || shrink {
		s.ballast = want
	}
	s.mu.Unlock()
	e.setAside(ballastFile, want, grow, shrink)
	e.tendSlack()
}

func (e *Engine) setAside(name string, want int64, grow, shrink bool) {
	if shrink {
		_ = e.config.FS.Remove(e.path(name))
	}
	if !grow && !shrink || want == 0 {
		return
	}
	// Without it the store still works, and may have to wait for others to make room.
	if file, err := e.config.FS.OpenReadWrite(e.path(name), vfs.WriteCategoryUnspecified); err == nil {
		_ = file.Preallocate(0, want)
		fillIfUnreserved(file, want)
		_ = file.Close()
	}
}

// fillIfUnreserved is for a file system whose fallocate reserves nothing, such as ZFS. The bytes are random, since it may compress.
func fillIfUnreserved(file vfs.File, size int64) {
	info, err := file.Stat()
	if err != nil {
		return
	}
	if stat, known := info.Sys().(*syscall.Stat_t); !known || stat.Blocks*512 >= size {
		return
	}
	_, _ = io.CopyN(io.NewOffsetWriter(file, info.Size()), rand.Reader, size-info.Size()) // A part helps too.
}

// ranOut gives up the ballast, and reports whether there was any.
func (e *Engine) ranOut() bool {
	e.space.mu.Lock()
	e.space.ranOutAt, e.space.ballast = time.Now(), 0
	e.space.mu.Unlock()
	return e.config.FS.Remove(e.path(ballastFile)) == nil
}

func outOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// patiently repeats an action for as long as the disk is too full for it.
func (e *Engine) patiently(action func() error) error {
	for tries := 1; ; tries++ {
		err := action()
		if !outOfSpace(err) {
			return err
		}
		if tries%300 == 10 {
			e.config.Log.Warn("the index waits for space: free a few MiB on this disk", "dir", e.indexPath())
		}
		if !e.ranOut() && wire.Sleep(e.stopped, 200*time.Millisecond) != nil {
			return err
		}
	}
}

// patientFS makes the index wait for space. Pebble itself would spin, or end the
// process. Syncs are not repeated.
type patientFS struct {
	vfs.FS
	e *Engine
}

func (p patientFS) Create(name string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	err = p.e.patiently(func() (err error) {
		file, err = p.FS.Create(name, category)
		return err
	})
	if err != nil {
		return nil, err
	}
	return patientFile{file, p.e}, nil
}

func (p patientFS) MkdirAll(dir string, perm fs.FileMode) error {
	return p.e.patiently(func() error { return p.FS.MkdirAll(dir, perm) })
}

type patientFile struct {
	vfs.File
	e *Engine
}

func (p patientFile) Write(b []byte) (done int, err error) {
	err = p.e.patiently(func() error {
		n, err := p.File.Write(b[done:])
		done += n
		return err
	})
	p.e.written.Add(int64(done))
	return done, err
}
