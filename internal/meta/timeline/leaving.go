package timeline

import (
	"context"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// A shard has left a directory once it holds nothing below it, and snapshots then do without it (R2). The timeline does
// not hear when a file goes. So its leader asks before a removal or a rename is answered,
// and goes through all directories after changes across shards.

// dirsPerTick is the pace of such a pass.
const dirsPerTick = 2048

// presentShards returns those that may hold something below a directory in the live tree.
func (m *Machine) presentShards(state pebble.Reader, ino uint64) []uint32 {
	return m.presentIn(readDir(state, ino))
}

func (m *Machine) presentIn(dir *pb.TimelineDir) []uint32 {
	return without(dir.GetShards(), m.leftFrom(dir))
}

// leftFrom forgets all at a recovery, which may bring back what has gone.
func (m *Machine) leftFrom(dir *pb.TimelineDir) []uint32 {
	if dir.GetLeftInEra() != m.era() {
		return nil
	}
	return dir.GetLeft()
}

func without(shards, others []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(shards), func(shard uint32) bool { return slices.Contains(others, shard) })
}

// noteLeaving fails if it has had to pass over some directory, since the shard's word may be out of date.
func (u update) noteLeaving(leaving *pb.TimelineCommand_Leaving) any {
	entered, known := u.enteredSince(leaving.Position)
	var result any = &pb.Empty{}
	for _, ino := range leaving.Dirs {
		if dir := readDir(u.state, ino); !known || entered[ino] {
			result = wire.Unavailable("something may have entered directory %d", ino)
		} else if dir != nil {
			dir.Left, dir.LeftInEra = union(u.leftFrom(dir), []uint32{leaving.Shard}), u.era()
			kv.Put(u.state, dirKeys.Uint(ino), dir)
		}
	}
	return result
}

// enteredSince returns the directories that can have gained a shard after a position. Unless a restore has run, that
// takes a decision which has put something into a directory that is now at or below them.
func (u update) enteredSince(position uint64) (entered map[uint64]bool, known bool) {
	if position < max(u.totals.Forgotten, u.era()) || u.totals.Position-position > forgetBatch || len(u.restores) > 0 {
		return nil, false
	}
	entered = map[uint64]bool{}
	enter := func(dir uint64) {
		for ino := range u.upward(dir) {
			if entered[ino] {
				return
			}
			entered[ino] = true
		}
	}
	for _, value := range kv.Range(u.state, eventKeys.Uint(position+1), eventKeys.End()) {
		event := kv.Decode[pb.Event](value)
		if event.GetRestoring() != nil {
			return nil, false
		}
		for _, move := range event.GetDecision().GetMoves() {
			enter(move.Parent)
		}
		for _, reach := range event.GetDecision().GetReaches() {
			enter(reach.Dir)
		}
	}
	return entered, true
}

func (l *leader) keepFindingLeavers() {
	for due := true; wire.Sleep(l.ctx, wire.LongPoll) == nil; {
		halted := l.machine.halted.Load()
		if due = l.reshaped.Swap(false) || due || halted; due && !halted {
			due = !l.findLeavers()
		}
	}
}

// findLeavers makes one pass, and reports whether nothing has failed.
func (l *leader) findLeavers() (complete bool) {
	complete = true
	silent := map[uint32]bool{}
	for from := dirKeys; from != nil; {
		var guests map[uint32][]uint64
		then := &Machine{}
		if wire.Sleep(l.ctx, tick) != nil || l.browse(l.ctx, func(state pebble.Reader) {
			then.totals = kv.Get[pb.TimelineTotals](state, totalsKey)
			guests, from = then.guestsFrom(state, from)
		}) != nil {
			return false
		}
		for _, shard := range slices.Sorted(maps.Keys(guests)) {
			for dirs := range slices.Chunk(guests[shard], wire.MaxDirSizes) {
				if silent[shard] {
					break
				}
				leaving, err := l.askWhatWasLeft(l.ctx, shard, &pb.DirSizesRequest{Dirs: dirs})
				if silent[shard] = err != nil; err == nil {
					err = l.commitLeaving(l.ctx, leaving)
				}
				complete = complete && err == nil
			}
		}
	}
	return complete
}

