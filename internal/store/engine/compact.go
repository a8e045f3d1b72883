package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/wire"
)

const (
	tendEvery = time.Second
	// settleFor is how long a segment is left alone after a change. Versions die
	// in crowds, and waiting often leaves nothing to copy.
	settleFor = 3 * time.Second
	// trickleFor is how long small changes can put that off.
	trickleFor = 20 * time.Second
	// Less than minGarbage is not worth a compaction. A full store also compacts for
	// minDead of records that have died, which is more than their copies' padding.
	minGarbage, minDead = 128 << 10, 4 * pageSize
	// worthWhenFull is the live share of a segment below which a full store compacts it.
	worthWhenFull = 0.95
	// checkpointBytes and checkpointEvery bound what a start has to replay.
	checkpointBytes = 256 << 20
	checkpointEvery = 20 * time.Second
	// moveBytes is copied at a time, and may delay a client's write by that much.
	moveBytes = 1 << 20
	maxSpares = 8
	// So many blobs get a segment of their own. Among the clients' writes, most of
	// which soon die, they would be copied again and again, and each costs CPU.
	manyBlobs = 1024
	// aheadBytes is read for a small blob, whose neighbours are likely to follow.
	aheadBytes = 64 << 10
	// sparesFor is how much writing, at the present rate, the spares should last for.
	sparesFor = 2 * time.Second
	// While clients write, space goes back so much at a time, with a rest that is so
	// many times as long as that took.
	whittleBytes, whittleRest, maxWhittleRest = 2 << 20, 8, 10 * time.Millisecond
)

// keeper is the state of Run.
type keeper struct {
	checkpointed time.Time
	changes      uint64 // Engine.changes at the last checkpoint.
	written      int64  // Engine.written, likewise.
	drops        uint64 // Engine.drops when the index was last compacted.
	measured     time.Time
	writtenThen  int64   // Engine.written, when it was measured.
	rate         float64 // Bytes written a second, lately.

	mu sync.Mutex
	// spares are dead segments that wait to be written over: that takes the file
	// system no allocation, and no journal entry at each sync.
	spares   []spare
	failedAt time.Time // When a turn last did.

	removing atomic.Bool // Segments are on their way from the index to the disk.
}

type spare struct {
	id       segmentID
	size     int64
	hasHoles bool
}

func (k *keeper) addSpare(s spare) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.spares = append(k.spares, s)
}

// takeSpare returns one that can be written over. One with holes could run out of room in a write.
func (k *keeper) takeSpare() (spare, bool) {
	return k.takeFirst(func(s spare) bool { return !s.hasHoles })
}

// takeSpareBeyond returns one to remove, if so many are wanted.
func (k *keeper) takeSpareBeyond(count int) (spare, bool) {
	return k.takeFirst(func(s spare) bool { return s.hasHoles || len(k.spares) > count })
}

func (k *keeper) takeFirst(fits func(spare) bool) (s spare, ok bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	i := slices.IndexFunc(k.spares, fits)
	if ok = i >= 0; ok {
		s = k.spares[i]
		k.spares = slices.Delete(k.spares, i, i+1)
	}
	return s, ok
}

// Run checkpoints the index and returns space to the disk, until the context
// ends (nil) or the engine fails.
func (e *Engine) Run(ctx context.Context) error {
	var recording sync.WaitGroup
	defer recording.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(e.stopped, cancel)()
	recording.Go(func() { e.recordReservations(ctx) })
	e.keeper.checkpointed = time.Now()
	for pause := tendEvery; wire.Sleep(ctx, pause) == nil; {
		compacted, err := e.tend(ctx)
		if err != nil {
			e.keeper.mu.Lock()
			e.keeper.failedAt = time.Now()
			e.keeper.mu.Unlock()
		}
		if err != nil && ctx.Err() == nil && !errors.Is(err, ErrNoSpace) {
			e.config.Log.Warn("could not return space to the disk", "error", err)
		}
		if pause = tendEvery; compacted && err == nil {
			pause = tendEvery / 100
		}
	}
	return e.err()
}

func (e *Engine) tend(ctx context.Context) (compacted bool, err error) {
	if !e.wroteWithin(keepRecentFor) {
		e.log.rest()
	}
	e.measureSpace()
	e.space.endOldReservations()
	full := e.space.pressed()
	plan := e.survey(full)
	if plan.seal {
		if err := e.append(&appending{}); err != nil {
			return false, err
		}
		plan = e.survey(full)
	}
	k := &e.keeper
	due := time.Since(k.checkpointed) >= checkpointEvery || e.written.Load()-k.written >= checkpointBytes
	if plan.changes != k.changes && (due || len(plan.dead) > 0) {
		written := e.written.Load()
		if err := e.checkpoint(ctx); err != nil {
			return false, err
		}
		k.checkpointed, k.changes, k.written = time.Now(), plan.changes, written
	}
	if err := e.remove(ctx, plan.dead); err != nil {
		return false, err
	}
	if plan.drops-k.drops > max(plan.versions, 1000) && !e.wroteWithin(settleFor) {
		// Pebble would keep the entries and their tombstones until more writes came.
		k.drops = plan.drops
		return false, e.db.Compact(ctx, []byte{0}, []byte{0xff}, false)
	}
	if plan.victim == 0 {
		return false, nil
	}
	return true, e.reclaim(ctx, plan.victim, full)
}

