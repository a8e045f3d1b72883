package copier

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"io"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	bufferSize = 1 << 20
	// largeAtOnce is how many files of more than one buffer are written at a time. A few fill
	// a link. More would all end together, and then be read back while nothing is written.
	largeAtOnce = 4
	// longPart is the most that a source is expected to read ahead.
	longPart = 128 << 20
)

var (
	buffers  = sync.Pool{New: func() any { return new([bufferSize]byte) }}
	hashSeed = maphash.MakeSeed()

	errChanged  = errors.New("it changed while it was being copied")
	errReadBack = errors.New("what was read back differs from what was written")
)

// Extent is the bytes of a file in [Start, End).
type Extent struct{ Start, End int64 }

func (w *walk) copyFile(ctx context.Context, e *entry, name string) error {
	// Nobody else can open it before it has its owner and its mode.
	mode := uint32(0o600)
	if e.parent.made { // The directory keeps others out, so most files can do without a chmod.
		mode |= e.source.stat.Mode & 0o777
	}
	file, err := e.dir.create(name, mode)
	if err != nil {
		return err
	}
	return w.fill(ctx, e, name, file, []Extent{{0, e.source.stat.Size}})
}

// patchFile copies some parts into the old file. It declines if that cannot be opened,
// or has data where the source has a hole, since not every file system can punch one.
func (w *walk) patchFile(ctx context.Context, e *entry, stale []Extent) (patched bool, _ error) {
	if len(stale) == 0 && e.old.stat.Size == e.source.stat.Size {
		return true, w.keepAttributes(e.path, e.source, e.old)
	}
	if fits, err := holesAgree(e, stale); err != nil || !fits {
		return false, nil //nolint:nilerr // The caller replaces the file.
	}
	if err := w.prepare(e.parent); err != nil {
		return false, err
	}
	file, err := e.old.reopen(os.O_WRONLY)
	if err != nil {
		return false, nil //nolint:nilerr // The caller replaces the file.
	}
	if err := w.fill(ctx, e, e.name, &node{file: file, stat: e.old.stat}, stale); err != nil {
		return false, err
	}
	w.copied.Add(1)
	return true, nil
}

// holesAgree reports whether the old file has every hole that the source has in some parts.
func holesAgree(e *entry, parts []Extent) (bool, error) {
	source, err := e.source.reopen(os.O_RDONLY)
	if err != nil {
		return false, err
	}
	defer source.Close()
	old, err := e.old.reopen(os.O_RDONLY)
	if err != nil {
		return false, err
	}
	defer old.Close()
	for _, part := range parts {
		for part.End = min(part.End, e.source.stat.Size); part.Start < part.End; {
			data, err := nextData(source, part)
			if err != nil {
				return false, err
			}
			if left, err := nextData(old, Extent{part.Start, data.Start}); err != nil || left.Start < left.End {
				return false, err
			}
			part.Start = data.End
		}
	}
	return true, nil
}

// fill copies some parts of the source into a file, gives it its attributes, closes it and verifies it.
func (w *walk) fill(ctx context.Context, e *entry, name string, file *node, parts []Extent) error {
	t := transfer{Copier: w.Copier, source: e.source, destination: file}
	t.hash.SetSeed(hashSeed)
	if t.nearby = w.openNearby(e.path); t.nearby != nil {
		defer t.nearby.Close()
	}
	err := t.run(ctx, parts)
	if err == nil && !w.Ordered {
		err = file.file.Sync()
	}
	var written *os.File
	if err == nil && w.readsBack(e.source.stat.Size) && len(t.data) > 0 {
		// Its final mode may keep this user from opening it.
		written, err = file.reopen(os.O_RDONLY)
	}
	if written != nil {
		defer written.Close()
	}
	if err == nil {
		err = w.keepAttributes(e.path, e.source, file)
	}
	if err != nil {
		_ = file.examine() // Without that it stays, and the next run finds that it lacks its time.
	}
	if err != nil || e.parent.isUnfinished(e.name) {
		w.abandon(e.dir, name, file)
	}
	err = cmp.Or(err, file.file.Close())
	if err == nil && written != nil {
		err = t.verify(ctx, written)
	}
	if err != nil && name == e.name {
		// It may have its new time, so the next run would take it for sound. Finished contents would count against that run's, as written again.
		w.abandon(e.dir, name, file)
		file.stat.Ctim = unix.Timespec{}
		_ = w.unlink(e.dir, file, e.path, Within{})
	}
	return err
}

// openNearby returns nil if the file has to be read from the source, also because the other tree has gone.
func (c *Copier) openNearby(path string) *os.File {
	if c.Nearby[path] == "" {
		return nil
	}
	top, err := openTop(c.Nearby[path], unix.O_RDONLY)
	if err != nil {
		return nil
	}
	defer top.close()
	found, err := top.find(path)
	if err != nil {
		return nil
	}
	defer found.close()
	file, _ := found.reopen(os.O_RDONLY)
	return file
}

// transfer moves the contents of one file.
type transfer struct {
	*Copier
	source, destination *node
	nearby              *os.File // If set, the bytes are read from here. The source still says where the holes are.

	data []Extent     // What has been written,
	hash maphash.Hash // and a hash of it.
}

func (t *transfer) run(ctx context.Context, parts []Extent) error {
	before, oldSize := t.source.stat, t.destination.stat.Size
	if before.Size > bufferSize {
		t.large <- struct{}{}
		defer func() { <-t.large }()
	}
	if before.Size > 0 {
		if err := t.copyParts(ctx, parts); err != nil {
			return err
		}
	}
	size := oldSize
	if len(t.data) > 0 {
		size = max(size, t.data[len(t.data)-1].End)
	}
	if size != before.Size {
		if err := t.destination.file.Truncate(before.Size); err != nil {
			return err
		}
	}
	if err := t.source.examine(); err != nil {
		return err
	}
	if t.source.stat.Size != before.Size || t.source.stat.Mtim != before.Mtim {
		return errChanged
	}
	return nil
}

