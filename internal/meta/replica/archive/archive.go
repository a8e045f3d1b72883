// Package archive keeps the committed entries that have been cut off a Raft log while some
// member still lacks them. It takes disk, within a limit, and no memory for each entry.
//
// Nothing depends on it for safety: a member that it cannot serve gets the whole state
// instead. So a file that is damaged is simply removed, and so is the oldest when room runs out.
//
// Each file is a Pebble table, with checksums and compression, and is called
// GROUP-AFTER-LAST.sst. It holds the entries after AFTER, and the term of that one:
//
//	| index (8) |  ->  | term (8) | command |
//
// A file survives a crash once Add has returned.
package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/realm"
)

const (
	nameFormat = "%d-%d-%d.sst"
	termBytes  = 8
	// unfinished is the name of a file while it is written.
	unfinished = "new"
	// syncEvery keeps a file's sync from holding up those of the Raft log.
	syncEvery = 512 << 10
	// The archive leaves keepFree bytes of the disk to the state and the log, or one
	// part in freeShare if that is less.
	keepFree  = 8 << 30
	freeShare = 5
)

// ErrMissing means that the archive does not have the entries that were asked for.
var ErrMissing = errors.New("the archive does not have those entries")

// Entry is a committed entry of a log.
type Entry struct {
	Term    uint64
	Command []byte
}

// Run is a series of entries that follow the one at index After, whose term is AfterTerm.
type Run struct {
	After, AfterTerm uint64
	Entries          []Entry
}

// Archive is safe for concurrent use, except that calls of Add must not overlap.
type Archive struct {
	fs    vfs.FS
	dir   string
	limit uint64

	mu    sync.Mutex // Never held while the disk is used.
	files []file     // Oldest first.
}

type file struct {
	group       realm.Shard
	after, last uint64
	bytes       uint64
	written     time.Time
}

// Open takes over the files in a directory, which must exist. They may take limit bytes in all.
func Open(fs vfs.FS, dir string, limit uint64) (*Archive, error) {
	names, err := fs.List(dir)
	if err != nil {
		return nil, err
	}
	a := &Archive{fs: fs, dir: dir, limit: limit}
	for _, name := range names {
		var f file
		_, err := fmt.Sscanf(name, nameFormat, &f.group, &f.after, &f.last)
		if err != nil {
			_ = fs.Remove(fs.PathJoin(dir, name)) // It was unfinished, and does no harm if it stays.
			continue
		}
		info, err := fs.Stat(fs.PathJoin(dir, name))
		if err != nil {
			return nil, err
		}
		f.bytes, f.written = uint64(info.Size()), info.ModTime()
		a.files = append(a.files, f)
	}
	slices.SortFunc(a.files, func(f, g file) int { return f.written.Compare(g.written) })
	a.makeRoom()
	return a, nil
}

func (a *Archive) path(f file) string {
	return a.fs.PathJoin(a.dir, fmt.Sprintf(nameFormat, f.group, f.after, f.last))
}

// Bytes returns how much disk a group's files take.
func (a *Archive) Bytes(group realm.Shard) (total uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, f := range a.files {
		if f.group == group {
			total += f.bytes
		}
	}
	return total
}

// Add stores the entries in (after, last], which scan must pass to its argument in order.
func (a *Archive) Add(group realm.Shard, after, afterTerm, last uint64, scan func(add func(term uint64, command []byte)) error) error {
	path := a.fs.PathJoin(a.dir, unfinished)
	out, err := a.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	out = vfs.NewSyncingFile(out, vfs.SyncingFileOptions{BytesPerSync: syncEvery})
	// The writers of older formats share a pool of channels, which two simulated clocks in one process cannot do.
	options := sstable.WriterOptions{BlockSize: 64 << 10, TableFormat: sstable.TableFormatPebblev5}
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(out), options)
	next := after
	var key, value []byte
	var failure error
	add := func(term uint64, command []byte) {
		key, value = binary.BigEndian.AppendUint64(key[:0], next), append(binary.BigEndian.AppendUint64(value[:0], term), command...)
		if next++; failure == nil {
			failure = table.Set(key, value)
		}
	}
	add(afterTerm, nil)
	err = scan(add)
	if err == nil && next != last+1 {
		err = fmt.Errorf("the log ends at entry %d, and not at %d", next-1, last)
	}
	f := file{group: group, after: after, last: last, written: time.Now()}
	if err = errors.Join(err, failure, table.Close()); err == nil {
		err = a.publish(path, f)
	}
	if err != nil {
		_ = a.fs.Remove(path) // The first error tells more.
	}
	a.makeRoom()
	return err
}

