package mend

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A copy that a rollback has made may have lost only its name, and have later saves in it. The repeat
// of that rollback does not see it, and makes a twin with the old contents. Afterwards
//   - the kept copy takes the place of its twin, which goes to lost+found if it is a directory;
//   - what a kept directory has lost to the shards that lack their part comes out of that twin.
//
// Copies of one original are known by their tags, which are made of its tag and their restore's time.

// copies has what a repeat has made, and what is left of the tries before it.
type copies struct {
	*Job
	repeat *pb.Restore
	whole  []*pb.Repeat_Part

	originals map[uint64]uint64    // By twin, the tag of its original.
	kept      map[uint64]*pb.Inode // By the tag of their originals.
	twins     []*pb.Part_EntryEdit
	places    map[uint64]place // One for each copy of an earlier try.
	earlier   map[place]uint64 // The names of those. One that this recovery has removed has 0.
	unlinked  map[uint64]bool  // The inodes from which it has taken a link.
}

// KeepCopies follows a repeat, and a Run. It returns steps that must each be committed as a whole.
// After those and another Run it may have more.
func (j *Job) KeepCopies(ctx context.Context, repeat *pb.Restore) ([][]*pb.ShardMend, error) {
	c := &copies{
		Job: j, repeat: repeat, whole: slices.Concat(repeat.Repeat.Parts, repeat.Repeat.EarlierParts),
		originals: map[uint64]uint64{}, kept: map[uint64]*pb.Inode{}, places: map[uint64]place{}, earlier: map[place]uint64{}, unlinked: map[uint64]bool{},
	}
	taken, err := j.taken(ctx, pb.SurveyRequest_TAKEN_NOW)
	if err != nil {
		return nil, err
	}
	for _, half := range taken {
		if ino := half.Entry.Ino; c.isEarlier(ino) && len(half.Entry.Name) == 0 {
			c.unlinked[ino] = true
		} else if c.isEarlier(ino) && half.Was == 0 {
			c.earlier[place{half.Dir, string(half.Entry.Name)}] = 0
		}
	}
	if len(c.unlinked) == 0 {
		return nil, nil
	}
	for shard := range j.shards {
		for _, kind := range []pb.SurveyRequest_Kind{pb.SurveyRequest_INODES, pb.SurveyRequest_ENTRIES} {
			if err := j.survey(ctx, shard, kind, c.add); err != nil {
				return nil, err
			}
		}
	}
	if steps := c.steps(true); len(steps) > 0 { // A file's twin may leave the tree with its directory.
		return steps, nil
	}
	return c.steps(false), nil
}

func (c *copies) isEarlier(ino uint64) bool {
	return realm.Ino(ino).IsCopyOf(c.repeat.Repeat.First) ||
		slices.ContainsFunc(c.whole, func(part *pb.Repeat_Part) bool { return realm.Ino(ino).IsCopyOf(part.Restore) })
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

func (c *copies) add(page *pb.SurveyReply) {
	for _, inode := range page.Inodes {
		switch part := c.partOf(inode.Ino); {
		case inode.Tag == 0:
		case realm.Ino(inode.Ino).IsCopyOf(c.repeat.Number):
			c.originals[inode.Ino] = realm.CopyTag(inode.Tag, c.repeat.Time)
		case bytes.Contains(inode.Name, replacedMark(inode.Ino)): // An earlier twin, which may have been emptied.
		case part != nil && c.kept[realm.CopyTag(inode.Tag, part.Began)] == nil: // The oldest comes first.
			c.kept[realm.CopyTag(inode.Tag, part.Began)] = inode
		}
	}
	for _, named := range page.Entries {
		if ino, at := named.Entry.Ino, (place{named.Dir, string(named.Entry.Name)}); c.isEarlier(ino) {
			c.places[ino], c.earlier[at] = at, ino
		} else if realm.Ino(ino).IsCopyOf(c.repeat.Number) {
			c.twins = append(c.twins, named)
		}
	}
}

func (c *copies) isInFound(dir uint64) bool {
	for dir != 0 && dir != foundIno(c.Timeline.Era) {
		dir = c.Timeline.Dir(dir).GetParent()
	}
	return dir != 0
}

// steps only takes things out of lost+found, and puts others at its top, so it makes no loop.
func (c *copies) steps(dirs bool) (steps [][]*pb.ShardMend) {
	for _, twin := range c.twins {
		ino, at := twin.Entry.Ino, place{twin.Dir, string(twin.Entry.Name)}
		kept, keptDir := c.kept[c.originals[ino]], c.kept[c.originals[twin.Dir]]
		switch {
		case realm.Ino(ino).IsDir() != dirs:
		case kept != nil && !c.isInFound(twin.Dir):
			from := c.places[kept.Ino]
			if from.dir != foundIno(c.Timeline.Era) && (!c.isHalfBuilt(from.dir) || !c.isInFound(from.dir)) {
				if dirs || !c.unlinked[kept.Ino] {
					continue // Somebody has moved it.
				}
				from = place{} // It has lost one of several names.
			}
			steps = append(steps, c.replace(at, ino, from, kept.Ino, twin.Entry.Type))
			c.places[kept.Ino] = at
		case keptDir != nil && c.isInFound(twin.Dir) && !c.isInFound(keptDir.Ino):
			to := place{keptDir.Ino, at.name}
			if was, had := c.earlier[to]; had && (was == 0 || c.isHalfBuilt(was)) {
				steps = append(steps, c.replace(to, was, at, ino, twin.Entry.Type))
			}
		}
	}
	return steps
}

func replacedMark(dir uint64) []byte { return fmt.Appendf(nil, "replaced.%d.", dir) }

// replace gives an inode the name of another, or a free one. It gives up no name if `from` is empty.
func (c *copies) replace(to place, was uint64, from place, ino uint64, kind uint32) (step []*pb.ShardMend) {
	add := func(of uint64, part *pb.Part) {
		step = append(step, &pb.ShardMend{Shard: uint32(realm.Ino(of).Shard()), Parts: []*pb.Part{part}, Undoable: true})
	}
	name := func(at place, was, ino uint64, kind uint32) {
		add(at.dir, &pb.Part{Entries: []*pb.Part_EntryEdit{{Dir: at.dir, Was: was, Entry: &pb.Entry{Name: []byte(at.name), Ino: ino, Type: kind}}}})
	}
	link := func(ino uint64, from, to place) {
		add(ino, &pb.Part{Links: []*pb.Part_LinkEdit{{Ino: ino, From: from.dir, To: to.dir, Name: []byte(to.name)}}})
	}
	name(to, was, ino, kind)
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
