package mend

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// An inode that a rollback has made or moved may have lost only its name, and have later saves in it. The repeat
// of that rollback does not see it, and makes a twin with the old contents. Afterwards
//   - the kept inode takes the place of its twin, which goes to lost+found if it is a directory;
//   - whatever that twin has on the shards that lack their part moves to the kept directory, if its name is free there.
//     That may undo a deletion, which looks the same as a move into a directory that is lost.
//
// Copies of one original are known by their tags, which are made of its tag and their restore's time.

// copies has what a repeat has made, and what is left of the tries before it.
type copies struct {
	*Job
	repeat *pb.Restore
	whole  []*pb.Repeat_Part

	tags      map[uint64]uint64    // By twin, the tag of its original.
	originals map[uint64]uint64    // By those tags. One that is gone, or whose shard lacks its part, has 0.
	kept      map[uint64]uint64    // The copies of earlier tries, by the tags of their originals.
	given     []*pb.Part_EntryEdit // The names of twins, and those in twins.
	places    map[uint64]place     // One for each inode that may have lost a name.
	lostLinks map[uint64][]uint64  // By inode, the parents that this recovery has taken from it.
}

// KeepCopies follows a repeat, and a Run. It returns steps that must each be committed as a whole.
// After those and another Run it may have more.
func (j *Job) KeepCopies(ctx context.Context, repeat *pb.Restore) ([][]*pb.ShardMend, error) {
	c := &copies{
		Job: j, repeat: repeat, whole: slices.Concat(repeat.Repeat.Parts, repeat.Repeat.EarlierParts),
		tags: map[uint64]uint64{}, originals: map[uint64]uint64{}, kept: map[uint64]uint64{}, places: map[uint64]place{}, lostLinks: map[uint64][]uint64{},
	}
	taken, err := j.taken(ctx, pb.SurveyRequest_TAKEN_NOW)
	for _, half := range taken {
		if len(half.Entry.Name) == 0 {
			c.lostLinks[half.Entry.Ino] = append(c.lostLinks[half.Entry.Ino], half.Dir)
		}
	}
	if err != nil || len(c.lostLinks) == 0 {
		return nil, err
	}
	if err := c.gather(ctx); err != nil {
		return nil, err
	}
	if steps, err := c.steps(ctx, true); len(steps) > 0 || err != nil { // A file's twin may leave the tree with its directory.
		return steps, err
	}
	return c.steps(ctx, false)
}

// gather relies on a copy being on the shard of its original.
func (c *copies) gather(ctx context.Context) error {
	for shard := range c.shards {
		if !c.hasPart(shard) {
			continue
		}
		for _, add := range []func(*pb.SurveyReply){c.addCopies, c.addOriginals} {
			if err := c.survey(ctx, shard, pb.SurveyRequest_INODES, add); err != nil {
				return err
			}
		}
	}
	for shard := range c.shards {
		if err := c.survey(ctx, shard, pb.SurveyRequest_ENTRIES, c.addNames); err != nil {
			return err
		}
	}
	return nil
}

func (c *copies) addNames(page *pb.SurveyReply) {
	for _, named := range page.Entries {
		if ino := named.Entry.Ino; c.isTwin(ino) || c.isTwin(named.Dir) && !c.isEarlier(ino) {
			c.given = append(c.given, named)
		} else if _, isOriginal := c.places[ino]; isOriginal || c.isEarlier(ino) {
			c.places[ino] = place{named.Dir, string(named.Entry.Name)}
		}
	}
}

func (c *copies) addCopies(page *pb.SurveyReply) {
	for _, inode := range page.Inodes {
		switch part := c.partOf(inode.Ino); {
		case inode.Tag == 0:
		case c.isTwin(inode.Ino):
			tag := realm.CopyTag(inode.Tag, c.repeat.Time)
			c.tags[inode.Ino], c.originals[tag] = tag, 0
		case bytes.Contains(inode.Name, replacedMark(inode.Ino)): // An earlier twin, which may have been emptied.
		case part != nil && c.kept[realm.CopyTag(inode.Tag, part.Began)] == 0: // The oldest comes first.
			c.kept[realm.CopyTag(inode.Tag, part.Began)] = inode.Ino
		}
	}
}

func (c *copies) addOriginals(page *pb.SurveyReply) {
	for _, inode := range page.Inodes {
		if _, hasTwin := c.originals[inode.Tag]; hasTwin {
			c.originals[inode.Tag], c.places[inode.Ino] = inode.Ino, place{}
		}
	}
}

func (c *copies) isTwin(ino uint64) bool { return realm.Ino(ino).IsCopyOf(c.repeat.Number) }

func (c *copies) isEarlier(ino uint64) bool {
	return realm.Ino(ino).IsCopyOf(c.repeat.Repeat.First) ||
		slices.ContainsFunc(c.whole, func(part *pb.Repeat_Part) bool { return realm.Ino(ino).IsCopyOf(part.Restore) })
}

func (c *copies) hasPart(shard realm.Shard) bool {
	return slices.ContainsFunc(c.whole, func(part *pb.Repeat_Part) bool { return realm.Shard(part.Shard) == shard })
}

// partOf returns the whole part that has made a copy, or nil.
func (c *copies) partOf(ino uint64) *pb.Repeat_Part {
	for _, part := range c.whole {
		if realm.Ino(ino).Shard() == realm.Shard(part.Shard) && realm.Ino(ino).IsCopyOf(part.Restore) {
			return part
		}
	}
	return nil
}

