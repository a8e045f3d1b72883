// Package engine keeps a store's versions on one disk.
//
// Bytes are appended to segments, in records that describe and checksum
// themselves, and are never overwritten. The bytes of one record are a blob. A
// version is a list of extents over blobs, so a partial overwrite or a clone
// copies nothing. An index in pebble maps versions to extents and blobs to
// places, and counts the users of each block of a blob.
//
// Invariants:
//   - A record enters the index only once it is durable, and a write in the order of the log.
//   - A segment is removed, or gets a hole, only once an index that does not need those bytes is durable.
//   - After a start that may have missed records, no segment that it found is removed until Reassure.
//   - The segments alone describe every version that has any bytes.
//   - No byte is returned unless its checksum held.
//   - After a failed sync nothing is written again.
//
// Every version whose Write has returned survives a crash: the segments are the
// index's write-ahead log, and their tail is replayed. Drops and marks are not
// logged, so the latest may be undone, and the owner must repeat them. So may
// compaction's moves.
package engine

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Errors that callers act on.
var (
	ErrAbsent  = errors.New("this store has no sound copy")
	ErrDamaged = errors.New("this store's copy is damaged")
	ErrNoSpace = errors.New("this store's disk is full")
	ErrBusy    = errors.New("too many writes wait for this store's disk")
	// ErrHeavy answers Write.OnlyIfLight. Nothing has been written.
	ErrHeavy = errors.New("the write needs a whole version in memory")
	// ErrStillDamaged is the ErrDamaged of a read that found nothing new.
	ErrStillDamaged = fmt.Errorf("%w, as was known", ErrDamaged)
	// ErrIndexDamaged stops the engine. The next Open rebuilds the index.
	ErrIndexDamaged = errors.New("the index is damaged")
)

const (
	segmentsDir = "segments"
	indexDir    = "index"
	ballastFile = "ballast"
	slackFile   = "slack"
	// reservedFile has the clients' reservations.
	reservedFile = "reserved"
	// rebuildingFile is there for as long as the index is not to be trusted.
	rebuildingFile = "rebuilding"
	// waryFile is there for as long as Engine.wary is set.
	waryFile = "wary"
	// closedFile is there from a Close that left every record in the index, until the next Open.
	// It holds the head of that index, so that an older one is not taken for it. Earlier releases leave it empty.
	closedFile = "closed"
	// pairedFile ties an index on another disk to the segments.
	pairedFile = "paired"
	// punchesFile says how often segments have got holes.
	punchesFile = "punches"
	// movingSuffix makes the name of a copy of the index that is not yet whole.
	movingSuffix = ".moving"
	// unreadSuffix makes the name of a file which says that a segment is unread.
	unreadSuffix = ".unread"
)

// IndexDir is a directory of the engine in which its owner may keep a file, until a rebuild.
const IndexDir = indexDir

// Files lists what an engine keeps in its directory.
func Files() []string {
	return append(DataFiles(), ballastFile, slackFile, reservedFile, reservedFile+".new", rebuildingFile, waryFile, closedFile,
		pairedFile, pairedFile+".new", punchesFile, punchesFile+".new", indexDir+movingSuffix)
}

// DataFiles lists those of the Files that hold anything.
func DataFiles() []string { return []string{indexDir, segmentsDir} }

// Config says where an engine lives. The caller locks the directory.
type Config struct {
	FS  vfs.FS
	Dir string
	// IndexHome is a directory on a faster disk, in which the index gets one of its own. If it is empty, the index is in Dir.
	IndexHome string
	// Salt goes into each record's checksum, so that file data that looks like a
	// record is never taken for one. It is random, and fixed for the directory.
	Salt     uint64
	Capacity int64 // 0 for all of the disk.
	Log      *slog.Logger
}

// Engine is safe for concurrent use, up to Close.
type Engine struct {
	config   Config
	db       *pebble.DB
	log      appender
	space    space
	recorded recorded
	keeper   keeper
	lacking  lacking
	patched  chan ID         // See GatherPatched.
	stopped  context.Context // Its cause is the first failure.
	fail     context.CancelCauseFunc

	paired      *pairing      // Nil if the index has never been elsewhere.
	pairingTurn chan struct{} // Guards what it points to.

	indexDamaged atomic.Bool
	wary         atomic.Bool   // See Reassure.
	newest       atomic.Uint32 // The highest segment number so far.
	written      atomic.Int64
	appends      atomic.Uint64
	reading      pendingReads
	lastWrite    atomic.Int64 // Unix nanoseconds; repair and compaction don't count.

	// mu makes the index and the fields below change together.
	mu         sync.RWMutex
	head       head
	segments   map[segmentID]*segment
	catalog    catalog
	groupSizes map[uint32]int64
	trash      trash
	changes    uint64 // Batches committed to the index since Open.
	drops      uint64 // Versions dropped since Open.
}

// segment is one file of the log.
type segment struct {
	usage
	size      int64 // Taken on the disk.
	end       int64 // Of the last record, or of the file if that is not known.
	sealed    bool  // All its records are in the index, and it gets no more.
	unread    bool  // The disk failed to give a part of it, which may hold records that the index lacks.
	inherited bool  // It was there at Open.
	failures  int   // Compactions of it that have failed, though there was room.
	changed   time.Time
	readers   atomic.Int32 // Rises only under Engine.mu, by way of a live blob.

	entry       entry
	indexedSize int64 // The size that the index has for it, or 0.

	// When the footprint last moved by a sixteenth of the size, and to what.
	shifted   time.Time
	shiftedTo int64
}

