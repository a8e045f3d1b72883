package tree

import (
	"context"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A directory that others are changing has no lease, so each name in it would take a round trip after the walk's renewal.
// A walk that is told of its paths looks up their last names beside that renewal. The paths may be false, which only wastes
// a call: an early answer is used for no other name than its own, and only where it is as good as a later one (journal/early-lookups.md).

// maxEarly bounds the early lookups that are under way.
const maxEarly = 64

// ownNames remembers when this client has changed names. Those that share a slot only cost each other a round trip.
type ownNames [256]ownName

type ownName struct {
	underWay int
	ended    uint64 // A tick.
}

func (o *ownNames) slotOf(at Name) *ownName {
	return &o[(at.Dir.Ino+uint64(crc32.ChecksumIEEE([]byte(at.Name))))%uint64(len(o))]
}

// note adds 1 before some steps are sent, and -1 once they have been answered.
func (o *ownNames) note(steps []*pb.Step, underWay int, tick uint64) {
	for _, step := range steps {
		for _, place := range wire.PlacesOf(step) {
			slot := o.slotOf(Name{ID{Ino: place.Dir}, string(place.Name)})
			slot.underWay, slot.ended = slot.underWay+underWay, tick
		}
	}
}

func (o *ownNames) hasChangedSince(at Name, tick uint64) bool {
	slot := o.slotOf(at)
	return slot.underWay > 0 || slot.ended > tick
}

// Forecast holds a walk's early lookups. The host's lock guards it.
type Forecast struct {
	origin  ID
	begun   uint64        // The walk's since, before its first read.
	asked   []realm.Shard // Those that its first renewal goes to.
	since   uint64        // The walk's, before its first early answer.
	lookups []*earlyLookup
	isLate  bool // The walk has had to ask by itself.
}

type earlyLookup struct {
	at    Name
	done  chan struct{}
	reply *pb.LookupReply // Nil after a failure.
	q     Query
	heard uint64 // A tick since the reply.
}

// NewForecast must precede the walk's first read.
func (w *Walk) NewForecast() *Forecast {
	w.forecast = &Forecast{origin: w.origin, begun: w.since, asked: append(slices.Clone(w.ahead), w.origin.Shard())}
	return w.forecast
}

// LookAhead begins the lookups of the last names of some paths, and renewals at the further shards on their ways.
// A name in the cache is asked for too, unless its lease has just been in use: the walk's renewal may bring the recall.
func (t *Tree[I]) LookAhead(f *Forecast, paths []string) {
	for _, path := range paths {
		way, name := t.cachedWay(f.origin, path)
		if len(way) == 0 || f.isLate || t.early >= maxEarly {
			continue
		}
		t.renewAhead(f, way)
		at := Name{way[len(way)-1], name}
		if _, _, _, known := t.cache.Name(at.Dir, at.Name); known && t.cache.HasJustChanged(at.Dir) {
			continue
		}
		e := &earlyLookup{at: at, done: make(chan struct{})}
		f.lookups = append(f.lookups, e)
		t.early++
		t.EarlyLookups++
		t.host.Go(func(ctx context.Context) {
			// The leader need not ask its followers, since the walk's renewal does.
			if reply, q, err := t.fetchName(ctx, at, Intent[I]{}, new(true)); err == nil {
				e.reply, e.q, e.heard = reply, q, t.tick()
				t.host.Finish(q)
			}
			t.early--
			close(e.done)
		})
	}
}

// renewAhead asks the shards that the walk has not guessed (crossings.go).
func (t *Tree[I]) renewAhead(f *Forecast, way []ID) {
	var shards []realm.Shard
	for _, dir := range way {
		if shard := dir.Shard(); !slices.Contains(f.asked, shard) && !t.cache.AnsweredSince(shard, f.begun) {
			shards, f.asked = append(shards, shard), append(f.asked, shard)
		}
	}
	if begun := t.newRenewals(f.begun, shards...); len(begun) > 0 {
		t.host.Go(func(ctx context.Context) { t.sendRenewals(t.renewAtOnce(ctx, begun)) })
	}
}

// cachedWay returns the directories that the cache expects a path to lead through, from one of them on, and its last name.
// What comes before that directory may be on any file system. It returns none if it cannot tell.
func (t *Tree[I]) cachedWay(through ID, path string) (way []ID, last string) {
	names := slices.DeleteFunc(strings.Split(path, "/"), func(name string) bool { return name == "" || name == "." })
	if len(names) == 0 || realm.CheckName([]byte(names[len(names)-1])) != 0 {
		return nil, ""
	}
	dirs, last := names[:len(names)-1], names[len(names)-1]
	for first := range dirs {
		if way := t.cachedDirs(through, dirs[first:]); len(way) == len(dirs)-first {
			return way, last
		}
	}
	leadsOn := func(name string) bool { ino, _, _, _ := t.cache.Name(through, name); return ino != 0 }
	if slices.ContainsFunc(dirs, leadsOn) { // Otherwise all of them may be the way to the mount, or to a bind of any name.
		return nil, ""
	}
	return []ID{through}, last
}

// ExpectWay is Walk.Expect for the live directories that some names seem to lead through.
func (t *Tree[I]) ExpectWay(walk *Walk, from ID, names []string) {
	if from.Snapshot == 0 {
		for _, dir := range t.cachedDirs(from, names) {
			walk.Expect(dir.Ino)
		}
	}
}

// cachedDirs follows names as far as the cache knows them.
func (t *Tree[I]) cachedDirs(dir ID, names []string) (way []ID) {
	for _, name := range names {
		ino, _, _, _ := t.cache.Name(dir, name)
		if dir = dir.Beside(ino); ino == 0 || !dir.IsDir() {
			break
		}
		way = append(way, dir)
	}
	return way
}

// lookupEarly is lookupCached for the walk's early answers.
func (t *Tree[I]) lookupEarly(ctx context.Context, at Name, want Intent[I]) (done bool, _ error) {
	walk := t.walkOf(ctx)
	if walk == nil || walk.forecast == nil || want.Uncached || want.Pin || want.Objects > 0 {
		return false, nil
	}
	f := walk.forecast
	f.isLate = true
	i := slices.IndexFunc(f.lookups, func(e *earlyLookup) bool { return e.at == at })
	if i < 0 {
		return false, nil
	}
	e := f.lookups[i]
	if walk.previous == nil {
		f.since = walk.since
	}
	if err := t.host.Await(ctx, e.done); err != nil {
		return true, err
	} else if !t.isCurrent(e, f.since) || !e.isPlain(want.dirTag) || !e.mayFollow(walk) {
		return false, nil
	}
	walk.noteStep(at.Dir.Shard(), e.heard)
	walk.previous = e
	_, err := t.deliverName(ctx, at, want, e.reply, e.q)
	return true, err
}

// isCurrent reports whether a majority has confirmed the answer's leader since a tick, and this client has left the name alone.
func (t *Tree[I]) isCurrent(e *earlyLookup, since uint64) bool {
	return e.reply.GetLeases() != nil && e.q.InSession && e.q.cache == t.cache && t.cache.HasConfirmed(e.q.Shard, e.reply.Leases, since) &&
		!t.ownNames.hasChangedSince(e.at, e.q.Tick)
}

// isPlain reports whether the answer is an absence or a whole file, in the directory that is meant.
func (e *earlyLookup) isPlain(dirTag uint64) bool {
	isFile := e.reply.Inode != nil && !realm.Ino(e.reply.Inode.Ino).IsDir()
	return e.reply.Dir != nil && !wire.TagsDiffer(dirTag, e.reply.Dir.Tag) && (isFile || e.reply.Entry == nil)
}

// mayFollow reports whether the answer is no older than the walk's previous read. Two early
// ones have no order, but what a name leads to at a revision of its directory holds throughout that.
func (e *earlyLookup) mayFollow(walk *Walk) bool {
	if p := walk.previous; p != nil {
		return p == e || e.at.Dir == p.at.Dir && e.reply.Dir.Revision >= p.reply.Dir.Revision
	}
	return e.q.Tick > walk.since
}