// publish gives a finished file its name.
func (a *Archive) publish(path string, f file) error {
	info, err := a.fs.Stat(path)
	if err != nil {
		return err
	}
	f.bytes = uint64(info.Size())
	a.remove(func(old file) bool { return old.group == f.group && old.after >= f.after && old.last <= f.last })
	if err := a.fs.Rename(path, a.path(f)); err != nil {
		return err
	}
	a.mu.Lock()
	a.files = append(a.files, f)
	a.mu.Unlock()
	dir, err := a.fs.OpenDir(a.dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// makeRoom removes the oldest files until the rest is within the limit, and leaves enough of the disk free.
func (a *Archive) makeRoom() {
	var excess, total uint64
	usage, err := a.fs.GetDiskUsage(a.dir)
	if err == nil {
		excess = max(min(keepFree, usage.TotalBytes/freeShare), usage.AvailBytes) - usage.AvailBytes
	}
	a.mu.Lock()
	for _, f := range a.files {
		total += f.bytes
	}
	a.mu.Unlock()
	excess = max(excess, max(total, a.limit)-a.limit)
	a.remove(func(f file) bool {
		doomed := excess > 0
		excess -= min(excess, f.bytes)
		return doomed
	})
}

// Reclaimable reports whether Release would remove a file.
func (a *Archive) Reclaimable(group realm.Shard, upTo uint64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.ContainsFunc(a.files, func(f file) bool { return f.group == group && f.last <= upTo })
}

// Release removes a group's files that have no entry after the given one.
func (a *Archive) Release(group realm.Shard, upTo uint64) {
	a.remove(func(f file) bool { return f.group == group && f.last <= upTo })
}

// remove asks about each file once, oldest first.
func (a *Archive) remove(doomed func(file) bool) {
	var paths []string
	a.mu.Lock()
	kept := a.files[:0]
	for _, f := range a.files {
		if doomed(f) {
			paths = append(paths, a.path(f))
		} else {
			kept = append(kept, f)
		}
	}
	a.files = kept
	a.mu.Unlock()
	for _, path := range paths {
		_ = a.fs.Remove(path) // The next start finds it again.
	}
}

// Read returns the earliest of a group's entries that come after the given one: at least
// one, and about maxBytes at most. They follow it directly only if the archive has those.
func (a *Archive) Read(group realm.Shard, after uint64, maxBytes int) (Run, error) {
	run, err := a.readNext(group, after, maxBytes)
	// A quiet group's files are small, and a call for each could take longer than making them did.
	for latest := run; err == nil; {
		for _, e := range latest.Entries {
			maxBytes -= termBytes + len(e.Command)
		}
		if maxBytes <= 0 {
			break
		}
		last := run.After + uint64(len(run.Entries))
		var ended error
		latest, ended = a.readNext(group, last, maxBytes)
		if ended != nil || latest.After != last {
			break
		}
		run.Entries = append(run.Entries, latest.Entries...)
	}
	return run, err
}

// readNext is Read within one file.
func (a *Archive) readNext(group realm.Shard, after uint64, maxBytes int) (Run, error) {
	var found *file
	a.mu.Lock()
	for _, f := range a.files {
		if f.group == group && f.last > after && (found == nil || f.after < found.after) {
			found = &f
		}
	}
	a.mu.Unlock()
	if found == nil {
		return Run{}, ErrMissing
	}
	run, err := a.read(*found, max(after, found.after), maxBytes)
	if err != nil {
		a.remove(func(f file) bool { return f == *found })
		return Run{}, fmt.Errorf("%w: reading %s: %w", ErrMissing, a.path(*found), err)
	}
	return run, nil
}

func (a *Archive) read(f file, after uint64, maxBytes int) (run Run, err error) {
	// No checksum covers the format's number in the footer, and Pebble panics if that does not fit the blocks.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("its blocks make no sense: %v", cause)
		}
	}()
	in, err := a.fs.Open(a.path(f))
	if err != nil {
		return run, err
	}
	readable, err := sstable.NewSimpleReadable(in)
	if err != nil {
		return run, errors.Join(err, in.Close())
	}
	table, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		return run, errors.Join(err, readable.Close())
	}
	defer func() { err = errors.Join(err, table.Close()) }()
	it, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return run, err
	}
	defer func() { err = errors.Join(err, it.Close()) }()
	run.After = after
	pair := it.SeekGE(binary.BigEndian.AppendUint64(nil, after), 0)
	for index := after; index <= f.last && maxBytes > 0; index, pair = index+1, it.Next() {
		if pair == nil || !bytes.Equal(pair.K.UserKey, binary.BigEndian.AppendUint64(nil, index)) {
			return run, fmt.Errorf("entry %d is not there", index)
		}
		value, _, err := pair.Value(nil)
		if err != nil || len(value) < termBytes {
			return run, errors.Join(fmt.Errorf("entry %d makes no sense", index), err)
		}
		if index == after {
			run.AfterTerm = binary.BigEndian.Uint64(value)
			continue
		}
		run.Entries = append(run.Entries, Entry{binary.BigEndian.Uint64(value), bytes.Clone(value[termBytes:])})
		maxBytes -= len(value)
	}
	return run, nil
}