func (c *copies) isHalfBuilt(ino uint64) bool { return c.isEarlier(ino) && c.partOf(ino) == nil }

func (c *copies) isInFound(dir uint64) bool {
	for dir != 0 && dir != foundIno(c.Timeline.Era) {
		dir = c.parent(dir)
	}
	return dir != 0
}

func (c *copies) parent(dir uint64) uint64 { return c.Timeline.Dir(dir).GetParent() }

// keptFor returns the inode that an earlier try has put where a twin belongs, or 0.
func (c *copies) keptFor(twin, dir uint64) uint64 {
	original := c.originals[c.tags[twin]]
	wasThere := func(parent uint64) bool { return parent == dir || c.isEarlier(parent) }
	kept := c.kept[c.tags[twin]]
	if c.lostLinks[kept] == nil && (slices.ContainsFunc(c.lostLinks[original], wasThere) || c.isGivenUp(c.places[original].dir)) {
		return original
	}
	return kept
}

// isGivenUp reports whether a directory lacks its part of the rollback, and stays in lost+found.
func (c *copies) isGivenUp(dir uint64) bool {
	if dir == 0 || c.hasPart(realm.Ino(dir).Shard()) && !c.isHalfBuilt(dir) || !c.isInFound(dir) {
		return false
	}
	return c.isHalfBuilt(dir) || bytes.Contains(c.Timeline.Dir(dir).GetName(), replacedMark(dir)) || c.isGivenUp(c.parent(dir))
}

// heir returns the directory that stands in the tree for a twin in lost+found, or 0.
func (c *copies) heir(twin uint64) uint64 {
	heir := c.kept[c.tags[twin]]
	if original := c.originals[c.tags[twin]]; original != 0 && (heir == 0 || c.isInFound(heir)) {
		if above := c.parent(twin); above == foundIno(c.Timeline.Era) || c.heir(above) == c.parent(original) {
			heir = original
		}
	}
	if c.isInFound(heir) {
		return 0
	}
	return heir
}

// claim returns the name that a kept inode gives up for another, which is none if it has lost one of several.
// It refuses one that somebody has moved.
func (c *copies) claim(kept uint64, to place) (from place, ok bool) {
	from = c.places[kept]
	if from.dir == foundIno(c.Timeline.Era) || c.isGivenUp(from.dir) {
		c.places[kept] = to
		return from, true
	}
	return place{}, !realm.Ino(kept).IsDir() && c.lostLinks[kept] != nil && !c.hasPart(realm.Ino(to.dir).Shard())
}

// steps only takes things out of lost+found, and puts others at its top, so it makes no loop.
func (c *copies) steps(ctx context.Context, dirs bool) (steps [][]*pb.ShardMend, err error) {
	for _, named := range c.given {
		ino, from := named.Entry.Ino, place{named.Dir, string(named.Entry.Name)}
		if realm.Ino(ino).IsDir() != dirs {
			continue
		}
		to, was, isAside := from, ino, c.isInFound(from.dir)
		if isAside {
			to.dir = c.heir(from.dir)
		}
		kept := c.keptFor(ino, to.dir)
		comesOut := isAside && !c.hasPart(realm.Ino(ino).Shard())
		if to.dir == 0 || kept == 0 && !comesOut || c.places[kept] == to {
			continue
		}
		if isAside {
			if was, err = c.Find(ctx, to.dir, []byte(to.name)); err != nil {
				return nil, err
			}
			// The repeat has not seen a directory that was below the kept one, so that may still lack its part.
			if lacksPart := dirs && realm.Ino(was).IsDir() && !c.hasPart(realm.Ino(was).Shard()); was != 0 && !lacksPart && !c.isHalfBuilt(was) {
				continue
			}
		}
		if comesOut {
			steps = append(steps, c.replace(to, was, from, ino, named.Entry.Type))
		} else if from, ok := c.claim(kept, to); ok {
			steps = append(steps, c.replace(to, was, from, kept, named.Entry.Type))
		}
	}
	return steps, nil
}

func replacedMark(dir uint64) []byte { return fmt.Appendf(nil, "replaced.%d.", dir) }

// replace gives an inode the name of another, or a free one. It gives up no name if `from` is empty.
// The other's link is not listed as taken, so that gets its name back only from disks that have the link.
func (c *copies) replace(to place, was uint64, from place, ino uint64, kind uint32) (step []*pb.ShardMend) {
	add := func(of uint64, part *pb.Part) {
		step = append(step, &pb.ShardMend{Shard: uint32(realm.Ino(of).Shard()), Parts: []*pb.Part{part}})
	}
	name := func(at place, was, ino uint64, kind uint32) {
		add(at.dir, &pb.Part{Entries: []*pb.Part_EntryEdit{{Dir: at.dir, Was: was, Entry: &pb.Entry{Name: []byte(at.name), Ino: ino, Type: kind}}}})
	}
	link := func(ino uint64, from, to place) {
		add(ino, &pb.Part{Links: []*pb.Part_LinkEdit{{Ino: ino, From: from.dir, To: to.dir, Name: []byte(to.name)}}})
	}
	name(to, was, ino, kind)
	step[0].Undoable = true
	link(ino, from, to)
	if from.dir != 0 {
		name(from, ino, 0, 0)
	}
	var aside place
	if realm.Ino(was).IsDir() {
		aside = place{foundIno(c.Timeline.Era), string(foundName(was, append(replacedMark(was), to.name...)))}
		name(aside, 0, was, kind)
	}
	if was != 0 {
		link(was, to, aside)
	}
	return step
}
