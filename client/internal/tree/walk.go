package tree

import (
	"context"

	"github.com/realmfs/realmfs/client/internal/metacache"
	"github.com/realmfs/realmfs/internal/realm"
)

// A client that cannot trust its clocks has leases without a term, and no writer waits for it. It may use
// what a lease covers once the shard has answered a request that was sent after the read began, since
// that answer carries all recalls. A client with terms does the same on its way to a change, in case its clocks have stopped.

// Walk is a series of reads, one after another, that need only show what was confirmed before the
// series began, like the steps of a path in one system call. They share their round trips.
//
// No read shows an older state than the one before it. Otherwise a walk could find a directory that
// has just been published, and miss a file that was put into it before.
type Walk struct {
	since uint64      // The next read needs the answer to a request with a later tick,
	shard realm.Shard // unless it is at this shard, where the previous read was.
	found ID          // The inode whose whole record the previous read has delivered.

	origin ID            // Where it began.
	ahead  []realm.Shard // Its first renewal goes to these too (crossings.go).

	forecast *Forecast    // It may be nil (early.go).
	previous *earlyLookup // The answer that the previous read has used, if that was early.

	// SkipsTimes lets the next reads give old times and link counts of directories.
	SkipsTimes bool
}

type walkKey struct{}

// Context returns a context whose reads belong to the walk.
func (w *Walk) Context(ctx context.Context) context.Context {
	return context.WithValue(ctx, walkKey{}, w)
}

// WalkIn returns the walk to which a context's reads belong, or nil.
func WalkIn(ctx context.Context) *Walk {
	walk, _ := ctx.Value(walkKey{}).(*Walk)
	return walk
}

// reading says how fresh one read must be.
type reading struct {
	Stamp       // When it began.
	walk  *Walk // Nil if it goes by a term.
}

func (t *Tree[I]) beginReading(ctx context.Context) reading {
	r := reading{t.Stamp(), t.walkOf(ctx)}
	if r.walk != nil {
		r.Tick = r.walk.since
	}
	return r
}

// walkOf gives a read that is part of no walk one of its own, or nil if it may go by a term.
func (t *Tree[I]) walkOf(ctx context.Context) *Walk {
	if walk := WalkIn(ctx); walk != nil {
		return walk
	} else if t.config.Term > 0 {
		return nil
	}
	return &Walk{since: t.tick()}
}

// mayUse reports whether a read may use what the cache has from a source.
func (t *Tree[I]) mayUse(r reading, source metacache.Source) bool {
	switch {
	case r.walk == nil || source == metacache.Forever:
		return t.cache.RanSince(source, r.At)
	case r.walk.shard == source:
		return t.cache.AnsweredSince(source, 0)
	}
	return t.cache.AnsweredSince(source, r.walk.since)
}

// noteUse follows a read's use of a record in the cache.
func (t *Tree[I]) noteUse(r reading, from metacache.Origin) {
	t.noteCrossing(r.walk, from.Source)
	r.walk.noteStep(from.Source, from.TrueSince)
	if r.walk != nil && t.cache.IsUneven(from.Source) {
		r.walk.shard = 0 // The next read needs a later answer, even at this shard.
	}
}

// noteStep follows a walk's use of a record, which a source may have given as late as at a tick. The walk may be nil.
func (w *Walk) noteStep(source metacache.Source, tick uint64) {
	if w != nil && source != metacache.Forever {
		w.since, w.shard, w.found, w.previous = max(w.since, tick), source, ID{}, nil
	}
}

// NoteFound says that the table's record of an inode is as fresh as the walk needs.
func (w *Walk) NoteFound(id ID) { w.found = id }

// hasFound accepts nil.
func (w *Walk) hasFound(id ID) bool { return w != nil && w.found == id }
