package engine

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/process/durable"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

// Piece is part of a version.
type Piece struct {
	Data    []byte   // From wire.TakeBuffer.
	Sums    []uint32 // wire.Checksums of Data.
	Length  uint32   // Of the whole version.
	Context Context
	// Family is the version that brought the largest blob among those that the
	// piece shares with other versions, or zero.
	Family ID
}

// view is a range of a version, with the blobs that it needs. Their segments
// stay until it is closed.
type view struct {
	*layout
	parts  []extent
	used   map[blobID]blocks
	blobs  map[blobID]*blob
	pinned []*segment
}

func (e *Engine) view(id ID, r Range) (*view, error) {
	e.mu.RLock()
	defer e.mu.RUnlock()
	l, err := get(e, e.db, versionKey(id), decodeLayout)
	if err != nil {
		return nil, err
	} else if l == nil {
		return nil, ErrAbsent
	}
	v := &view{layout: l, parts: within(l.extents, r.Offset, r.end()), blobs: map[blobID]*blob{}}
	v.used = uses(v.parts)
	for id := range v.used {
		if v.blobs[id], err = get(e, e.db, blobKey(id), decodeBlob); err != nil {
			return nil, err
		}
	}
	for _, x := range v.parts {
		b := v.blobs[x.blob]
		if b == nil || e.segments[b.at.segment()] == nil || !b.present.covers(v.used[x.blob]) || b.length != x.of {
			return nil, e.damagedIndex(fmt.Errorf("version %v lacks blob %x", id, x.blob))
		}
	}
	for _, b := range v.blobs {
		segment := e.segments[b.at.segment()]
		segment.readers.Add(1)
		v.pinned = append(v.pinned, segment)
	}
	return v, nil
}

func (v *view) family() (family ID) {
	largest := 0
	for id, set := range v.used {
		if b := v.blobs[id]; b.shared() && b.size(set) > largest {
			family, largest = b.origin, b.size(set)
		}
	}
	return family
}

func (v *view) close() {
	for _, segment := range v.pinned {
		segment.readers.Add(-1)
	}
}

// Read returns a range of a version, short only where the version ends. With
// ErrDamaged, the version no longer counts as sound.
func (e *Engine) Read(id ID, r Range) (*Piece, error) {
	v, err := e.view(id, r)
	if err != nil {
		return nil, err
	}
	defer v.close()
	r.Length = min(r.end(), v.length) - min(r.Offset, v.length)
	piece := &Piece{Length: v.length, Context: v.context, Family: v.family()}
	whole := len(v.parts) == 1 && v.parts[0].Range == r && v.parts[0].from%blockSize == 0
	if !whole {
		piece.Data = wire.TakeBuffer(int(r.Length))
		clear(piece.Data)
	}
	for blobID, set := range v.used {
		b := v.blobs[blobID]
		run, err := e.load(b, set, nil)
		if err != nil {
			return nil, e.readFailed(id, v, err)
		}
		for _, x := range v.parts {
			if x.blob != blobID {
				continue
			}
			first := int(x.from / blockSize)
			data := run[b.position(first)-b.position(set.first())+int(x.from%blockSize):][:x.Length]
			if !whole {
				copy(piece.Data[x.Offset-r.Offset:], data)
			} else if piece.Data = data; len(data) == len(run) {
				piece.Sums = b.sums[first : set.last()+1] // The writer's own.
			}
		}
		if !whole {
			wire.ReturnBuffer(run)
		}
	}
	if piece.Sums == nil {
		piece.Sums = wire.Checksums(piece.Data)
	}
	return piece, nil
}

// Borrows reports whether a version has bytes that another one brought.
func (e *Engine) Borrows(id ID) bool {
	v, err := e.view(id, Range{0, realm.ObjectSize})
	if err != nil {
		return false
	}
	defer v.close()
	for _, b := range v.blobs {
		if b.origin != id {
			return true
		}
	}
	return false
}

// Pass is one round of checks. It remembers the shared blocks that it has found
// sound, so that a thousand clones do not cost a thousand reads. The zero value
// is ready.
type Pass struct {
	sound  map[blobID]blocks
	buffer []byte // Each read overwrites the last.
}

func (p *Pass) remember(id blobID, set blocks) {
	if p.sound == nil || len(p.sound) >= 1<<16 {
		p.sound = map[blobID]blocks{}
	}
	p.sound[id] |= set
}

// Verify checks all of a version on the disk itself, not in the kernel's cache.
// It returns how many bytes it read.
func (e *Engine) Verify(id ID, pass *Pass) (int, error) {
	v, err := e.view(id, Range{0, realm.ObjectSize})
	if err != nil {
		return 0, err
	}
	defer v.close()
	if v.marks&markDamaged != 0 {
		return 0, ErrDamaged
	}
	return e.verify(id, v, pass)
}

// Reconsider reads a version that is marked as damaged, and takes the mark off if all of
// it is sound after all, as when a cable was at fault. It returns how many bytes it read.
func (e *Engine) Reconsider(id ID) (int, error) {
	v, err := e.view(id, Range{0, realm.ObjectSize})
	if err != nil {
		return 0, err
	}
	defer v.close()
	size, err := e.verify(id, v, &Pass{})
	if err != nil {
		return size, err
	}
	return size, e.clearDamage(id, v.extents)
}

