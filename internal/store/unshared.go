package store

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A recovery may go back to a map from before a move, or from before a group was formed. A store then holds data that no
// member has and no shard names. So while a recovery is pending, a store reports each group that it holds, and is no member of, as
// unshared until it has seen the members have all of that. The timeline forms the group again if it must, and lists the store
// as a former member. The members copy from it (unnamed.go), and until they have it cannot be removed.

const checkSharedEvery = time.Second

// sharedLoop ends with the acceptance of the recovery.
func (s *store) sharedLoop(ctx context.Context) {
	checked := map[uint32]engine.ID{} // By group: the last version that is known to be shared.
	for ; s.keeping.Load() && ctx.Err() == nil; _ = wire.Sleep(ctx, checkSharedEvery) {
		unshared := slices.DeleteFunc(s.ledger.unsharedAmong(s.engine.GroupSizes()), s.engine.HasOnlyTrash)
		maps.DeleteFunc(checked, func(group uint32, _ engine.ID) bool { return !slices.Contains(unshared, group) })
		for _, group := range unshared {
			if s.ledger.currentMap().Group(group) == nil {
				s.findWidth(ctx, group)
				continue
			}
			after := checked[group]
			after.Group = group
			last, all := s.checkShared(ctx, after)
			if checked[group] = last; all {
				s.ledger.noteShared(group)
			}
		}
	}
}

// checkShared goes through the sound versions that follow one in its group, for as long as enough members have them.
func (s *store) checkShared(ctx context.Context, after engine.ID) (last engine.ID, all bool) {
	for {
		page, err := s.engine.List(after, engine.LastOf(after.Group), wire.MaxVersionsPerPage)
		if err != nil || len(page) == 0 {
			return after, err == nil
		}
		var sound []engine.ID
		for _, held := range page {
			if !held.Damaged {
				sound = append(sound, held.ID)
			}
		}
		if len(sound) > 0 {
			if safe, _ := s.heldByMembers(ctx, sound); len(safe) < len(sound) {
				return after, false
			}
		}
		after = page[len(page)-1].ID
	}
}

// findWidth looks once for a description in a column that the map has forgotten, since the timeline needs the width of its set.
func (s *store) findWidth(ctx context.Context, column uint32) {
	if !placement.IsColumn(column) || s.ledger.hasSoughtWidth(column) {
		return
	}
	for after := (engine.ID{Group: column}); ; {
		page, _ := s.engine.List(after, engine.LastOf(column), wire.MaxVersionsPerPage) // An error has stopped the engine.
		if len(page) == 0 {
			s.ledger.noteWidth(column, placement.Width{})
			return
		}
		for _, held := range page {
			after = held.ID
			if !s.isSoundDescription(held.ID) {
				continue
			}
			if stripe, err := s.readDescribed(ctx, held.ID); err == nil {
				s.ledger.noteWidth(column, placement.WidthOf(stripe))
				return
			}
		}
	}
}

// unsharedAmong takes the sizes of the groups that are here, and returns the unshared ones in order.
func (l *ledger) unsharedAmong(sizes map[uint32]int64) []uint32 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(sizes)), func(group uint32) bool { return !l.isUnshared(group, sizes[group]) })
}

func (l *ledger) isUnshared(group uint32, bytes int64) bool {
	return l.keeping && bytes > 0 && !l.shared[group] && l.roleIn(l.cluster.Group(group)) != member
}

func (l *ledger) describeUnshared(group *pb.GroupStatus) {
	if group.Unshared = l.isUnshared(group.Id, int64(group.Bytes)); group.Unshared {
		group.DataColumns, group.ParityColumns = uint32(l.widths[group.Id].Data), uint32(l.widths[group.Id].Parity)
	}
}

func (l *ledger) noteShared(group uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.shared[group] = l.roleIn(l.cluster.Group(group)) != member
	l.report.ring()
}

func (l *ledger) hasSoughtWidth(column uint32) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, sought := l.widths[column]
	return sought
}

func (l *ledger) noteWidth(column uint32, width placement.Width) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.widths[column] = width
}
