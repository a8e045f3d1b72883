package engine

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/durable"
	"github.com/realmfs/realmfs/internal/realm"
)

// An index on another disk can be lost, restored from a backup or mixed up apart from its
// segments. A wrong index gives no wrong bytes, since it has their checksums. But the store
// would claim copies that it lacks, and delete segments that it needs. So Open rebuilds the
// index from the segments unless these hold:
//
//   - Both are from the same run. Each Open writes a new random number to both.
//   - No segment that the index needs is gone, as one would be if the index were too old.
//   - The latest records that the index knows are there, which they would not be if it were too new.

const runKey = "r"

// runs is what the index knows of the last two runs. A crash may keep the number of
// the latest from reaching the data directory.
type runs struct{ latest, before uint64 }

func decodeRuns(b []byte) (runs, error) {
	d := decoder{rest: b}
	r := runs{d.uint64(), d.uint64()}
	return r, d.finish()
}

// indexPath is named for the salt, so that no engine ever opens or deletes another's index.
func (c Config) indexPath() string {
	if c.IndexDir == "" {
		return c.FS.PathJoin(c.Dir, indexDir)
	}
	return c.FS.PathJoin(c.IndexDir, fmt.Sprintf("%s-%016x", indexDir, c.Salt))
}

// moveIndex takes an index from beside the segments to IndexDir. That is quicker than
// a rebuild, which reads the whole disk. After a crash it starts again.
func (c Config) moveIndex() error {
	from, moved, to := c.FS.PathJoin(c.Dir, indexDir), c.FS.PathJoin(c.Dir, movedIndexDir), c.indexPath()
	if err := c.FS.RemoveAll(moved); err != nil || c.IndexDir == "" {
		return err
	}
	names, err := c.FS.List(from)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := errors.Join(err, c.FS.RemoveAll(to), c.FS.MkdirAll(to, 0o700)); err != nil {
		return err
	}
	c.Log.Info("moving the index", "to", to)
	for _, name := range names {
		if err := vfs.Copy(c.FS, c.FS.PathJoin(from, name), c.FS.PathJoin(to, name)); err != nil {
			return err
		}
	}
	if err := errors.Join(durable.SyncDir(c.FS, to), durable.SyncDir(c.FS, c.IndexDir)); err != nil {
		return err
	}
	if err := c.FS.Rename(from, moved); err != nil {
		return err
	}
	return errors.Join(durable.SyncDir(c.FS, c.Dir), c.FS.RemoveAll(moved))
}

// beginRun checks that the index belongs to the segments, and gives both a new number.
func (e *Engine) beginRun() error {
	known, err := get(e, e.db, []byte(runKey), decodeRuns)
	if err != nil {
		return err
	}
	last, err := e.readRun()
	if err != nil {
		return err
	}
	switch {
	case e.head == head{}:
		if len(e.segments) > 0 {
			e.config.Log.Warn("the index is empty, so all segments are read to fill it", "index", e.config.indexPath(), "segments", len(e.segments))
		}
	case last != known.latest && last != known.before:
		return e.damagedIndex(errors.New("it was last used with other segments than these"))
	case e.config.IndexDir != "":
		if err := e.checkAge(); err != nil {
			return err
		}
	}
	next := rand.Uint64()
	if err := e.db.Set([]byte(runKey), appendVarints(nil, next, last), pebble.NoSync); err != nil {
		return e.indexFailed(err)
	}
	if err := e.checkpoint(e.stopped); err != nil {
		return err
	}
	return e.patiently(func() error {
		return durable.WriteFile(e.config.FS, e.config.Dir, runFile, strconv.AppendUint(nil, next, 10))
	})
}

// readRun returns 0 if the file is missing or damaged.
func (e *Engine) readRun() (uint64, error) {
	file, err := e.config.FS.Open(e.path(runFile))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	text, _ := io.ReadAll(io.LimitReader(file, 32))
	run, _ := strconv.ParseUint(string(text), 10, 64)
	return run, nil
}

// checkAge finds an index or segments that were copied in the middle of a run.
func (e *Engine) checkAge() error {
	for id, s := range e.segments {
		if s.needed > s.end {
			return e.damagedIndex(fmt.Errorf("it needs more of %s than there is", e.segmentPath(id)))
		}
	}
	// A segment that the log was still writing may be a reused one, and so be long enough
	// all the same. Only compaction's own segments can be newer than it.
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(e.segments))) {
		last, isLog, err := e.lastBlobIn(id)
		if err == nil && last != nil {
			err = e.checkRecordOf(last)
		}
		if err != nil || isLog {
			return err
		}
	}
	return nil
}

// lastBlobIn returns nil if no blob lives in the segment. It also reports whether one
// was first written there, which shows that the segment is the log's.
func (e *Engine) lastBlobIn(segment segmentID) (last *blob, isLog bool, _ error) {
	ids, err := e.blobsOf(segment)
	if err != nil {
		return nil, false, err
	}
	for _, id := range ids {
		b, err := get(e, e.db, blobKey(id), decodeBlob)
		if err != nil {
			return nil, false, err
		}
		if b == nil || b.at.segment() != segment {
			continue
		}
		if last == nil || b.at > last.at {
			last = b
		}
		isLog = isLog || b.at == place(id)
	}
	return last, isLog, nil
}

func (e *Engine) checkRecordOf(b *blob) error {
	path := e.segmentPath(b.at.segment())
	file, err := e.config.FS.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	r, _, sound, err := e.readRecord(file, b.at, make([]byte, maxHeader+realm.ObjectSize))
	if err == nil && (!sound || r.contents != b.contents) {
		return e.damagedIndex(fmt.Errorf("it knows a record at %d that %s does not have", b.at.offset(), path))
	}
	return err
}
