package store

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire"
)

const (
	// hungAfter is how long a read or a write may take before the disk counts as hung. The store
	// then stops reporting, so the cluster treats it as it does a dead one. It does not
	// exit: a process that waits for a disk cannot, and the disk may yet come back.
	hungAfter = 10 * time.Second
	// watchEvery is the unit in which that is counted. Counting, and not reading a clock,
	// means that a pause of the whole process is not blamed on the disk.
	watchEvery = time.Second
	// probeEvery is how often a store tests its disk with a read, and with a write unless it has made another.
	probeEvery = 3 * time.Second
	probeFile  = "probe"
)

// watchdog notices a disk that has stopped answering, or answers only with errors.
type watchdog struct {
	probes atomic.Uint64 // Odd while a probe is under way, as with Engine.Appends.
	waited atomic.Int64  // How long the oldest read or write has been under way, or probes have failed.
	failed atomic.Bool   // The latest probe met a fault of the disk.
}

// hung returns for how long the disk has not answered, or 0 if that is not too long.
func (w *watchdog) hung() time.Duration {
	if waited := time.Duration(w.waited.Load()); waited >= hungAfter {
		return waited
	}
	return 0
}

// stopwatch times the operation that a counter shows to be under way.
type stopwatch struct {
	count  uint64
	waited time.Duration
}

func (w *stopwatch) tick(count uint64) time.Duration {
	if count == w.count && count%2 == 1 {
		w.waited += watchEvery
	} else {
		w.count, w.waited = count, 0
	}
	return w.waited
}

func (s *store) watchLoop(ctx context.Context) {
	var appends, probes stopwatch
	var reads, failing time.Duration
	for wire.Sleep(ctx, watchEvery) == nil {
		was := s.watchdog.hung()
		reads += watchEvery
		if !s.engine.ReadsLinger() {
			reads = 0
		}
		failing += watchEvery
		if !s.watchdog.failed.Load() {
			failing = 0
		}
		s.watchdog.waited.Store(int64(max(reads, failing, appends.tick(s.engine.Appends()), probes.tick(s.watchdog.probes.Load()))))
		switch now := s.watchdog.hung(); {
		case was == 0 && now > 0:
			s.log.Error("the disk does not answer, or only with errors; the store will not report until it works", "for", now)
		case was > 0 && now == 0:
			s.log.Info("the disk answers again", "after", was)
		}
	}
}

func (s *store) probeLoop(ctx context.Context, dir *directory) {
	prober := s.engine.NewProber()
	for appends := s.engine.Appends(); wire.Sleep(ctx, probeEvery) == nil; appends = s.engine.Appends() {
		s.watchdog.probes.Add(1)
		short, err := prober.Probe()
		if err == nil && s.engine.Appends() == appends { // A write that meets a fault stops the engine.
			if err = dir.probe(); engine.DiskFault(err) {
				_ = dir.fs.Remove(dir.fs.PathJoin(dir.path, probeFile)) // The fault may lie in this one file.
			}
		}
		if s.watchdog.failed.Store(engine.DiskFault(err)); engine.DiskFault(err) {
			s.damaged.Add(1)
			s.log.Warn("the disk has failed a probe", "error", err)
		}
		s.watchdog.probes.Add(1)
		for _, place := range short {
			s.scrubNow(ctx, place)
		}
	}
}

// probe writes one byte through to the disk.
func (d *directory) probe() error {
	file, err := d.fs.OpenReadWrite(d.fs.PathJoin(d.path, probeFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{'\n'}, 0)
	return errors.Join(err, file.SyncData(), file.Close())
}