// reclaimable returns the garbage in a segment that a full store would compact. A small
// store has small segments, so a fixed least amount could be half of its disk.
func (s *segment) reclaimable() int64 {
	garbage := s.size - s.footprint()
	slight := garbage < minGarbage && s.end-s.footprint() < minDead
	if !s.sealed || s.unread || slight || float64(s.footprint()) >= worthWhenFull*float64(s.size) {
		return 0
	}
	return garbage
}

// chores is what the segments need, as of one state of the index.
type chores struct {
	seal                     bool
	dead                     []segmentID
	victim                   segmentID
	changes, drops, versions uint64
	surveyed                 int // How many segments were looked at.
}

func (e *Engine) survey(full bool) chores {
	// Copying costs less than it frees if half is garbage. With the disk idle, or
	// nearly full, it is worth more than that.
	worth := 0.5
	if idle := !e.wroteWithin(settleFor); full || !idle && e.space.nearlyFull() {
		worth = worthWhenFull
	} else if idle {
		worth = 0.75
	}
	e.mu.RLock()
	defer e.mu.RUnlock()
	plan := chores{changes: e.changes, drops: e.drops, versions: e.head.versions}
	now := time.Now()
	for _, s := range e.catalog.unsealed {
		plan.seal = plan.seal || s.worthSealing(worth, now)
	}
	var best rank
	for _, ranking := range e.rankings() {
		for r, s := range ranking.below(worth) {
			plan.surveyed++
			if s.footprint() == 0 {
				if s.readers.Load() == 0 {
					plan.dead = append(plan.dead, r.id)
				}
				continue
			}
			ripe := full || s.size-s.footprint() >= minGarbage && (s.settled(now) || r.live < 0.1)
			if ripe && !now.Before(s.changed) {
				if best.id == 0 || r.compare(best) < 0 {
					best = r
				}
				break
			}
		}
	}
	plan.victim = best.id
	return plan
}

// worthSealing reports whether the active segment should be ended, so that its garbage can be freed.
func (s *segment) worthSealing(worth float64, now time.Time) bool {
	// Room that it has yet to use is no garbage, unless it is much, as in
	// a large spare that was reused just before the writes stopped.
	size := s.size
	if size <= 2*s.end+moveBytes {
		size = s.end
	}
	wasteful := size-s.footprint() >= minGarbage && float64(s.footprint()) < worth*float64(size)
	return (wasteful || s.footprint() == 0) && s.settled(now)
}