// guestsFrom returns, by shard, the directories of one page in which it is present though they are not its own. The last page has no next.
func (m *Machine) guestsFrom(state pebble.Reader, from kv.Key) (guests map[uint32][]uint64, next kv.Key) {
	guests = map[uint32][]uint64{}
	seen := 0
	for key, value := range kv.Range(state, from, dirKeys.End()) {
		if seen++; seen > dirsPerTick {
			return guests, slices.Clone(key)
		}
		for _, shard := range m.presentIn(kv.Decode[pb.TimelineDir](value)) {
			if ino := key.LastUint(); realm.Shard(shard) != realm.Ino(ino).Shard() {
				guests[shard] = append(guests[shard], ino)
			}
		}
	}
	return guests, nil
}

func (l *leader) askWhatWasLeft(ctx context.Context, shard uint32, request *pb.DirSizesRequest) (*pb.TimelineCommand_Leaving, error) {
	ctx, cancel := context.WithTimeout(ctx, wire.LongPoll)
	defer cancel()
	request.Header = &pb.Header{Shard: shard, Position: restorer{l}.Position()}
	reply, err := wire.DirSizes.Ask(ctx, l.router, realm.Shard(shard), request)
	if err != nil {
		return nil, err
	}
	leaving := &pb.TimelineCommand_Leaving{Shard: shard, Position: reply.Position}
	for i, size := range reply.Sizes {
		if size.Files == 0 && size.Dirs == 0 {
			leaving.Dirs = append(leaving.Dirs, request.Dirs[i])
		}
	}
	return leaving, nil
}

func (l *leader) commitLeaving(ctx context.Context, leaving *pb.TimelineCommand_Leaving) (err error) {
	if len(leaving.Dirs) > 0 {
		_, err = propose[pb.Empty](ctx, l, &pb.TimelineCommand{What: &pb.TimelineCommand_Leaving_{Leaving: leaving}})
	}
	return err
}

// findLeaversAt asks the shards that have just applied a change, apart from those that go down only with the timeline.
// A caller is waiting, so it leaves a shard that is slow, or is adding up its sizes, to the next pass.
func (l *leader) findLeaversAt(ctx context.Context, change *pb.Milestone) {
	if len(change.GetVacated()) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, tick)
	defer cancel()
	current, _ := l.crews()
	for _, shard := range change.Shards {
		var dirs []uint64
		if roster.CrewOf(current, realm.Shard(shard)) != roster.CrewOf(current, realm.Timeline) {
			l.group.View(func(state pebble.Reader) { dirs = l.machine.hostsOf(state, shard, change.Vacated) })
		}
		if len(dirs) == 0 {
			continue
		}
		if leaving, err := l.askWhatWasLeft(ctx, shard, &pb.DirSizesRequest{Dirs: dirs, AtOnce: true}); err == nil {
			_ = l.commitLeaving(ctx, leaving) // After a failure the next pass tries again.
		}
	}
}

// hostsOf returns those of some directories, and of their ancestors, that a shard can have left by leaving the former.
func (m *Machine) hostsOf(state pebble.Reader, shard uint32, vacated []uint64) (dirs []uint64) {
	for _, ino := range vacated {
		for ino != 0 && realm.Ino(ino).Shard() != realm.Shard(shard) && !slices.Contains(dirs, ino) && len(dirs) < wire.MaxDirSizes {
			dir := readDir(state, ino)
			if slices.Contains(m.presentIn(dir), shard) {
				dirs = append(dirs, ino)
			}
			ino = dir.GetParent()
		}
	}
	return dirs
}
