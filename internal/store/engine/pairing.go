package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/process/durable"
)

// An index on another disk can be lost, put back from a backup or mixed up, apart from its segments.
// With a wrong index the store would claim copies that it lacks, and delete segments that it needs.
// So each checkpoint puts a new random token into the index, and then into a file beside the segments.
// Open rebuilds the index unless the tokens agree, and the segments have all that the index has learnt since.

// pairing is what pairedFile holds. An engine whose index has never been elsewhere has no such file.
//
//	| token (8) | unfinished (4) | home | CRC-32C (4) |
type pairing struct {
	token      uint64
	unfinished segmentID // The segments before this one had all their records when the token was drawn.
	home       string    // Config.IndexHome.
}

func (p pairing) encode() []byte {
	b := append(bigEndian.AppendUint32(bigEndian.AppendUint64(nil, p.token), uint32(p.unfinished)), p.home...)
	return bigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

// readPairing returns nil if the file is missing or damaged.
func (e *Engine) readPairing() (*pairing, error) {
	file, err := e.config.FS.Open(e.path(pairedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	b, err := io.ReadAll(io.LimitReader(file, 2*pageSize))
	if err != nil || len(b) < 16 {
		return nil, err
	}
	p := &pairing{bigEndian.Uint64(b), segmentID(bigEndian.Uint32(b[8:])), string(b[12 : len(b)-4])}
	if !bytes.Equal(p.encode(), b) {
		return nil, nil
	}
	return p, nil
}

// indexPathIn names an index for the salt, so that stores can share a home and never open each other's.
func (e *Engine) indexPathIn(home string) string {
	if home == "" {
		return e.path(indexDir)
	}
	return e.config.FS.PathJoin(home, fmt.Sprintf("%s-%016x", indexDir, e.config.Salt))
}

func (e *Engine) indexPath() string { return e.indexPathIn(e.config.IndexHome) }

// indexFiles returns the sorted names of an index's files, or nil if the directory holds no index.
func (e *Engine) indexFiles(dir string) ([]string, error) {
	names, err := e.config.FS.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if !slices.ContainsFunc(names, namesManifest) {
		return nil, nil
	}
	slices.Sort(names)
	return names, nil
}

// isInUse reports whether a running engine has an index. A copy of its disk has the same salt, and so the same path.
func (e *Engine) isInUse(index string) bool {
	lock, err := e.config.FS.Lock(e.config.FS.PathJoin(index, "LOCK"))
	if err == nil {
		_ = lock.Close() // Nothing was written.
	}
	return errors.Is(err, syscall.EAGAIN)
}

// placeIndex brings the index to where the configuration wants it.
func (e *Engine) placeIndex() (err error) {
	if e.paired, err = e.readPairing(); err != nil || e.paired == nil && e.config.IndexHome == "" {
		return err
	}
	if e.isInUse(e.indexPath()) {
		return fmt.Errorf("a running store has the index %s: if this disk is a copy of that store's, give it another --index", e.indexPath())
	}
	if e.paired == nil { // Nothing vouches for an index that is in the home already.
		if err := e.config.FS.RemoveAll(e.indexPath()); err != nil {
			return err
		}
		e.paired = &pairing{}
	}
	if e.paired.home != "" {
		// An earlier release, which knows of no home, builds an index of its own and leaves the token as it is.
		own, err := e.indexFiles(e.path(indexDir))
		if own != nil {
			if err = e.discardIndex(); err == nil {
				err = e.config.FS.RemoveAll(e.path(indexDir))
			}
		}
		if err != nil {
			return err
		}
	}
	if e.paired.home == e.config.IndexHome {
		return nil
	}
	if err := e.moveIndex(); err != nil {
		return fmt.Errorf("moving the index to %s: %w", e.indexPath(), err)
	}
	return nil
}

// moveIndex spares a rebuild, which reads the whole disk. A crash costs at most that rebuild.
// The old index goes before the copy gets its name, since two paths may lead to one directory.
func (e *Engine) moveIndex() error {
	disk, from, to := e.config.FS, e.indexPathIn(e.paired.home), e.indexPath()
	// The old home may be a disk that has died. An index that is at the new one is checked like any other.
	if names, _ := e.indexFiles(from); names != nil && !e.isInUse(from) {
		e.config.Log.Info("moving the index", "from", from, "to", to)
		if err := copyFiles(disk, from, to+movingSuffix, names); err != nil {
			return errors.Join(err, disk.RemoveAll(to+movingSuffix))
		}
		if err := errors.Join(disk.RemoveAll(from), durable.SyncDir(disk, disk.PathDir(from)), disk.RemoveAll(to)); err != nil {
			return err
		}
		if err := errors.Join(disk.Rename(to+movingSuffix, to), durable.SyncDir(disk, disk.PathDir(to))); err != nil {
			return err
		}
	}
	e.paired.home = e.config.IndexHome
	return e.patiently(func() error { return durable.WriteFile(disk, e.config.Dir, pairedFile, e.paired.encode()) })
}

func copyFiles(disk vfs.FS, from, to string, names []string) error {
	if err := errors.Join(disk.RemoveAll(to), disk.MkdirAll(to, 0o700)); err != nil {
		return err
	}
	for _, name := range names {
		if err := vfs.Copy(disk, disk.PathJoin(from, name), disk.PathJoin(to, name)); err != nil {
			return err
		}
	}
	return durable.SyncDir(disk, to)
}

// checkPairing has the index rebuilt unless it was last used with the segments as they are now.
func (e *Engine) checkPairing() error {
	tokens, err := get(e, e.db, []byte(tokensKey), func(value []byte) ([2]uint64, error) {
		d := decoder{rest: value}
		tokens := [2]uint64{d.uint64(), d.uint64()}
		return tokens, d.finish()
	})
	if err != nil {
		return err
	}
	if !slices.Contains(tokens[:], e.paired.token) {
		return e.damagedIndex(errors.New("it is older or newer than the segments, or belongs to others"))
	}
	if tokens == [2]uint64{} { // It has just come from beside the segments.
		return nil
	}
	latest := e.NewScrubber(ScrubPlace{Next: uint64(placeAt(e.paired.unfinished, 0)), End: math.MaxUint64})
	for !latest.Done() {
		if _, unsound, err := latest.read(MaxScrubStep); err != nil {
			return err
		} else if len(unsound) > 0 {
			return e.damagedIndex(errors.New("it knows of records that the segments lack"))
		}
	}
	return nil
}

// beginPaired makes a new index durable and gives it a token, before anything is written. It also provides IndexDir.
func (e *Engine) beginPaired() error {
	disk := patientFS{e.config.FS, e}
	if err := errors.Join(disk.MkdirAll(e.path(indexDir), 0o700), durable.SyncDir(disk, disk.PathDir(e.indexPath()))); err != nil {
		return err
	}
	return e.checkpoint(e.stopped)
}

// checkpointPaired is checkpoint with a new token. The index keeps the old one too, in case the file does not get the new.
func (e *Engine) checkpointPaired(ctx context.Context) error {
	select {
	case e.pairingTurn <- struct{}{}:
		defer func() { <-e.pairingTurn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := e.err(); err != nil {
		return err
	}
	next := pairing{rand.Uint64() | 1, e.firstUnfinished(), e.paired.home}
	if err := e.db.Set([]byte(tokensKey), appendVarints(nil, next.token, e.paired.token), pebble.NoSync); err != nil {
		return e.indexFailed(err)
	}
	if err := e.flushIndex(ctx); err != nil {
		return err
	}
	// Writing in place takes one sync, and no room on a full disk.
	file, err := e.config.FS.OpenReadWrite(e.path(pairedFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(next.encode(), 0)
	if err := errors.Join(err, file.SyncData(), file.Close()); err != nil {
		e.fail(fmt.Errorf("writing %s: %w", e.path(pairedFile), err))
		return e.err()
	}
	*e.paired = next
	return nil
}

// firstUnfinished returns a segment before which none gets any more records.
func (e *Engine) firstUnfinished() segmentID {
	e.mu.RLock()
	defer e.mu.RUnlock()
	// The log and a compaction may each have taken a number that the catalog has yet to hear of.
	first := segmentID(max(e.newest.Load(), 1) - 1)
	for id := range e.catalog.unsealed {
		first = min(first, id)
	}
	return first
}