// remove gives up segments that the durable index does not need.
func (e *Engine) remove(ctx context.Context, dead []segmentID) error {
	e.keeper.removing.Store(true)
	defer e.keeper.removing.Store(false)
	e.mu.Lock()
	for _, id := range dead {
		s := e.segments[id]
		e.keeper.addSpare(spare{id, s.size, s.size < s.end})
		e.catalog.remove(id, s)
		delete(e.segments, id)
	}
	e.mu.Unlock()
	// The rest wait for the next turn, so that much to remove holds up no other chore.
	for keep, start := e.sparesWanted(), time.Now(); time.Since(start) < tendEvery; {
		s, ok := e.keeper.takeSpareBeyond(keep)
		if !ok {
			break
		}
		s = e.whittle(ctx, s)
		if err := e.config.FS.Remove(e.segmentPath(s.id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			e.keeper.addSpare(s)
			return err
		}
		e.space.took(-s.size)
	}
	return nil
}

// whittle shortens a spare in steps while clients write. A disk that is told of
// freed blocks may sync nothing meanwhile, which for a whole segment is 10 ms or more.
func (e *Engine) whittle(ctx context.Context, s spare) spare {
	if !e.Busy() {
		return s
	}
	file, err := e.config.FS.OpenReadWrite(e.segmentPath(s.id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return s // Removing it will tell what is wrong.
	}
	defer file.Close()
	for s.size > whittleBytes && e.Busy() && !e.space.pressed() && ctx.Err() == nil {
		start := time.Now()
		if !shorten(file, s.size-whittleBytes) {
			break
		}
		s.size -= whittleBytes
		e.space.took(-whittleBytes)
		_ = wire.Sleep(ctx, min(whittleRest*time.Since(start), maxWhittleRest))
	}
	return s
}

func (e *Engine) sparesWanted() int {
	k := &e.keeper
	if since := time.Since(k.measured); since >= tendEvery {
		written := e.written.Load()
		// It falls slowly, so that a lull costs no segments that are soon made again.
		k.rate = max(k.rate*0.9, float64(written-k.writtenThen)/since.Seconds())
		k.measured, k.writtenThen = time.Now(), written
	}
	if !e.wroteWithin(settleFor) || e.space.pressed() {
		return 0
	}
	size := e.space.segmentSize()
	// Spares must never be what makes the disk look full.
	return int(min(1+int64(k.rate*sparesFor.Seconds())/size, maxSpares, e.space.stats().FreeBytes/size/4))
}

// compact copies a segment's live blocks to the end of the log, or aside, which leaves
// it dead. It stops at a block that is not sound: the read may be at fault, and not the disk.
func (e *Engine) compact(ctx context.Context, victim segmentID, hurry bool) error {
	ids, err := e.blobsOf(victim)
	from, put := &source{Engine: e, id: victim}, e.append
	if len(ids) >= manyBlobs && !hurry {
		aside := &appender{aside: true}
		defer aside.recent.release()
		defer e.seal(aside)
		put = func(moves ...*appending) error { return e.commit(aside, moves, sizeOf(moves)) }
	}
	for len(ids) > 0 && err == nil {
		start := time.Now()
		var moves []*appending
		for size := 0; len(ids) > 0 && !enoughMoves(len(moves), size) && err == nil; ids = ids[1:] {
			var move *appending
			if move, err = e.planMove(ids[0], from); move != nil {
				moves, size = append(moves, move), size+move.size()
			}
		}
		if len(moves) > 0 {
			err = errors.Join(err, put(moves...))
		}
		if err == nil && !hurry && e.Busy() {
			err = wire.Sleep(ctx, 2*time.Since(start))
		}
		err = errors.Join(err, ctx.Err())
	}
	if err != nil {
		// Let other segments have their turn, and repair replace what cannot be read.
		e.mu.Lock()
		s := e.segments[victim]
		s.changed, s.shifted = time.Now().Add(settleFor), time.Now()
		if !errors.Is(err, ErrNoSpace) {
			s.failures++
		}
		e.catalog.update(victim, s)
		e.mu.Unlock()
	}
	return err
}

// enoughMoves ends a batch, which writes wait for. It goes on until its padding is
// small: padding is garbage, and would have tiny blobs copied again and again.
func enoughMoves(count, size int) bool {
	return size >= moveBytes || count >= 64 && roundUp(size)-size <= size/32
}

// blobsOf lists the blobs that were first written to a segment, or moved into it.
func (e *Engine) blobsOf(id segmentID) (ids []blobID, err error) {
	collect := func(key, _ []byte) (bool, error) {
		ids = append(ids, blobID(bigEndian.Uint64(key[len(key)-8:])))
		return true, nil
	}
	if err := e.scan(blobKey(blobID(placeAt(id, 0))), blobKey(blobID(placeAt(id+1, 0))), collect); err != nil {
		return nil, err
	}
	err = e.scan(movedKey(id, 0), movedKey(id+1, 0), collect)
	return ids, err
}

func sizeOf(batch []*appending) (size int) {
	for _, a := range batch {
		size = a.after(size)
	}
	return size
}

// source is a sealed segment that is being compacted.
type source struct {
	*Engine
	id    segmentID
	pass  Pass
	start int64 // Of ahead.
	ahead []byte
}

func (s *source) read(offset int64, length int) (_ []byte, err error) {
	if offset < s.start || offset+int64(length) > s.start+int64(len(s.ahead)) {
		if s.start, s.ahead = offset, nil; length < aheadBytes {
			s.ahead, err = s.readAt(s.id, offset, aheadBytes, &s.pass)
		}
		if s.ahead == nil || err != nil { // What lies ahead may be the file's end, or unreadable.
			return s.readAt(s.id, offset, length, &Pass{})
		}
	}
	return bytes.Clone(s.ahead[offset-s.start:][:length]), nil
}

// planMove returns nil if the blob is no longer in the segment.
func (e *Engine) planMove(id blobID, from *source) (*appending, error) {
	b, err := get(e, e.db, blobKey(id), decodeBlob)
	if err != nil || b == nil || b.at.segment() != from.id {
		return nil, err
	}
	run, err := from.read(b.dataStart(), b.size(b.present))
	if err != nil {
		return nil, err
	}
	r := &record{moved: id, contents: b.contents, id: b.origin}
	r.present = b.live()
	data := run
	if r.present != b.present {
		data = run[:0]
		for i := range maxBlocks {
			if r.present.has(i) {
				data = append(data, run[b.position(i):][:b.blockLength(i)]...)
			}
		}
	}
	if !r.check(data, r.present) {
		return nil, fmt.Errorf("reading %s at %d: %w", e.segmentPath(from.id), b.at.offset(), errChecksum)
	}
	// The version travels with its bytes, so that the index can still be rebuilt.
	if r.layout, err = get(e, e.db, versionKey(b.origin), decodeLayout); err != nil {
		return nil, err
	}
	return newAppending(r, data), nil
}