func (t *transfer) copyParts(ctx context.Context, parts []Extent) (err error) {
	reader := t.nearby
	if reader == nil || !t.isDense() { // Even opening a small file may fetch it.
		if reader, err = t.source.reopen(t.readFlags(parts)); err != nil {
			return err
		}
		defer reader.Close()
	}
	for _, part := range parts {
		if err := t.copyPart(ctx, reader, Extent{part.Start, min(part.End, t.source.stat.Size)}); err != nil {
			return err
		}
	}
	return nil
}

// readFlags allows reading ahead where it wastes little: up to the file's end, or after a long part.
func (t *transfer) readFlags(parts []Extent) int {
	isLong := func(part Extent) bool { return part.End-part.Start > longPart }
	if len(parts) == 1 && parts[0].End >= t.source.stat.Size || slices.ContainsFunc(parts, isLong) {
		return os.O_RDONLY
	}
	return os.O_RDONLY | t.NoReadAhead
}

// isDense is true of a small file that has no holes. Not looking for them spares two calls.
func (t *transfer) isDense() bool {
	return t.source.stat.Size <= bufferSize && t.source.stat.Blocks*512 >= t.source.stat.Size
}

// copyPart writes the data in a part, and skips its holes.
func (t *transfer) copyPart(ctx context.Context, reader *os.File, part Extent) (err error) {
	from, count := reader, &t.bytes
	if t.nearby != nil {
		from, count = t.nearby, &t.reused
	}
	for part.Start < part.End {
		data := part
		if !t.isDense() {
			if data, err = nextData(reader, part); err != nil {
				return err
			}
		}
		err = read(ctx, from, data, func(chunk []byte, offset int64) error {
			_, _ = t.hash.Write(chunk)
			n, err := t.destination.file.WriteAt(chunk, offset)
			count.Add(int64(n))
			return err
		})
		if err != nil {
			return err
		}
		if data.Start < data.End {
			t.data = append(t.data, data)
		}
		part.Start = data.End
	}
	return nil
}

// nextData returns the first stretch of a part that is no hole, or an empty one at the part's end.
func nextData(reader *os.File, part Extent) (Extent, error) {
	start, err := reader.Seek(part.Start, unix.SEEK_DATA)
	switch {
	case errors.Is(err, unix.EINVAL): // The file system does not know its holes.
		return part, nil
	case errors.Is(err, unix.ENXIO) || err == nil && start >= part.End:
		return Extent{part.End, part.End}, nil
	case err != nil:
		return Extent{}, err
	}
	end, err := reader.Seek(start, unix.SEEK_HOLE)
	return Extent{start, min(end, part.End)}, err
}

func (t *transfer) verify(ctx context.Context, written *os.File) error {
	// Otherwise the answer would come from the pages that were just written. It is only advice.
	_ = unix.Fadvise(int(written.Fd()), 0, 0, unix.FADV_DONTNEED)
	sum, err := hashOf(ctx, written, t.data...)
	if errors.Is(err, errChanged) || err == nil && sum != t.hash.Sum64() {
		return errReadBack
	}
	return err
}

// sameBytes compares two regular files of one size, but for the holes that both have. One that cannot be read in the destination differs.
func sameBytes(ctx context.Context, source, old *node) (bool, error) {
	ours, err := source.reopen(os.O_RDONLY)
	if err != nil {
		return false, err
	}
	defer ours.Close()
	theirs, err := old.reopen(os.O_RDONLY)
	if err != nil {
		return false, nil //nolint:nilerr // The caller replaces the file.
	}
	defer theirs.Close()
	for rest := (Extent{0, source.stat.Size}); rest.Start < rest.End; {
		part := rest
		if rest.End-rest.Start > bufferSize { // Below that, reading is cheaper than seeking.
			if part, err = nextData(ours, rest); err != nil {
				return false, err
			}
			if other, err := nextData(theirs, rest); err != nil {
				return false, nil //nolint:nilerr // As above.
			} else if other.Start < part.Start {
				part = other
			}
		}
		wanted, err := hashOf(ctx, ours, part)
		if err != nil {
			return false, err
		}
		if present, err := hashOf(ctx, theirs, part); err != nil || present != wanted {
			return false, ctx.Err()
		}
		rest.Start = part.End
	}
	return true, nil
}

func hashOf(ctx context.Context, file *os.File, parts ...Extent) (uint64, error) {
	var hash maphash.Hash
	hash.SetSeed(hashSeed)
	for _, part := range parts {
		err := read(ctx, file, part, func(chunk []byte, _ int64) error {
			_, err := hash.Write(chunk)
			return err
		})
		if err != nil {
			return 0, err
		}
	}
	return hash.Sum64(), nil
}

// read passes on a part of a file, chunk by chunk.
func read(ctx context.Context, file *os.File, part Extent, use func(chunk []byte, offset int64) error) error {
	buffer := buffers.Get().(*[bufferSize]byte)
	defer buffers.Put(buffer)
	for offset := part.Start; offset < part.End; offset += bufferSize {
		chunk := buffer[:min(bufferSize, part.End-offset)]
		_, err := file.ReadAt(chunk, offset)
		if errors.Is(err, io.EOF) {
			return errChanged
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if err := use(chunk, offset); err != nil {
			return err
		}
	}
	return nil
}
