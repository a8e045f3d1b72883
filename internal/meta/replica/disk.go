package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/realmfs/realmfs/internal/meta/replica/archive"
	"github.com/realmfs/realmfs/internal/meta/replica/scrub"
	"github.com/realmfs/realmfs/internal/process/durable"
	"github.com/realmfs/realmfs/internal/wire/lobby"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// disk is a member's data directory, laid out as identity.go shows.
type disk struct {
	fs       *scrub.FS
	dir      string
	lock     io.Closer
	fail     func(error) // Stops the host.
	watchdog *watchdog

	log          *pebble.DB
	state        *pebble.DB
	archive      *archive.Archive
	tableOptions sstable.WriterOptions // For tables that the state can take in.
	readOptions  sstable.ReaderOptions

	exceedsCache atomic.Bool // The state is too large for its cache.

	opened stamp         // The log's last, at the start.
	synced atomic.Uint64 // The number of its last durable write.

	identity     atomic.Pointer[pb.MetaIdentity] // Replaced, never changed.
	identityTurn chan struct{}                   // Holds a token while nobody changes it.
	condemned    atomic.Bool
	recorded     chan struct{} // Closed once the directory says that it is condemned, or that has failed.
	unrecorded   error         // Why it has.

	restart atomic.Pointer[func(error)] // Config.Restart, once the host is open.

	voter       atomic.Pointer[Host] // The host, once it runs in a crew that could refill it.
	holdsReader atomic.Bool          // See read_rot.go.
}

func openDisk(life context.Context, config Config, w *watchdog, fail func(error)) (*disk, error) {
	d := &disk{dir: config.FS.PathJoin(config.Dir, dataDir), fail: fail, watchdog: w, identityTurn: make(chan struct{}, 1)}
	d.fs = scrub.Wrap(watchedFS{walFS{config.FS}, w})
	d.recorded = make(chan struct{})
	d.identityTurn <- struct{}{}
	if err := makeDir(d.fs, d.dir); err != nil {
		return nil, err
	}
	want := &pb.MetaIdentity{Roster: cmp.Or(config.Founding, &pb.Cluster{}), Address: config.Self}
	if err := d.loadIdentity(want); err != nil {
		return nil, err
	}
	if err := d.takeSeat(config.Log); err != nil {
		return nil, err
	}
	if err := errors.Join(d.fs.RemoveAll(d.path(incomingDir)), makeDir(d.fs, d.path(incomingDir))); err != nil {
		return nil, err
	}
	if err := d.openArchive(config); err != nil {
		return nil, err
	}

	// The log is written once and seldom read, and soon deleted.
	options := d.options(config.Log)
	options.CacheSize, options.MemTableSize = 1<<20, 4<<20
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	proven, err := d.proveSynced()
	if err != nil {
		return nil, err
	}
	if d.log, err = d.openPebble("log", options); err != nil {
		return nil, err
	}
	if d.opened, err = d.readStamp(proven); err != nil {
		_ = d.log.Close() // The first error tells more.
		return nil, cmp.Or(context.Cause(life), err)
	}
	d.synced.Store(d.opened.number)

	// Pebble takes the memtables' memory out of the cache, and both grow on demand.
	options = d.options(config.Log)
	options.CacheSize, options.MemTableSize = stateCacheBytes(), 16<<20
	options.DisableWAL = true
	options.Experimental.DisableIngestAsFlushable = func() bool { return true } // That would need a WAL.
	options.CompactionConcurrencyRange = func() (int, int) { return 1, 3 }
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.EnsureDefaults()
	if d.state, err = d.openPebble("state", options); err != nil {
		_ = d.log.Close() // The first error tells more.
		return nil, err
	}
	d.tableOptions, d.readOptions = options.MakeWriterOptions(0, d.state.TableFormat()), options.MakeReaderOptions()
	return d, nil
}

// nearlyFull reports whether under 1 GiB is free, and under a twentieth. A disk that fails is noticed by its writes.
func (d *disk) nearlyFull() bool {
	usage, err := d.fs.GetDiskUsage(d.dir)
	return err == nil && usage.AvailBytes < min(1<<30, usage.TotalBytes/20)
}

// openArchive keeps the archive's files from the scrub, since rot in them is no reason to start afresh.
// It removes those of other tenures: a recovery may have changed the history while this node had no seat.
func (d *disk) openArchive(config Config) error {
	own := fmt.Sprint(d.identity.Load().Tenure)
	if err := errors.Join(makeDir(d.fs, d.path(archiveDir)), makeDir(d.fs, d.path(archiveDir, own))); err != nil {
		return err
	}
	tenures, err := d.fs.List(d.path(archiveDir))
	for _, tenure := range tenures {
		if tenure != own {
			err = errors.Join(err, d.fs.RemoveAll(d.path(archiveDir, tenure)))
		}
	}
	if err == nil {
		d.archive, err = archive.Open(d.fs.FS, d.path(archiveDir, own), config.archiveBytes)
	}
	return err
}

func (d *disk) path(names ...string) string {
	return d.fs.PathJoin(append([]string{d.dir}, names...)...)
}

func (d *disk) options(log *slog.Logger) *pebble.Options {
	return &pebble.Options{
		FS:                          pebbleFS{d.fs, d},
		FormatMajorVersion:          durable.PebbleFormat,
		ErrorIfNotExists:            d.identity.Load().Cluster != 0,
		Logger:                      durable.Logger{Log: log},
		MaxOpenFiles:                min(1000, lobby.Descriptors()/16), // Connections leave an eighth.
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       64,
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				d.readRot(info.Path, fmt.Sprintf("%s is corrupt: %v", info.Path, info.Details))
			},
			// Pebble would try again, and a failed sync must not turn into a success.
			BackgroundError: func(err error) {
				if pebble.IsCorruptionError(err) && !d.holdsReader.Load() {
					_ = d.condemn(err.Error())
				} else if !errors.Is(err, pebble.ErrCancelledCompaction) {
					d.fail(fmt.Errorf("the disk under %s failed: %w", d.dir, err))
				}
			},
		},
	}
}

func (d *disk) openPebble(name string, options *pebble.Options) (*pebble.DB, error) {
	db, err := pebble.Open(d.path(name), options)
	if err == nil {
		return db, nil
	}
	// Pebble does not mark all damage as such, so go by what is not damage: the
	// system's refusals, such as a full disk, which an empty start would not cure.
	// Of those, only a bad block is damage, and its error says so itself.
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.ENOENT {
		return nil, fmt.Errorf("opening the %s: %w", name, err)
	}
	return nil, damaged("opening the %s: %v", name, err)
}

// flush takes a context because Pebble retries a failing flush for ever.
func flush(ctx context.Context, db *pebble.DB) error {
	flushed, err := db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (d *disk) close() error {
	<-d.identityTurn
	close(d.identityTurn)
	return errors.Join(d.state.Close(), d.log.Close())
}
