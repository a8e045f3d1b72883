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
)

// A shard has left a directory once it holds nothing below it, and snapshots then do without it (R2). The timeline does
// not hear when a file goes. So after changes across shards, its leader goes through the directories and asks.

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
		if due = l.reshaped.Swap(false) || due || halted; due && !halted && l.isAtLevelThree() {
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
				leaving, err := l.askWhatWasLeft(shard, dirs)
				if silent[shard] = err != nil; len(leaving.GetDirs()) > 0 {
					_, err = propose[pb.Empty](l.ctx, l, &pb.TimelineCommand{What: &pb.TimelineCommand_Leaving_{Leaving: leaving}})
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

func (l *leader) askWhatWasLeft(shard uint32, dirs []uint64) (*pb.TimelineCommand_Leaving, error) {
	ctx, cancel := context.WithTimeout(l.ctx, wire.LongPoll)
	defer cancel()
	header := &pb.Header{Shard: shard, Position: restorer{l}.Position()}
	reply, err := wire.DirSizes.Ask(ctx, l.router, realm.Shard(shard), &pb.DirSizesRequest{Header: header, Dirs: dirs})
	if err != nil {
		return nil, err
	}
	leaving := &pb.TimelineCommand_Leaving{Shard: shard, Position: reply.Position}
	for i, size := range reply.Sizes {
		if size.Files == 0 && size.Dirs == 0 {
			leaving.Dirs = append(leaving.Dirs, dirs[i])
		}
	}
	return leaving, nil
}