func (s *segment) touch(now time.Time) {
	s.changed = now
	if by := s.footprint() - s.shiftedTo; max(by, -by) >= s.size/16 {
		s.shifted, s.shiftedTo = now, s.footprint()
	}
}

// settled reports whether waiting longer is unlikely to spare much copying. A segment
// that holds one piece of an object which is being patched never stops changing.
func (s *segment) settled(now time.Time) bool {
	return now.Sub(s.changed) >= settleFor || s.sealed && now.Sub(s.shifted) >= trickleFor
}

// Open recovers whatever is sound in the directory. It waits while the disk is
// too full to do so, until the context ends.
func Open(ctx context.Context, config Config) (*Engine, error) {
	if err := config.FS.MkdirAll(config.FS.PathJoin(config.Dir, segmentsDir), 0o700); err != nil {
		return nil, err
	}
	e, err := open(ctx, config)
	if errors.Is(err, ErrIndexDamaged) {
		config.Log.Warn("rebuilding the index from the segments", "cause", err)
		e, err = open(ctx, config)
	}
	return e, err
}

func open(ctx context.Context, config Config) (*Engine, error) {
	e := &Engine{config: config, segments: map[segmentID]*segment{}, catalog: newCatalog(), groupSizes: map[uint32]int64{}, trash: newTrash()}
	e.patched = make(chan ID, 16)
	e.stopped, e.fail = context.WithCancelCause(context.Background())
	defer context.AfterFunc(ctx, func() { e.fail(ctx.Err()) })()
	e.pairingTurn = make(chan struct{}, 1)
	var rebuild bool
	err := e.placeIndex()
	if err == nil {
		rebuild, err = e.prepareRebuild()
	}
	if err == nil {
		err = e.openIndex()
	}
	if err == nil {
		err = e.recover(rebuild)
	}
	if err == nil && e.paired != nil {
		err = e.beginPaired()
	}
	if err != nil {
		e.fail(err)
		return nil, errors.Join(err, e.Close())
	}
	e.recallReservations()
	e.measureSpace()
	return e, nil
}

// Close must not overlap any other call.
func (e *Engine) Close() error {
	var err error
	if e.err() == nil {
		// This only eases the next start, so a full disk need not hold it up.
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
		if e.checkpoint(ctx) == nil {
			_ = e.mark(e.config.Dir, closedFile, e.head.encode()...)
		}
		cancel()
	}
	e.fail(errors.New("the store is closing"))
	e.seal(&e.log)
	e.log.recent.release()
	if e.db != nil {
		err = e.db.Close()
	}
	if e.indexDamaged.Load() {
		return e.discardIndex()
	}
	return err
}

// err returns why the engine has stopped, or nil.
func (e *Engine) err() error { return context.Cause(e.stopped) }

// Stats is how an engine is doing.
type Stats struct {
	Versions      uint64
	StoredBytes   int64 // In blocks that some version outside the trash uses.
	TrashBytes    int64 // In blocks that only the trash uses.
	DiskBytes     int64
	FreeBytes     int64 // Until it is Full.
	SpareBytes    int64 // The margin, or the free bytes that nobody has reserved if those are fewer.
	GarbageBytes  int64 // What it would get back if it were Full, the trash included.
	RoomBytes     int64 // Until writes fail, once the garbage is gone.
	CapacityBytes int64
	WrittenBytes  int64
	Full          bool
	LastFull      time.Time // When it was last found to be.
}

// Stats returns the present figures.
func (e *Engine) Stats() Stats {
	stats := e.space.stats()
	stats.WrittenBytes = e.written.Load()
	e.mu.RLock()
	defer e.mu.RUnlock()
	stats.Versions = e.head.versions - uint64(len(e.trash.since))
	for _, bytes := range e.trash.groups {
		stats.TrashBytes += bytes
	}
	stats.StoredBytes, stats.GarbageBytes = e.catalog.stored-stats.TrashBytes, e.catalog.garbage+stats.TrashBytes
	stats.RoomBytes = max(stats.RoomBytes+stats.GarbageBytes, 0)
	return stats
}

// Appends counts each batch twice, as it starts for the disk and as it ends. So the
// count is odd while one is under way.
func (e *Engine) Appends() uint64 { return e.appends.Load() }

// Busy reports whether clients are writing, so that other work should yield.
func (e *Engine) Busy() bool { return e.wroteWithin(250 * time.Millisecond) }

func (e *Engine) wroteWithin(d time.Duration) bool {
	return time.Since(time.Unix(0, e.lastWrite.Load())).Abs() < d
}

func (e *Engine) path(name string) string { return e.config.FS.PathJoin(e.config.Dir, name) }

func (e *Engine) segmentPath(id segmentID) string {
	return e.config.FS.PathJoin(e.config.Dir, segmentsDir, id.fileName())
}

func (id segmentID) fileName() string { return fmt.Sprintf("%08x.seg", id) }