func (e *Engine) verify(id ID, v *view, pass *Pass) (int, error) {
	size := 0
	for blobID, set := range v.used {
		if set &^= pass.sound[blobID]; set == 0 {
			continue
		}
		run, err := e.load(v.blobs[blobID], set, pass)
		if err != nil {
			return size, e.readFailed(id, v, err)
		}
		if size += len(run); v.blobs[blobID].shared() {
			pass.remember(blobID, set)
		}
	}
	return size, nil
}

// DiskFault tells an error of the disk or its file system from passing trouble of the process,
// and from a lack of space. It lists the latter, because disks fail with a great many errnos.
func DiskFault(err error) bool {
	passing := []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EINTR, syscall.EAGAIN}
	return err != nil && !outOfSpace(err) && !slices.ContainsFunc(passing, func(errno error) bool { return errors.Is(err, errno) })
}

// readFailed marks a version as damaged, unless the trouble is passing. It is
// kept until it is replaced: its other blocks may be the last.
func (e *Engine) readFailed(id ID, v *view, cause error) error {
	if !DiskFault(cause) {
		return cause
	}
	if count, err := e.noteDamage(map[ID][]extent{id: v.extents}); err != nil {
		return err
	} else if count == 0 {
		return fmt.Errorf("%w: %w", ErrStillDamaged, cause)
	}
	return fmt.Errorf("%w: %w", ErrDamaged, cause)
}

var errChecksum = errors.New("a checksum failed")

// load returns a blob's present blocks from the first of a set to its last, and
// checks those in the set.
func (e *Engine) load(b *blob, set blocks, pass *Pass) ([]byte, error) {
	start := b.position(set.first())
	length := b.position(set.last()) + b.blockLength(set.last()) - start
	run, err := e.readAt(b.at.segment(), b.dataStart()+int64(start), length, pass)
	if err == nil && !b.check(run, set) {
		err = errChecksum
	}
	if err != nil {
		return nil, fmt.Errorf("reading %s at %d: %w", e.segmentPath(b.at.segment()), b.at.offset(), err)
	}
	return run, nil
}

// check tests some blocks, in a run that starts with the first of them.
func (c *contents) check(run []byte, set blocks) bool {
	for i := set.first(); i <= set.last(); i++ {
		if c.present.has(i) {
			if set.has(i) && crc32.Checksum(run[:c.blockLength(i)], castagnoli) != c.sums[i] {
				return false
			}
			run = run[c.blockLength(i):]
		}
	}
	return true
}

// readAt opens the segment each time: that takes microseconds, and a large store
// has more segments than a process may have open files. With a pass it reads past
// the kernel's cache, into the pass's buffer.
func (e *Engine) readAt(id segmentID, offset int64, length int, pass *Pass) ([]byte, error) {
	var buffer []byte
	if pass == nil {
		if buffer = wire.TakeBuffer(length); e.log.recent.read(buffer, placeAt(id, offset)) {
			return buffer, nil
		}
	}
	defer e.reading.begin().Add(-1)
	file, err := e.config.FS.Open(e.segmentPath(id), vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	skip := 0
	if pass != nil {
		bypassCache(file)
		skip = int(offset % pageSize)
		size := roundUp(skip + length)
		if len(pass.buffer) < size {
			pass.buffer = alignedBuffer(size)
		}
		buffer = pass.buffer[:size]
	}
	if n, err := durable.ReadAt(file, buffer, offset-int64(skip)); n < skip+length {
		return nil, err
	}
	return buffer[skip : skip+length], nil
}

// Sound reports whether a version is here, not in the trash, and not known to be damaged.
func (e *Engine) Sound(id ID) (bool, error) {
	l, err := get(e, e.db, versionKey(id), decodeLayout)
	return err == nil && l != nil && l.marks&(markDamaged|markTrashed) == 0, err
}

// Damaged reports whether a version is here, and known to be damaged.
func (e *Engine) Damaged(id ID) bool {
	l, err := get(e, e.db, versionKey(id), decodeLayout)
	return err == nil && l != nil && l.marks&markDamaged != 0
}

// Sequence returns the sequence of the context under which a version was written,
// or ErrAbsent.
func (e *Engine) Sequence(id ID) (uint64, error) {
	l, err := get(e, e.db, versionKey(id), decodeLayout)
	if err != nil {
		return 0, err
	} else if l == nil {
		return 0, ErrAbsent
	}
	return l.context.Sequence, nil
}

// Held is a version that is here.
type Held struct {
	ID
	Damaged bool
}

// LastOf returns the greatest ID that a group can have.
func LastOf(group uint32) ID {
	return ID{group, math.MaxUint32, math.MaxUint64, math.MaxUint64, realm.Digest{High: math.MaxUint64, Low: math.MaxUint64}}
}

// List returns the first versions in (after, last], ordered by ID's fields. It leaves out the trash.
func (e *Engine) List(after, last ID, limit int) ([]Held, error) {
	return e.listWhere(after, last, limit, func(*layout) bool { return true })
}

func (e *Engine) listWhere(after, last ID, limit int, wanted func(*layout) bool) ([]Held, error) {
	var held []Held
	lower, upper := append(versionKey(after), 0), append(versionKey(last), 0)
	if string(lower) >= string(upper) {
		return nil, nil
	}
	err := e.scan(lower, upper, func(key, value []byte) (bool, error) {
		d := decoder{rest: key[1:]}
		id := d.id()
		l, err := decodeLayout(value)
		if !l.inTrash() && wanted(l) {
			held = append(held, Held{id, l.marks&markDamaged != 0})
		}
		return len(held) < limit, errors.Join(err, d.finish())
	})
	return held, err
}
